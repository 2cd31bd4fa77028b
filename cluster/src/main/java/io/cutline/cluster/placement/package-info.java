/**
 * Where replicas and leaders belong, as it follows from the cluster's state.
 *
 * <p>{@link io.cutline.cluster.placement.InitialPlacement} places a new index. {@link io.cutline.cluster.placement.PlacementPlanner} says what to change
 * next. It only sets targets: each group's own leader makes the move.
 */
package io.cutline.cluster.placement;
