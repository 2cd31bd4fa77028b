/** The {@code bench} command. {@code docs/benchmark.md} says what it runs and how to read its report. */
package io.cutline.harness.bench;
