package io.cutline.harness.report;

import io.cutline.harness.load.Rate;
import io.cutline.harness.workload.Profile;
import java.io.Serializable;

/**
 * What a run was asked to do. Rates are for all generators together.
 *
 * @param loadSeconds NaN if the data was there already
 */
public record Setup(
        Profile profile,
        long seed,
        int nodes,
        boolean cache,
        boolean inline,
        Rate joinRate,
        Rate writeRate,
        int seconds,
        double loadSeconds)
        implements Serializable {}
