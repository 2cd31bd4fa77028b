/**
 * The one door for clients' writes, whichever protocol they came by. {@link io.cutline.ingest.Ingest} resolves names, checks rights, makes
 * indices from templates, maps new fields, and keeps the order of each document's writes. See journal/one-door-for-writes.md.
 */
package io.cutline.ingest;
