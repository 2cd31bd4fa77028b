package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Exact percentiles, in milliseconds, by nearest rank. All are NaN when there is nothing to count. */
public record Spread(int count, double p50, double p99, double p999, double max) {

    public static Spread of(DoubleStream millis) {
        double[] sorted = millis.sorted().toArray();
        return new Spread(sorted.length, at(sorted, 500), at(sorted, 990), at(sorted, 999), at(sorted, 1000));
    }

    static Spread ofLatency(Stream<? extends Sample> samples) {
        return of(samples.mapToDouble(Sample::latencyMillis));
    }

    private static double at(double[] sorted, long perMille) {
        return sorted.length == 0 ? Double.NaN : sorted[(int) Math.ceilDiv(sorted.length * perMille, 1000) - 1];
    }
}
