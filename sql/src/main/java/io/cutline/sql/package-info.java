/**
 * What a protocol sees of SQL: a {@link io.cutline.sql.Session} prepares statements and runs them to streaming results.
 *
 * <p>Text becomes a syntax tree in {@code parse}, then {@code algebra} by way of {@code bind}, then a plan in {@code
 * plan}. The package {@code session} drives these steps and caches what they give.
 */
package io.cutline.sql;
