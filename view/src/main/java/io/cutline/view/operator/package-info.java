/**
 * A query's answer, kept up to date from the changes to its indices.
 *
 * <p>Each operator of the plan has a {@code View}, which turns the rows that appeared in its inputs or vanished from them
 * into those of its output. What a view does not keep it asks the ordinary engine for, always at the new cut. Nothing here
 * is thread-safe, and after any failure the whole {@code MaterializedView} must be dropped.
 */
package io.cutline.view.operator;
