package io.cutline.exec.coordinator;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Plans over indices of one mapping: a keyword to join on, and a number. */
public final class Plans {
    public static final Mapping MAPPING = new Mapping(
            List.of(new Mapping.Field("supplier", FieldType.KEYWORD), new Mapping.Field("number", FieldType.INTEGER)));
    public static final AggregateCall COUNT =
            new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);

    private Plans() {}

    /** The rows whose number is below a bound. */
    public static Plan scan(String index, long below) {
        Expr filter = Exprs.compare(Op.LT, new Expr.Ref(1, Type.INTEGER), new Expr.Literal(Type.INTEGER, below));
        return new Plan.Scan(
                index, MAPPING.fields().stream().map(Mapping.Field::column).toList(), filter, List.of(0, 1));
    }

    public static Plan join(Plan.Join.Kind kind, Plan left, Plan right) {
        return new Plan.Join(kind, left, right, List.of(new Plan.Join.Key(0, 0, false)), Expr.TRUE);
    }

    /** Where sizes are forced, the second dimension is only looked up, and is read on a thread of its own. */
    static Plan star(Expr onSecond) {
        return new Plan.Join(
                Plan.Join.Kind.LEFT,
                join(Plan.Join.Kind.INNER, scan("facts", 900), scan("first", 20)),
                new Plan.Filter(scan("second", 700), onSecond),
                List.of(new Plan.Join.Key(1, 1, false)),
                Expr.TRUE);
    }

    static void loadStar(TestCluster cluster) throws IOException {
        for (var size : Map.of("facts", 900, "first", 100, "second", 700).entrySet()) {
            cluster.create(size.getKey(), MAPPING, 1, 65_000);
            cluster.load(
                    size.getKey(),
                    LongStream.range(0, size.getValue())
                            .mapToObj(n -> List.<Object>of("k" + n % 100, n))
                            .toList());
        }
    }

    public static Plan count(Plan input) {
        return new Plan.Aggregate(input, List.of(), List.of(COUNT));
    }

    public static Plan descending(Plan input, int column) {
        Expr none = new Expr.Literal(Type.BIGINT, null);
        return new Plan.Sort(input, List.of(new SortKey(column, true, true)), none, none);
    }
}
