/**
 * Relational algebra whose columns are variables, and the rewriting of subqueries into joins.
 *
 * <p>A variable is an {@code Expr.Ref} whose index is unique in its statement. So a correlated subquery needs no special
 * form: it is a tree that reads a variable which it does not produce. A tree may occur twice in a statement, but then
 * under a projection that gives its columns new variables.
 */
package io.cutline.plan.algebra;
