/**
 * Cuts: one sequence number for each shard, all as of one real instant.
 *
 * <p>The metadata's leader runs the {@code Assembler}. It has every node close a gate on its replies ({@code Closing}), takes the moment
 * when all have as its instant, and then opens the gates and asks the leaders what they had committed when those closed ({@code Round}). It
 * logs the answers and sends them to each node's {@code CutBoard}, from which a query takes its cut without a message.
 */
package io.cutline.cut;
