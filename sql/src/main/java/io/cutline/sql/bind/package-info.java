/**
 * From a syntax tree to algebra: names are resolved and clauses checked by PostgreSQL's rules. Types, casts and functions
 * are the business of {@code core.expr.typing}.
 */
package io.cutline.sql.bind;
