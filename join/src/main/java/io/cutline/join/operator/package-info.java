/**
 * Relational operators. Rows are pushed through them a batch at a time, by the same code on workers and coordinators.
 *
 * <p>A {@link io.cutline.join.operator.Step} describes an operator and can travel. A {@link
 * io.cutline.join.operator.Sink} is one that is running.
 */
package io.cutline.join.operator;
