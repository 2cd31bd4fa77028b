/**
 * The join engine, and the coordinator's side of a query.
 *
 * <p>A query takes its physical plan from live counts, fetches the build side of each join into a table, and sends the
 * table's keys to the shards of the other side. Every scan reads the same cut.
 *
 * <p>Each pipeline of the plan runs by one {@link io.cutline.plan.physical.JoinMethod}. {@code JoinOffers} says which can run it, each as
 * a {@code JoinStrategy}, and the {@code JoinDriver} tries them in order.
 */
package io.cutline.exec.coordinator;
