package io.cutline.harness.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws a rank from 0 to n - 1 with the weight (rank + 1)^-exponent, in memory that does not grow with n. The first ranks
 * are looked up in a table. Past those, a rank's weight is the area under that curve within a half of it, which is right to
 * ten digits and can be solved for the rank. Immutable.
 */
final class Zipf {
    private static final int TABLED = 1 << 16;
    private static final double TOO_CLOSE_TO_CALL = 1e-4;

    private final int n;
    private final double power;
    private final double[] cumulative;

    /** Where to start looking, for each of as many equal slices of the table's weight as it has ranks. */
    private final int[] firstOfSlice;

    private final double tabledWeight;
    private final double areaToTail;
    private final double totalWeight;

    /** @param exponent less than 1 */
    Zipf(int n, double exponent) {
        this.n = n;
        power = 1 - exponent;
        cumulative = new double[Math.min(n, TABLED)];
        Arrays.setAll(cumulative, rank -> StrictMath.pow(rank + 1, -exponent));
        for (int rank = 1; rank < cumulative.length; rank++) {
            cumulative[rank] += cumulative[rank - 1];
        }
        tabledWeight = cumulative[cumulative.length - 1];
        firstOfSlice = new int[cumulative.length + 1];
        for (int slice = 0, rank = 0; slice < firstOfSlice.length; slice++) {
            while (slice(cumulative[rank]) < slice) {
                rank++;
            }
            firstOfSlice[slice] = rank;
        }
        areaToTail = areaTo(cumulative.length + 0.5);
        totalWeight = tabledWeight + (areaTo(n + 0.5) - areaToTail);
    }

    int draw(RandomGenerator random) {
        double lot = random.nextDouble(totalWeight);
        if (lot <= tabledWeight) {
            int rank = firstOfSlice[slice(lot)];
            while (cumulative[rank] < lot) {
                rank++;
            }
            return rank;
        }
        double base = (lot - tabledWeight + areaToTail) * power;
        double rank = Math.pow(base, 1 / power) - 0.5;
        // Math is much the faster, but its last bit may differ between machines, and they must all draw alike.
        if (Math.abs(rank - Math.rint(rank)) < TOO_CLOSE_TO_CALL) {
            rank = StrictMath.pow(base, 1 / power) - 0.5;
        }
        return Math.clamp((long) rank, cumulative.length, n - 1);
    }

    private int slice(double lot) {
        return (int) (lot / tabledWeight * cumulative.length);
    }

    private double areaTo(double point) {
        return StrictMath.pow(point, power) / power;
    }
}
