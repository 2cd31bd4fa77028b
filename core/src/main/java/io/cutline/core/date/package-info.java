/** Reads and prints dates by the formats that a mapping may name. Shards, searches and the tools share it. */
package io.cutline.core.date;
