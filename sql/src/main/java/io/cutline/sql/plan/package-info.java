/**
 * From algebra to the engine's plan: joins are ordered, Calcite's rules move the conditions, and columns are trimmed.
 *
 * <p>Calcite's types and arithmetic are not PostgreSQL's, so it is shown the relational operators and nothing of values.
 */
package io.cutline.sql.plan;
