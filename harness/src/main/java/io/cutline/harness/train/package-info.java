/**
 * The run from which the launcher makes the JVM's ahead-of-time cache. It crosses the features of SQL at random, over tables
 * with a column of each type, and must not come to resemble any benchmark.
 */
package io.cutline.harness.train;
