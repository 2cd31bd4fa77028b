/**
 * Decides which of a node's queries run and which wait.
 *
 * <p>A query that waits holds no memory, and a query that holds memory waits for no place. So queries cannot deadlock, on one
 * node or across several.
 */
package io.cutline.join.admission;
