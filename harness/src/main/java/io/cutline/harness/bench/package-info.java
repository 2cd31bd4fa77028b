/** The {@code bench} command. {@code docs/internals/benchmark.md} says what it runs and how to read its report. */
package io.cutline.harness.bench;
