/**
 * What a protocol sees of SQL: a {@link io.cutline.sql.Session} prepares statements and runs them to streaming results.
 *
 * <p>Text becomes a plan in three steps, a package each: {@code parse}, {@code bind} and {@code plan}.
 */
package io.cutline.sql;
