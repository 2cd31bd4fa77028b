/** Aggregates over many groups at once, which can be computed in parts on many nodes and merged. */
package io.cutline.core.expr.aggregate;
