package io.cutline.plan.physical;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Columns that a join's keys make equal, with their statistics laid side by side. Members are known by position.
 *
 * <p>A value that is common in any member is reckoned by itself, which is what makes a skewed many-to-many join come out large.
 * Of the other values, a member that has fewer is taken to have only such as the others have too.
 */
final class EquivalenceClass {
    private final int size;
    /** For each member, its share of rows with each value that is common in any. */
    private final double[][] head;
    /** For each member, its share of rows with any other value, and how many such values it has. */
    private final double[] tail;

    private final double[] tailValues;

    EquivalenceClass(List<ColumnStatistics> members) {
        size = members.size();
        double[] distinct = new double[size];
        // For each common value, how many values a member that surely has it has.
        Map<Long, Double> common = new LinkedHashMap<>();
        for (int i = 0; i < size; i++) {
            distinct[i] = distinct(members.get(i), members);
            for (Long value : members.get(i).common().keySet()) {
                common.merge(value, distinct[i], Math::min);
            }
        }
        head = new double[size][common.size()];
        tail = new double[size];
        tailValues = new double[size];
        for (int i = 0; i < size; i++) {
            align(i, members.get(i), distinct[i], common);
        }
    }

    /** Where a sample leaves the count open, the join is taken to be on a key of the smallest index that fits. */
    private static double distinct(ColumnStatistics column, List<ColumnStatistics> members) {
        double key = Double.POSITIVE_INFINITY;
        for (ColumnStatistics other : members) {
            if (other.rows() >= column.least() && other.rows() <= column.most()) {
                key = Math.min(key, other.rows());
            }
        }
        return Math.max(1, Double.isFinite(key) ? key : column.distinct());
    }

    private void align(int member, ColumnStatistics column, double distinct, Map<Long, Double> common) {
        double rest = column.present();
        for (double share : column.common().values()) {
            rest -= share;
        }
        double values = Math.max(1, distinct - column.common().size());
        double each = Math.max(0, rest) / values;
        double mostLikely =
                Math.min(1, values / (1 + common.size() - column.common().size()));
        int at = 0;
        for (var value : common.entrySet()) {
            Double share = column.common().get(value.getKey());
            double chance = share == null ? Math.min(mostLikely, distinct / value.getValue()) : 0;
            head[member][at++] = share == null ? chance * each : share;
            values -= chance;
        }
        tailValues[member] = values;
        tail[member] = values * each;
    }

    /** The chance that one row of each of these members has the same value. */
    double selectivity(long members) {
        double all = 0;
        for (int value = 0; value < head[0].length; value++) {
            double chance = 1;
            for (long rest = members; rest != 0; rest &= rest - 1) {
                chance *= head[Long.numberOfTrailingZeros(rest)][value];
            }
            all += chance;
        }
        double fewest = Double.POSITIVE_INFINITY;
        double chance = 1;
        for (long rest = members; rest != 0; rest &= rest - 1) {
            int member = Long.numberOfTrailingZeros(rest);
            fewest = Math.min(fewest, tailValues[member]);
            chance *= tail[member] / tailValues[member];
        }
        return all + fewest * chance;
    }

    /** The share of one member's rows that have the value of any of so many rows of another. */
    double passing(int member, int source, double sourceRows) {
        double share = 0;
        for (int value = 0; value < head[0].length; value++) {
            share += head[member][value] * Math.min(1, sourceRows * head[source][value]);
        }
        double keys = Math.min(tailValues[source], sourceRows * tail[source]);
        return share + tail[member] * keys / Math.max(tailValues[member], tailValues[source]);
    }
}
