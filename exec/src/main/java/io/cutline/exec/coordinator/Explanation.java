package io.cutline.exec.coordinator;

import io.cutline.core.data.Column;
import io.cutline.core.data.Table;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.ExprPrinter;
import io.cutline.exec.Engine;
import io.cutline.exec.task.Traffic;
import io.cutline.metadata.IndexSettings;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.StageSplit;
import io.cutline.plan.physical.TopNPushdown;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The lines of EXPLAIN: a stage for each table, in an order in which they can run, and then the answer. */
final class Explanation {
    /** Of those that tried a bound, or ran a stage again. */
    private static final int MOST_OTHER_SCANS = 8;

    private final PhysicalPlan physicalPlan;
    private final Engine.Query query;
    private final Scans scans;
    private final Optional<List<ScanReport>> reports;
    private final List<List<String>> tableColumns = new ArrayList<>();
    private final Lines lines = new Lines();
    private final Set<ScanReport> shown = new HashSet<>();

    /** @param reports of the scans that ran, for EXPLAIN ANALYZE */
    Explanation(PhysicalPlan physicalPlan, Engine.Query query, Scans scans, Optional<List<ScanReport>> reports) {
        this.scans = scans;
        this.physicalPlan = physicalPlan;
        this.query = query;
        this.reports = reports;
        for (PhysicalPlan.Table table : physicalPlan.tables()) {
            if (table.equals(PhysicalPlan.Table.UNUSED)) {
                tableColumns.add(List.of());
            } else {
                lines.add("Stage " + (tableColumns.size() + 1) + ":");
                tableColumns.add(pipeline(table.pipeline(), "  "));
            }
        }
        lines.add("Answer:");
        pipeline(physicalPlan.answer(), "  ");
        reports.orElse(List.of()).stream()
                .filter(report -> !report.declined && !shown.contains(report))
                .limit(MOST_OTHER_SCANS)
                .toList()
                .forEach(report -> {
                    lines.add("Another scan of " + report.scan.index() + ":");
                    actual(report, "");
                });
    }

    List<String> lines() {
        return lines.toList();
    }

    /** Gives the names of the pipeline's columns. */
    private List<String> pipeline(Pipeline pipeline, String indent) {
        StageSplit split = new StageSplit(List.of(), pipeline.steps());
        List<String> columns = switch (pipeline.source()) {
            case Pipeline.Scan scan -> {
                split = reportOf(scan)
                        .map(report -> report.split)
                        .orElseGet(() -> StageSplit.of(pipeline.steps(), _ -> true, _ -> false));
                yield scan(pipeline, scan, split, indent);
            }
            case Pipeline.Values values -> {
                lines.add(indent + "Values (" + values.rows().rows() + " rows)");
                yield unnamed(values.rows().columns().size());
            }
            case Pipeline.Apply apply -> {
                lines.add(indent + "A subquery, for just the rows that reach it, of:");
                List<String> names = pipeline(apply.input(), indent + "    ");
                yield Lists.concat(
                        names.subList(0, apply.width()),
                        unnamed(apply.call().types().size()));
            }
            case Pipeline.Held held -> {
                lines.add(indent + "Rows that are computed once for all their uses");
                yield unnamed(held.rows().types().size());
            }
            case Pipeline.Given _ -> throw new IllegalArgumentException("a routine is not explained");
            case Pipeline.Replay replay -> {
                lines.add(indent + "Rows of stage " + (replay.table() + 1));
                yield tableColumns.get(replay.table());
            }
            case Pipeline.Recursion recursion -> {
                lines.add(indent + "Rows of stage " + (recursion.table() + 1) + ", and then, with the last round's "
                        + (recursion.distinct() ? "new " : "") + "rows in their place, of:");
                pipeline(recursion.step(), indent + "    ");
                yield tableColumns.get(recursion.table());
            }
            case TopNPushdown candidates -> candidates(candidates, indent);
            case Pipeline.Union union -> {
                lines.add(indent + "Union of:");
                List<String> names = pipeline(union.inputs().getFirst(), indent + "    ");
                union.inputs().stream().skip(1).forEach(input -> pipeline(input, indent + "    "));
                yield names;
            }
        };
        StepText text = new StepText(physicalPlan, table -> columnsOf(table, pipeline), columns);
        split.onWorkers().forEach(step -> lines.add(indent + "  On workers: " + text.take(step)));
        split.onCoordinator().forEach(step -> lines.add(indent + "  On the coordinator: " + text.take(step)));
        return text.columns();
    }

    /** A table that went as numbers may have had one more column. */
    private List<String> columnsOf(int table, Pipeline reader) {
        List<String> names = tableColumns.get(table);
        boolean wider = reader.source() instanceof Pipeline.Scan scan
                && reportOf(scan).stream()
                        .flatMap(report -> report.keys.stream())
                        .anyMatch(set -> set instanceof KeySet.Numbered joined
                                && joined.table() == table
                                && joined.width() > names.size());
        return wider ? Lists.concat(names, List.of("number")) : names;
    }

    private static List<String> unnamed(int columns) {
        return IntStream.rangeClosed(1, columns).mapToObj(i -> "column" + i).toList();
    }

    private List<String> candidates(TopNPushdown candidates, String indent) {
        List<String> tries = candidates.tries().stream()
                .map(next -> format("%,d rows%s", next.rows(), next.bloomFiltered() ? " that pass a filter" : ""))
                .toList();
        lines.add(format(
                "%sTop-N pushdown: the best of stage %d, trying %s",
                indent, candidates.table() + 1, String.join(", then ", tries)));
        for (TopNPushdown.Sketch sketch : candidates.sketches()) {
            lines.add(format("%s  Filter of about %,d keys:", indent, sketch.expectedKeys()));
            pipeline(sketch.hashes(), indent + "    ");
        }
        lines.add(indent + "  Each try:");
        pipeline(candidates.joined(), indent + "    ");
        lines.add(indent + "  If none gives enough rows:");
        return pipeline(candidates.whole(), indent + "    ");
    }

