package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.plan.logical.Plan;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the facts of a star join on their workers. The most selective dimension finds the facts by its keys. A further one that
 * is large would do that no better, so it is only looked up: it becomes the table even if it has more rows than the facts that
 * are left, and gives no dynamic filter.
 */
final class StarJoin {
    /** Fewer keys fit one list, which is cheap to send and to test. */
    private static final int MANY_ROWS = 65_000;

    /** A fact that becomes a row of a table, whose key then goes to the dimension, costs as much as this many concise rows. */
    private static final int CONCISE_ROWS_PER_FACT = 16;

    /** Text of more values is not packed in a concise table. */
    private static final int FEW_VALUES = 1024;

    /** And as this many numbers that a join index looks up. */
    private static final int NUMBERS_PER_FACT = 512;

    private final Estimates estimates;
    private final boolean forced;

    /** @param forced whether any table counts as large */
    StarJoin(Estimates estimates, boolean forced) {
        this.estimates = estimates;
        this.forced = forced;
    }

    boolean suitsConciseTable(Plan.Join join, double rows) {
        return (forced || rows > MANY_ROWS)
                && join.keys().size() == 1
                && !join.keys().getFirst().nullsMatch()
                && join.left().types().get(join.keys().getFirst().left()).storage() == Type.Storage.LONG;
    }

    /**
     * Whether one side of a join is such a further dimension, and the other the facts.
     *
     * @param byNumbers whether to count on a join index for it
     */
    boolean looksUp(
            Plan.Join join,
            boolean dimensionIsLeft,
            List<DynamicFilter> onFacts,
            Estimate facts,
            Estimate dimension,
            boolean byNumbers) {
        boolean streams =
                join.kind() == Plan.Join.Kind.INNER || (!dimensionIsLeft && join.kind() != Plan.Join.Kind.FULL);
        if (!streams
                || !(byNumbers
                        ? dimension.rows() > MANY_ROWS && join.keys().size() == 1
                        : suitsConciseTable(join, dimension.rows()))
                || facts.documents() <= dimension.documents()
                || dimension.rows() > (byNumbers ? NUMBERS_PER_FACT : CONCISE_ROWS_PER_FACT) * facts.rows()) {
            return false;
        }
        double leastShare = leastShareJoined(dimensionIsLeft ? join.right() : join.left());
        for (DynamicFilter filter : onFacts) {
            leastShare = Math.min(leastShare, share(filter.driver()));
        }
        Plan.Join.Key key = join.keys().getFirst();
        return leastShare <= share(dimension)
                && (dimension.rows() <= facts.rows()
                        || (dimensionIsLeft ? isNarrow(join.left(), key.left()) : isNarrow(join.right(), key.right())));
    }

    /** The least share of its index that a dimension has, among those whose keys find these facts. */
    private double leastShareJoined(Plan facts) {
        return switch (facts) {
            case Plan.Project project -> leastShareJoined(project.input());
            case Plan.Filter filter -> leastShareJoined(filter.input());
            case Plan.Join join
            when join.kind() == Plan.Join.Kind.INNER || join.kind() == Plan.Join.Kind.SEMI -> {
                Estimate left = estimates.of(join.left(), List.of());
                Estimate right = estimates.of(join.right(), List.of());
                yield left.documents() >= right.documents()
                        ? Math.min(share(right), leastShareJoined(join.left()))
                        : Math.min(share(left), leastShareJoined(join.right()));
            }
            case Plan.Join join when join.kind() != Plan.Join.Kind.FULL -> leastShareJoined(join.left());
            default -> Double.POSITIVE_INFINITY;
        };
    }

    private static double share(Estimate dimension) {
        return Math.min(1, dimension.rows() / Math.max(1, dimension.documents()));
    }

    private boolean isNarrow(Plan dimension, int key) {
        List<Type> types = dimension.types();
        return forced
                || IntStream.range(0, types.size())
                        .allMatch(column -> column == key
                                || types.get(column).storage() != Type.Storage.OBJECT
                                || (types.get(column) == Type.TEXT
                                        && estimates.values(dimension, column) <= FEW_VALUES));
    }
}
