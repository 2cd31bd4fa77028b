package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.NumberedSide;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.shard.join.IndexJoin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Gives by the members' keys just the rows that a join index would have given from some cursors on. It is for a join that has handed
 * on rows already, and so cannot start over, when no replica is left that knows its numbers.
 *
 * @param side is spelled
 * @param steps for the rows, which have tags
 */
record SpelledJoin(Pipeline.Scan scan, NumberedSide side, Members members, List<Step> steps, Scans scans) {
    /** No plan has so many tables. */
    private static final int TAGS = Integer.MAX_VALUE;

    /** It does not finish the sink. */
    void read(List<ShardCursor> cursors, Context context, Branch sink) {
        cursors.stream()
                .sorted(Comparator.comparingInt(ShardCursor::shard))
                .collect(Collectors.groupingBy(ShardCursor::batch))
                .forEach((place, some) -> {
                    boolean midway = some.stream().anyMatch(cursor -> cursor.afterSeqNo() >= 0);
                    if (midway) {
                        read(
                                place,
                                place + 1,
                                Lists.map(some, cursor -> cursor.atBatch(0).after(cursor.afterSeqNo())),
                                context,
                                sink);
                    }
                    read(
                            midway ? place + 1 : place,
                            members.size(),
                            Lists.map(some, cursor -> cursor.atBatch(0)),
                            context,
                            sink);
                });
    }

    private void read(int fromPlace, int toPlace, List<ShardCursor> cursors, Context outer, Branch sink) {
        if (!sink.wanted()) {
            return;
        }
        Context context = outer.part();
        List<Type> types = List.of(side.key().type(), Type.INTEGER);
        try (Memory _ = context.memory();
                HashBuilder tags = new HashBuilder(types, List.of(new BuildKey(0, false)), context)) {
            fill(tags, fromPlace, toPlace, context);
            int key = scan.spec().output().indexOf(side.column());
            List<Expr> columns =
                    new ArrayList<>(Step.Project.identity(scan.types()).columns());
            columns.set(key, new Expr.Ref(columns.size() + 1, Type.INTEGER));
            List<Step> tagging = List.of(
                    new Step.Probe(TAGS, false, Plan.Join.Kind.INNER, scan.types(), List.of(key), Expr.TRUE),
                    new Step.Project(columns));
            var rest = new Pipeline.Scan(
                    scan.index(),
                    scan.spec(),
                    Lists.concat(scan.keys(), List.of(new KeyFilter(side.column(), TAGS, 0))),
                    scan.estimate(),
                    Optional.of(new Pipeline.Rest(cursors)));
            scans.run(
                    rest,
                    List.of(),
                    Lists.concat(tagging, steps),
                    context.withTables(Map.of(TAGS, tags.table())),
                    Scans.Reader.PLAIN,
                    sink);
        }
    }

    /** Gives the key and tag of each member between two places that rows are given for. */
    private void fill(Sink tags, int fromPlace, int toPlace, Context context) {
        int[] rows = members.codes();
        Vector keys = members.values().columns().getLast();
        Sink byPlace = batch -> {
            int[] places = Arrays.stream(((LongVector) batch.columns().getLast()).values())
                    .filter(place -> place >= fromPlace && place < toPlace)
                    .mapToInt(Math::toIntExact)
                    .toArray();
            int[] codes = Arrays.stream(places).map(place -> rows[place]).toArray();
            long[] own = Arrays.stream(side.byPlace() ? places : codes)
                    .asLongStream()
                    .toArray();
            return tags.accept(new Batch(
                    own.length, List.of(keys.gather(codes, codes.length), new LongVector(Type.INTEGER, own, null))));
        };
        int width = side.valueTypes().size();
        var firstPlaces = new Step.Aggregate(
                Step.Aggregate.Phase.WHOLE,
                Lists.concat(side.valueTypes(), List.of(Type.INTEGER)),
                List.of(width - 1),
                List.of(new AggregateCall(AggregateCall.Kind.MIN, Type.INTEGER, List.of(width), false, -1)));
        Sink sink = context.open(side.match() == IndexJoin.Match.ROW_ONCE ? List.of(firstPlaces) : List.of(), byPlace);
        members.emitByPlace(_ -> -1L, context, sink);
        sink.finish();
        tags.finish();
    }
}
