/**
 * Cuts: one sequence number for each shard, all as of one real instant.
 *
 * <p>The metadata's leader runs the {@code Assembler}. It picks an instant, works out what each node's clock read then
 * ({@code ClockSamples}), and asks the leaders what they had committed by that reading ({@code Round}). It logs the
 * answers and sends them to each node's {@code CutBoard}, from which a query takes its cut without a message.
 */
package io.cutline.cut;
