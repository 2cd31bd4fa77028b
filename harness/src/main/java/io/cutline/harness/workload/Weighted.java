package io.cutline.harness.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws a number from 0 to n - 1, each with a weight of its own. Immutable. */
final class Weighted {
    private final double[] cumulative;

    Weighted(double... weights) {
        cumulative = weights.clone();
        for (int i = 1; i < cumulative.length; i++) {
            cumulative[i] += cumulative[i - 1];
        }
    }

    static Weighted zipf(int n, double exponent) {
        return new Weighted(IntStream.rangeClosed(1, n)
                .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                .toArray());
    }

    int draw(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found - 1 : found;
    }
}
