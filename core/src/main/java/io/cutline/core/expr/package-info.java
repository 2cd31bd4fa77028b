/** Typed expressions and aggregates with PostgreSQL's meaning, evaluated a column at a time. */
package io.cutline.core.expr;
