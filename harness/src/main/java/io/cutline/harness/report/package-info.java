/** Turns what load generators recorded into figures. */
package io.cutline.harness.report;
