package io.cutline.exec.task;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.knob.Chance;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.OutdatedClassesException;
import io.cutline.shard.join.Readiness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The worker's part in a join by numbers. A join index gives rows in no order, so they are read for a range of places at a time, and a
 * range counts only if all its result fits. One key whose rows do not fit is read in order from the shards' parts.
 */
final class IndexJoinTask extends NumbersTask {

    /** Fewer keys are soon sent as they are. */
    private static final Knob MANY_KEYS = new Knob("index_join_task.many_keys", 20_000, 4);

    /** To look even one key up in more, a node must first read their whole column, for seconds. */
    private static final Knob MANY_DOCUMENTS = new Knob("index_join_task.many_documents", 10_000_000, 16);

    private final List<IndexJoin> joins;
    private final IndexJoin driver;
    private final List<Batch> rows = new ArrayList<>();
    private long bytes;
    private long visited;
    /** False once the steps have reached the query's LIMIT. */
    private boolean wanted = true;

    /** Whether the result for some classes did not fit in a page, or the pairs were too many. No other replica would do better. */
    private boolean tooLarge;

    IndexJoinTask(
            ScanRequest request, OpenFragment fragment, CpuScheduler cpu, long pageBytes, BooleanSupplier abandoned) {
        super(request, fragment, cpu, pageBytes, abandoned);
        joins = ((ByNumbers.Join) fragment.fragment().numbers().orElseThrow()).joins();
        driver = joins.getFirst();
    }

    @Override
    Outcome read(List<Readers.Position> shards) {

        int places = driver.size();
        List<Readers.Position> rest = shards;
        while (!rest.isEmpty()) {
            // Shards that are ahead of the others wait for them.
            ShardBatch first = new ShardBatch(rest).furthestBehind();
            List<Readers.Position> ahead = first.shards().size() == rest.size()
                    ? List.of()
                    : Lists.filter(rest, shard -> shard.cursor().batch() > first.batch());
            int end = ahead.isEmpty()
                    ? places
                    : new ShardBatch(ahead).furthestBehind().batch();
            Optional<List<Readers.Position>> moved = Chance.DECLINE.isForced()
                    ? Optional.empty()
                    : first.isMidway() ? readKey(first) : readRange(first, end);
            if (moved.isEmpty()
                    && !tooLarge
                    && !goElsewhere(rest)
                    && mayWait()
                    && fragment.readiness()
                            .isWorthAwaiting(fragment.fragment().target().index())) {
                CpuScheduler.await(Readiness.nextLook());
                break;
            }
            if (moved.isEmpty()) {
                return new Outcome(rows, List.of(), bytes, List.of(), rest, visited);
            }
            rest = Lists.filter(
                    Lists.concat(moved.get(), ahead),
                    shard -> wanted && shard.cursor().batch() < places);
            rest.sort(Comparator.comparingInt(shard -> shard.cursor().shard()));
            if (isTimeToReply(bytes)) {
                break;
            }
        }
        return new Outcome(rows, List.of(), bytes, rest, List.of(), visited);
    }

