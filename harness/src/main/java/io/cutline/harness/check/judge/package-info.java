/** Judges what clients saw against each promise. It talks to no node, so a record can be doctored to test it. */
package io.cutline.harness.check.judge;
