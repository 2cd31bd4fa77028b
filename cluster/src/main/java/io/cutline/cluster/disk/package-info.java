/** A node's data folder: whose it is, and where each copy's files are. */
package io.cutline.cluster.disk;
