/**
 * Relational operators. Rows are pushed through them a batch at a time, by the same code on workers and coordinators.
 *
 * <p>A {@link io.cutline.plan.physical.Step} describes an operator and can travel. A {@link
 * io.cutline.exec.operator.Sink} is one that is running.
 */
package io.cutline.exec.operator;
