package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import java.util.List;

/**
 * What an override of the metadata has decided. Each survivor stores it before it is forced, so whichever comes to lead can record it.
 *
 * @param history the id of the history that it begins
 * @param present the nodes that it reached
 * @param newest the best state that any of them had stored
 */
public record LossPlan(long history, Era era, List<String> present, ClusterState newest) {}
