package io.cutline.exec.task;

import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.cut.Cut;
import io.cutline.exec.operator.ConciseTable;
import io.cutline.exec.operator.InMemoryTable;
import io.cutline.exec.operator.JoinTable;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.LateKey;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * A scan of one index, and the steps that its rows pass through before they leave the worker.
 *
 * @param scan without term lists, which the worker makes from {@code keys}
 * @param tables those that {@code keys} and {@code steps} name.
 * @param conciseTables more tables that {@code steps} name
 * @param late one of {@code keys}, for whose column the scan gives places, as {@link LateKey} describes
 * @param bound if its last step sorts, rows that come after this by the first key may be left out
 * @param filterBatches if more than one, and no list needs batches, the key batches are so many parts of the scan's first Bloom
 *     filter. A projection is read for one at a time. Shards' parts are read for all that remain, so that is what a cursor inside a shard means
 */
public record Fragment(
        Goal goal,
        Target target,
        ScanSpec scan,
        List<KeyFilter> keys,
        Map<Integer, JoinTable> tables,
        List<Step> steps,
        Optional<KeyFilter> late,
        @Added(tag = 0, skippable = true) Optional<Expr.Literal> bound,
        @Added(tag = 1) Map<Integer, ConciseTable> conciseTables,
        @Added(tag = 2) Optional<ByNumbers> numbers,
        @Added(tag = 3) int filterBatches) {
    public Fragment(Goal goal, Target target, ScanSpec scan, List<Step> steps) {
        this(
                goal,
                target,
                scan,
                List.of(),
                Map.of(),
                steps,
                Optional.empty(),
                Optional.empty(),
                Map.of(),
                Optional.empty(),
                0);
    }

    InMemoryTable table(int number) {
        return tables.containsKey(number) ? tables.get(number) : conciseTables.get(number);
    }

    private List<InMemoryTable> allTables() {
        List<InMemoryTable> all = new ArrayList<>();
        tables.forEach((_, table) -> all.add(table));
        conciseTables.forEach((_, table) -> all.add(table));
        return all;
    }

    long tableBytes() {
        long bytes = 0;
        for (InMemoryTable table : allTables()) {
            bytes += table.sizeInBytes();
        }
        return bytes;
    }

    public enum Goal {
        @Tag(0)
        ROWS,
        /** In place of rows, a {@link Sample} of the scan. */
        @Tag(1)
        SAMPLE
    }

    /**
     * @param pin present if the shards are read at a named cut
     * @param checkedAs the index's name, for the errors of a {@link MisfitCheck}. Empty if there is to be no such check
     */
    public record Target(
            UUID index,
            int epoch,
            int shards,
            int maxTerms,
            @Added(tag = 0) Optional<UUID> pin,

            @Since(value = 9, early = true) @Added(tag = 1, skippable = true)
            String checkedAs) {
        public Target(UUID index, int epoch, int shards, int maxTerms) {
            this(index, epoch, shards, maxTerms, Optional.empty(), "");
        }

        public Target(IndexInfo index) {
            this(
                    index.uuid(),
                    index.epoch(),
                    index.settings().shards(),
                    index.settings().maxTermsCount());
        }

        public Target at(Cut cut) {
            return cut.name().isEmpty()
                    ? this
                    : new Target(index, epoch, shards, maxTerms, cut.name().map(Cut.Name::pin), checkedAs);
        }

        public Target refusingMisfitsOf(String name) {
            return new Target(index, epoch, shards, maxTerms, pin, name);
        }
    }

    /** Whether it asks only which values of this scan column occur, as for a semi or anti join. */
    boolean wantsOnlyDistinct(int column) {
        if (scan.output().size() != 1 || scan.output().getFirst() != column) {
            return false;
        }
        Step first = steps.stream()
                .dropWhile(step -> step instanceof Step.Project project
                        && project.columns().stream()
                                .allMatch(value -> Exprs.withoutWidening(value) instanceof Expr.Ref))
                .findFirst()
                .orElse(null);
        return first instanceof Step.DistinctPlaces
                || (first instanceof Step.Aggregate aggregate
                        && aggregate.calls().isEmpty());
    }

    public boolean readsJoinIndex() {
        return numbers.orElse(null) instanceof ByNumbers.Join;
    }

    /** What each worker's page is known to take: about half a bit for each number, if it gives a bitmap of them. Otherwise 0. */
    public long replyBytes() {
        return readsJoinIndex() && !steps.isEmpty() && steps.getLast() instanceof Step.DistinctPlaces
                ? numbers.orElseThrow().size() / Byte.SIZE / 2
                : 0;
    }

    /** Whether about as many rows leave as the scan finds. */
    boolean givesEachRow() {
        return Lists.all(
                steps,
                step -> step instanceof Step.Filter || step instanceof Step.Project || step instanceof Step.Probe);
    }

    /** Equal for fragments that differ only in their constants and have about as many keys, and so cost about the same. */
    public int shape() {
        int shape = outlineHash();
        for (InMemoryTable table : allTables()) {
            shape = 31 * shape + Integer.numberOfLeadingZeros(table.keyCount()) / 2;
        }
        if (numbers.isPresent()) {
            shape = 31 * shape + Long.numberOfLeadingZeros(numbers.get().size()) / 2;
            shape += numbers.get() instanceof ByNumbers.Fetch fetch
                            && fetch.keys().isPresent()
                    ? Long.SIZE
                    : 0;
        }
        return shape;
    }

    /** Equal for fragments of one {@link Program}, on any node. */
    int outlineHash() {
        int hash = 31 * target.index().hashCode()
                + (goal == Goal.ROWS ? 0 : 1)
                + (target.pin().isPresent() ? 2 : 0);
        for (Column column : scan.columns()) {
            hash = 31 * hash + column.name().hashCode();
        }
        for (Step step : steps) {
            hash = 31 * hash + step.getClass().getName().hashCode();
        }
        return 31 * (31 * hash + scan.output().hashCode()) + keys.hashCode();
    }

    /** Steps that turn any of its pages into one page that is as good, and may be much smaller. */
    public List<Step> merge() {
        return switch (steps.isEmpty() ? null : steps.getLast()) {
            case Step.Aggregate aggregate -> List.of(aggregate.fromStates());
            case Step.DistinctPlaces places -> List.of(places.ofItsOutput());
            case Step.Sort _, Step.Limit _ -> List.of(steps.getLast());
            case Step.GroupLimit _, Step.Rank _ -> List.of(steps.get(steps.size() - 2), steps.getLast());
            case null, default -> List.of();
        };
    }

    /** The scan column by which the last step sorts first, if it sorts and that column reaches it unchanged. */
    Optional<SortKey> firstSortKey() {
        if (steps.isEmpty()
                || !(steps.getLast() instanceof Step.Sort sort)
                || sort.keys().isEmpty()) {
            return Optional.empty();
        }
        SortKey key = sort.keys().getFirst();
        int column = key.column();
        for (int i = steps.size() - 2; i >= 0 && column >= 0; i--) {
            column = inputColumn(steps.get(i), column);
        }
        return column < 0
                ? Optional.empty()
                : Optional.of(new SortKey(scan.output().get(column), key.descending(), key.nullsFirst()));
    }

    /** The input column that an output column copies, or a negative number. */
    private int inputColumn(Step step, int column) {
        return switch (step) {
            case Step.Filter _, Step.KeyAtPlace _ -> column;
            case Step.Project project -> project.columns().get(column) instanceof Expr.Ref ref ? ref.index() : -1;
            case Step.Probe probe
            when probe.tableIsLeft() -> column - table(probe.table()).width();
            case Step.Probe probe -> column < probe.types().size() ? column : -1;
            default -> -1;
        };
    }
}
