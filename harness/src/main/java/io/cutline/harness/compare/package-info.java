/** Times queries one at a time on Cutline, PostgreSQL and DuckDB, and compares their answers. */
package io.cutline.harness.compare;