    /** Reads some places, and gives the shards as they then stand. Empty if it declines. */
    private Optional<List<Readers.Position>> readRange(ShardBatch slice, int end) {
        int from = slice.batch();
        boolean streams = fragment.fragment().givesEachRow();
        // A bound on a key holds only if all its places are read together.
        boolean boundsSums = Lists.any(fragment.fragment().steps(), Step.LargestGroups.class::isInstance);
        while (true) {
            int to = boundsSums ? end : fragment.ranges().next(from, end, streams);
            Memory held = memory.part();
            MorselRun run;
            try (Memory reading = memory.part()) {
                Optional<Morsels> opened = fragment.joinScanner(joins).open(slice.readers(), from, to, reading);
                if (opened.isEmpty()) {
                    return Optional.empty();
                }
                try (Morsels morsels = opened.get()) {
                    run = new MorselRun(fragment, morsels, newContext(held), reading, pageBytes);
                    run.scan();
                } catch (OutdatedClassesException _) {
                    held.close();
                    return Optional.empty();
                }
            }
            visited += run.visited();
            if (run.hasTooManyPairs()) {
                held.close();
                tooLarge = true;
                return Optional.empty();
            }
            if (!run.overflowed()) {
                long size = add(run.finish());
                held.close();
                memory.add(size);
                wanted = run.wanted();
                fragment.ranges().fitted(from, to, size, pageBytes);
                return Optional.of(
                        to == driver.size()
                                ? List.of()
                                : Lists.map(
                                        slice.shards(),
                                        shard -> shard.at(shard.cursor().atBatch(to))));
            }
            held.close();
            tooLarge = driver.classes().isPresent();
            if (tooLarge) {
                return Optional.empty();
            }
            if (to - from == 1) {
                return readKey(slice);
            }
            fragment.ranges().overflowed(to);
        }
    }

    /** Reads the rows of one place in order, as far as the page has room. The shards' parts cannot look up further joins. */
    private Optional<List<Readers.Position>> readKey(ShardBatch slice) {
        Optional<Vector> key = joins.size() == 1 ? spell(slice) : Optional.empty();
        if (key.isEmpty()) {
            return Optional.empty();
        }
        Scanner scanner = fragment.scannerOf(driver.column(), key.get());
        Context context = newContext(memory.part());
        List<Readers.Position> moved = new ArrayList<>();
        try (Memory reading = memory.part()) {
            Feed feed =
                    new Feed(fragment, context, reading, pageBytes, out -> context.open(stepsFor(slice.batch()), out));
            for (Readers.Position shard : slice.shards()) {
                visited += feed.readInOrder(scanner, shard);
                ShardCursor cursor = shard.cursor();
                moved.add(shard.at(feed.isFull() ? cursor.after(feed.throughSeqNo) : cursor.nextBatch()));
            }
            add(feed.finish());
            wanted = feed.wanted;
        }
        return Optional.of(moved);
    }

    private Optional<Vector> spell(ShardBatch slice) {
        int place = slice.batch();
        try (Memory reading = memory.part()) {
            return fragment.joinScanner(joins)
                    .open(slice.readers(), place, place + 1, reading)
                    .map(morsels -> {
                        try (morsels) {
                            return morsels.spell(new int[] {place});
                        }
                    });
        }
    }

    /** The fragment's steps, for rows that have a place's key where its tag belongs. */
    private List<Step> stepsFor(int place) {
        ScanSpec scan = fragment.fragment().scan();
        List<Expr> columns = new ArrayList<>();
        for (int column : scan.output()) {
            columns.add(
                    column == driver.column()
                            ? new Expr.Literal(Type.INTEGER, (long) tagAt(place))
                            : new Expr.Ref(
                                    columns.size(), scan.columns().get(column).type()));
        }
        return Lists.concat(
                List.of(new Step.Project(columns)), fragment.fragment().steps());
    }

    private int tagAt(int place) {
        int set = 0;
        int rank = place;
        for (; rank >= driver.sets().get(set).size(); set++) {
            rank -= driver.sets().get(set).size();
        }
        return driver.givesPlaces()
                ? place
                : driver.codeBases()[set] + driver.sets().get(set).codes()[rank];
    }

    private long add(List<Batch> more) {
        long size = more.stream()
                .mapToLong(batch -> batch.sizeInBytes() + batch.rows())
                .sum();
        rows.addAll(more);
        bytes += size;
        return size;
    }

    @Override
    boolean isWorthAnotherReplica(List<Readers.Position> declined) {
        return !tooLarge
                && (joins.stream().anyMatch(join -> join.members() > MANY_KEYS.value())
                        || declined.stream()
                                        .mapToLong(Readers.Position::documents)
                                        .sum()
                                > MANY_DOCUMENTS.value());
    }
}
