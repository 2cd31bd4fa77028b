/** What the metadata group has agreed: the nodes, the indices, and where each shard's copies are. */
package io.cutline.cluster.state;
