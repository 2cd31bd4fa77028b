/**
 * The system catalog. A few base tables say what a node knows, and {@code views.sql} and {@code functions.sql} define PostgreSQL's tables and
 * functions over them. Their rows become part of a statement's plan, so reading them needs no cut and no other node.
 */
package io.cutline.sql.catalog;
