package io.cutline.exec.coordinator;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.exec.Engine;
import io.cutline.exec.keys.KeyField;
import io.cutline.exec.keys.KeyNumbering;
import io.cutline.exec.task.NumberedRows;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.TopNPushdown;
import io.cutline.shard.ScanSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Chooses the tables of one plan whose keys travel as numbers. */
final class NumberedKeys {
    private final PhysicalPlan plan;
    private final Engine.Query query;
    private final KeyNumbering mode;
    private final String self;

    NumberedKeys(PhysicalPlan plan, Engine.Query query, KeyNumbering mode, String self) {
        this.self = self;
        this.plan = plan;
        this.query = query;
        this.mode = mode;
    }

    /** Present for a table with one key, of text, that comes from a scan and meets a stored keyword of another. */
    Optional<NumberedRows.Wanted> of(int number) {
        PhysicalPlan.Table table = plan.tables().get(number);
        if (table.keys().size() != 1 || !(table.pipeline().source() instanceof Pipeline.Scan build)) {
            return Optional.empty();
        }
        int column = table.keys().getFirst().column();
        if (table.types().get(column) != Type.TEXT) {
            return Optional.empty();
        }
        return Stream.concat(Stream.of(plan.answer()), plan.tables().stream().map(PhysicalPlan.Table::pipeline))
                .flatMap(NumberedKeys::scansOf)
                .flatMap(pipeline -> {
                    Pipeline.Scan probe = (Pipeline.Scan) pipeline.source();
                    return Stream.ofNullable(keywordsMet(probe.spec(), probe.keys(), pipeline.steps())
                                    .get(number))
                            .filter(_ -> mode.suits(table.expectedRows(), documents(build), documents(probe)))
                            .map(looked -> fieldFor(build, table, probe, looked));
                })
                .findFirst()
                .map(field -> new NumberedRows.Wanted(column, field));
    }

    /** For each table whose key filters a stored keyword of a scan, or is joined to one as it is, that column. */
    static Map<Integer, Column> keywordsMet(ScanSpec scan, List<KeyFilter> filters, List<Step> steps) {
        Map<Integer, Column> met = new TreeMap<>();
        filters.forEach(key -> met.putIfAbsent(key.table(), scan.columns().get(key.column())));
        for (int at = 0; at < steps.size(); at++) {
            if (steps.get(at) instanceof Step.Probe probe && probe.keys().size() == 1) {
                inputOf(probe.keys().getFirst(), steps.subList(0, at))
                        .ifPresent(output -> met.putIfAbsent(
                                probe.table(), scan.columns().get(scan.output().get(output))));
            }
        }
        met.values().removeIf(column -> !isKeyword(column));
        return met;
    }

    /** A node that has shards only of the build side has those keys in a dictionary already, and is spared a second. */
    private KeyField fieldFor(Pipeline.Scan build, PhysicalPlan.Table table, Pipeline.Scan probe, Column looked) {
        OptionalInt output =
                inputOf(table.keys().getFirst().column(), table.pipeline().steps());
        if (output.isPresent() && hasShardsOf(build) && !hasShardsOf(probe)) {
            return fieldOf(
                    build, build.spec().columns().get(build.spec().output().get(output.getAsInt())));
        }
        return fieldOf(probe, looked);
    }

    private boolean hasShardsOf(Pipeline.Scan scan) {
        return query.indices().get(scan.index()).groups().stream()
                .anyMatch(group -> group.readers().contains(self));
    }

    private KeyField fieldOf(Pipeline.Scan scan, Column column) {
        return new KeyField(query.indices().get(scan.index()).uuid(), column);
    }

    private static boolean isKeyword(Column column) {
        return column.type() == Type.TEXT && !column.fullText() && !Column.HIDDEN.contains(column.in(List.of()));
    }

    private static double documents(Pipeline.Scan scan) {
        return scan.estimate().map(Estimate::documents).orElse(0.0);
    }

    /** Leaves out a scan that another node may go on with, whose keys travel only as filters. */
    private static Stream<Pipeline> scansOf(Pipeline pipeline) {
        return switch (pipeline.source()) {
            case Pipeline.Scan scan ->
                scan.extent().orElse(null) instanceof Pipeline.Rest ? Stream.empty() : Stream.of(pipeline);
            case Pipeline.Union union -> union.inputs().stream().flatMap(NumberedKeys::scansOf);
            case TopNPushdown candidates -> Stream.concat(scansOf(candidates.joined()), scansOf(candidates.whole()));
            default -> Stream.empty();
        };
    }

    /** The same column, among those that the workers give. Empty unless the coordinator only copies it, and minds no order. */
    static Optional<NumberedRows.Wanted> onWorkers(NumberedRows.Wanted wanted, List<Step> onCoordinator) {
        return inputOf(wanted.column(), onCoordinator).stream()
                .mapToObj(column -> new NumberedRows.Wanted(column, wanted.field()))
                .findAny();
    }

    private static OptionalInt inputOf(int output, List<Step> steps) {
        int column = output;
        for (Step step : steps.reversed()) {
            int at = column;
            switch (step) {
                case Step.Filter _ -> {}
                case Step.Project project
                when project.columns().get(at) instanceof Expr.Ref ref -> column = ref.index();
                case Step.Aggregate aggregate
                when at < aggregate.groupBy().size() ->
                    column = aggregate.phase().takesStates()
                            ? at
                            : aggregate.groupBy().get(at);
                default -> {
                    return OptionalInt.empty();
                }
            }
        }
        return OptionalInt.of(column);
    }
}
