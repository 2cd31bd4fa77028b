package io.cutline.plan.physical;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How the values of a column are spread. A value is known by its hash.
 *
 * @param rows of the relation that it describes, which is usually a whole index
 * @param distinct the likeliest count of values. A sample of a large index may leave it anywhere from {@code least} to {@code most}
 * @param present the share of the rows that are not NULL
 * @param common the commonest values, each with its share of the rows. The others are taken to be equally common
 */
public record ColumnStatistics(
        double rows, double distinct, double least, double most, double present, Map<Long, Double> common) {
    private static final int MOST_COMMON = 64;

    /** Chance alone repeats a few values this often. */
    private static final int FEW_REPEATS = 3;

    /** Of a column that may be a key, or may refer to one of a smaller index. */
    public static ColumnStatistics unknown(double rows) {
        return new ColumnStatistics(rows, rows, Math.sqrt(rows), rows, 1, Map.of());
    }

    /** Of a column whose values are equally common. */
    public static ColumnStatistics even(double rows, double distinct) {
        return new ColumnStatistics(rows, distinct, distinct, distinct, 1, Map.of());
    }

    /**
     * @param hashes of the values in some rows that were picked at random, which it sorts
     * @param nulls how many more of those rows had no value
     */
    public static ColumnStatistics ofSample(long[] hashes, int nulls, double rows) {
        if (hashes.length == 0) {
            return unknown(rows);
        }
        Arrays.sort(hashes);
        Map<Long, Integer> repeated = new LinkedHashMap<>();
        int seen = 0;
        int once = 0;
        int twice = 0;
        for (int from = 0, to = 0; from < hashes.length; from = to) {
            while (to < hashes.length && hashes[to] == hashes[from]) {
                to++;
            }
            seen++;
            once += to - from == 1 ? 1 : 0;
            twice += to - from == 2 ? 1 : 0;
            if (to - from > FEW_REPEATS) {
                repeated.put(hashes[from], to - from);
            }
        }
        double sampled = hashes.length + nulls;
        double share = Math.min(1, sampled / Math.max(1, rows));
        double distinct = seen + unseen(once, twice, share);
        double mean = hashes.length / distinct;
        Map<Long, Double> common = new LinkedHashMap<>();
        repeated.entrySet().stream()
                .filter(value -> value.getValue() > mean + FEW_REPEATS * (1 + Math.sqrt(mean)))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MOST_COMMON)
                .forEach(value -> common.put(value.getKey(), value.getValue() / sampled));
        double doubt = 2 * Math.sqrt(twice);
        return new ColumnStatistics(
                rows,
                distinct,
                seen + unseen(once, twice + doubt + FEW_REPEATS, share),
                seen + unseen(once, Math.max(0, twice - doubt), share),
                hashes.length / sampled,
                common);
    }

    /** Chao and Lin's estimate of the values that a sample of this share has missed, from those that it has once and twice. */
    private static double unseen(double once, double twice, double share) {
        return once == 0 || share == 1 ? 0 : once * once / (2 * twice + once * share / (1 - share));
    }

    /** With each value once, as after grouping by it. */
    ColumnStatistics grouped() {
        return new ColumnStatistics(rows, distinct, least, most, 1, Map.of());
    }

    public int sizeInBytes() {
        return 128 + 96 * common.size();
    }
}
