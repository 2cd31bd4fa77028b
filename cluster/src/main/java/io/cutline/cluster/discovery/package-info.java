/** How a node finds its cluster, or founds one, with nothing but its seeds and a disk that may be old or empty. */
package io.cutline.cluster.discovery;
