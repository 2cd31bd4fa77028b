/** One node of the index tier, assembled from the packages below. Start at {@link io.cutline.cluster.ClusterNode}. */
package io.cutline.cluster;
