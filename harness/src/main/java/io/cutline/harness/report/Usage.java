package io.cutline.harness.report;

import java.io.Serializable;

/**
 * What the nodes on this machine were using at one moment of the timed part.
 *
 * @param cpuSeconds of all the nodes, since the timed part began
 * @param generatorCpuSeconds of this process, likewise
 * @param rssMb of the largest node; so is {@code peakRssMb}, since it started
 * @param openFiles of all the nodes; so is {@code diskMb}
 */
public record Usage(
        int second,
        double cpuSeconds,
        double generatorCpuSeconds,
        long rssMb,
        long peakRssMb,
        long openFiles,
        long diskMb)
        implements Serializable {}
