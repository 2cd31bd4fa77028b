/** What the metadata group has agreed: the nodes, the indices, and where each shard's replicas are. */
package io.cutline.metadata;
