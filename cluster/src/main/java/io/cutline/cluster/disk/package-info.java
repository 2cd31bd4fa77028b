/** A node's data folder: whose it is, and where each replica's files are. */
package io.cutline.cluster.disk;
