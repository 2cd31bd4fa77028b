package io.cutline.shard.join;

import io.cutline.core.data.Column;
import io.cutline.core.wire.Since;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.PassingClasses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What some {@link ClassSet}s of one origin ask a worker to follow, without any of their codes.
 *
 * @param shapes one for each list of columns
 */
@Since(9)
public record ClassDemand(Point newest, List<Shape> shapes) {
    /** A column of which a set passes no more than one value, or than this share of them, is picked from. */
    private static final double PICKED_SHARE = 0.1;

    /** The parameters are a set's. */
    @Since(9)
    public record Point(int history, long[] baseSeqNos, long[] cutSeqNos) {
        /** How many writes the origin had had. */
        public long writes() {
            long writes = 0;
            for (long seqNo : cutSeqNos) {
                writes += seqNo + 1;
            }
            return writes;
        }

        public Point later(Point other) {
            return history > other.history || (history == other.history && writes() > other.writes()) ? this : other;
        }
    }

    /** @param queries how many have had these columns */
    @Since(9)
    public record Shape(List<Use> uses, int queries) {
        public List<Column> columns() {
            return uses.stream().map(Use::column).toList();
        }

        /** For one of the same columns. */
        public Shape plus(Shape other) {
            List<Use> both = new ArrayList<>();
            for (Use use : other.uses) {
                Use own = uses.get(both.size());
                both.add(new Use(use.column, use.values, own.picked + use.picked, own.ranged + use.ranged));
            }
            return new Shape(both, queries + other.queries);
        }
    }

    /**
     * @param values about how many codes it has
     * @param picked the sum, over the queries that passed few of those, of the logarithm of how much that narrowed them
     * @param ranged the same for the other queries
     */
    @Since(9)
    public record Use(Column column, int values, double picked, double ranged) {}

    public static ClassDemand of(ClassSet set) {
        PassingClasses classes = set.classes();
        double[] picked = new double[classes.axes().size()];
        double[] ranged = new double[picked.length];
        for (PassingClasses.Box box : classes.boxes()) {
            for (PassingClasses.Side side : box.sides()) {
                double share = Math.max(1.0, side.codes().length)
                        / classes.axes().get(side.axis()).values();
                double[] sums = side.codes().length <= 1 || share <= PICKED_SHARE ? picked : ranged;
                sums[side.axis()] -=
                        Math.log(share) * set.demand() / classes.boxes().size();
            }
        }
        Use[] uses = new Use[picked.length];
        Arrays.setAll(
                uses,
                at -> new Use(
                        classes.axes().get(at).column(), classes.axes().get(at).values(), picked[at], ranged[at]));
        return new ClassDemand(
                new Point(set.history(), set.baseSeqNos(), set.cutSeqNos()),
                List.of(new Shape(List.of(uses), set.demand())));
    }
}