    private List<String> scan(Pipeline pipeline, Pipeline.Scan scan, StageSplit split, String indent) {
        IndexSettings settings = query.indices().get(scan.index()).settings();
        List<String> names = scan.spec().columns().stream()
                .map(column -> scan.index() + "." + column.name())
                .toList();
        String estimate = scan.estimate()
                .map(guess -> format(
                        ", about %,.0f of %,.0f documents pass the filter",
                        Math.min(guess.rows(), guess.documents()), guess.documents()))
                .orElse("");
        lines.add(format(
                "%sScan %s (%d shards%s)",
                indent,
                Table.nameOf(scan.index(), Column.nestingOf(scan.spec().columns())),
                settings.shards(),
                estimate));
        if (scan.extent().orElse(null) instanceof Pipeline.Shards(int from, int to)) {
            lines.add(format("%s  Only shards %d to %d", indent, from, to - 1));
        }
        Expr filter = scans.filledIn(scan.spec()).filter();
        if (!filter.equals(Expr.TRUE)) {
            lines.add(indent + "  Filter: " + ExprPrinter.print(filter, names::get));
        }
        for (KeyFilter key : scan.keys()) {
            int source =
                    physicalPlan.tables().get(key.table()).keys().get(key.key()).column();
            lines.add(format(
                    "%s  Keys: %s in %s of stage %d, %s",
                    indent,
                    names.get(key.column()),
                    tableColumns.get(key.table()).get(source),
                    key.table() + 1,
                    reportOf(scan)
                            .map(report -> travel(report, key, settings.maxTermsCount()))
                            .orElseGet(() -> expectedTravel(pipeline, scan, split, key, settings.maxTermsCount()))));
        }
        if (reports.isPresent()) {
            reportOf(scan)
                    .ifPresentOrElse(
                            report -> actual(report, indent),
                            () -> lines.add(indent + "  Did not run, or only in tasks"));
        }
        return scan.spec().output().stream().map(names::get).toList();
    }

    /** The choice itself waits until the keys are known, and a sample has shown how many rows they match. */
    private String expectedTravel(Pipeline pipeline, Pipeline.Scan scan, StageSplit split, KeyFilter key, int cap) {
        double keys = physicalPlan.tables().get(key.table()).expectedRows();
        Column column = scan.spec().columns().get(key.column());
        boolean joinedOnWorkers = split.joinedOnWorkers().contains(key.table());
        var sent = joinedOnWorkers ? physicalPlan.tables().get(key.table()).types() : List.of(column.type());
        double rows = new KeySet.Listed(key, (long) keys, KeySet.Listed.bytesOf(sent, (long) keys))
                .rowsToBreakEven(column, scans.receiversOf(scan));
        String exact = format("in exact batches of at most %,d", cap);
        String filter = "in a filter, rechecked at the join";
        String way = switch (query.dynamicFilterMode()) {
            case EXACT -> exact;
            case FILTER -> filter;
            case AUTO -> {
                // The choice may take a sample, which a query that has ended cannot.
                if (reports.isEmpty()
                        && scans.numbered(physicalPlan, pipeline)
                                .or(() -> scans.numberedIfTotalled(physicalPlan, pipeline))
                                .filter(join -> join.numbers(key.table()))
                                .isPresent()) {
                    yield "as numbers, or while there is no join index " + exact;
                }
                if (rows <= 0) {
                    yield exact;
                }
                yield joinedOnWorkers
                        ? format("%s if over %,.0f rows match, and otherwise %s", exact, rows, filter)
                        : filter;
            }
        };
        return format("about %,.0f keys, sent once to each worker %s", keys, way);
    }

    private static String travel(ScanReport sent, KeyFilter key, int cap) {
        return sent.keys.stream()
                .filter(set ->
                        set instanceof KeySet.Listed list ? list.filter().equals(key) : set.table() == key.table())
                .min(Comparator.comparing(set -> !(set instanceof KeySet.Listed)))
                .map(set -> set.describe(cap))
                .orElse("not sent, but checked at the join");
    }

    private void actual(ScanReport report, String indent) {
        shown.add(report);
        Traffic traffic = report.traffic();
        lines.add(format(
                "%s  Actual: time=%.1f ms, documents visited=%,d, rows returned=%,d, bytes sent=%,d, bytes received=%,d",
                indent,
                report.nanos() / 1e6,
                traffic.docsVisited(),
                report.rows(),
                traffic.bytesSent(),
                traffic.bytesReceived()));
        Traffic.Slowest slowest = traffic.slowest();
        lines.add(format(
                "%s  Requests: %,d, retries=%,d, hedges=%,d, slowest=%.1f ms on %s (shard %d and %d more)",
                indent,
                traffic.requests(),
                traffic.retries(),
                traffic.hedges(),
                slowest.nanos() / 1e6,
                slowest.node(),
                slowest.firstShard(),
                slowest.shards() - 1));
        if (traffic.relays() > 0) {
            lines.add(format("%s  Relays: %,d", indent, traffic.relays()));
        }
    }

    /** By identity, since a query may scan one index twice in the same way. */
    @SuppressWarnings("ReferenceEquality")
    private Optional<ScanReport> reportOf(Pipeline.Scan scan) {
        return reports.orElse(List.of()).stream()
                .filter(report -> report.scan == scan && !report.declined)
                .findFirst();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
