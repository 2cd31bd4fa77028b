/** The demo and the benchmark. They use a cluster only as any client can, and share no code with it. */
package io.cutline.harness;
