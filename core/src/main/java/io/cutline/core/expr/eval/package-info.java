/**
 * Evaluates expressions a column at a time.
 *
 * <p>An expression compiles to a tree of nodes, each of which turns some rows of a batch into a vector. Comparisons,
 * arithmetic and widening casts loop over primitive arrays; the rarer functions take boxed values a row at a time.
 * A conditional hands its branch only the rows that reach it, so no other row can raise an error there.
 */
package io.cutline.core.expr.eval;
