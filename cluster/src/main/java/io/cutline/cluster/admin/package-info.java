/** What operators ask of the cluster: indices, draining, health, and the overrides that accept a loss. */
package io.cutline.cluster.admin;
