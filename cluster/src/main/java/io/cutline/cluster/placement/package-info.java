/**
 * Where copies and leaders belong, as pure functions of the cluster's state.
 *
 * <p>{@link io.cutline.cluster.placement.Layout} places a new index. {@link io.cutline.cluster.placement.Planner} says what to change
 * next. It only sets targets: each group's own leader makes the move.
 */
package io.cutline.cluster.placement;
