package io.cutline.exec.task;

import io.cutline.core.data.Batch;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Step;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Shards that one thread scans together, for one key batch, into one set of operators. */
record ShardBatch(List<Readers.Position> shards) {
    private static final Knob MOST_DOCUMENTS = new Knob("shard_batch.most_documents", 2_500_000, 32);

    /**
     * @param rest what remains of these shards, as a slice of its own
     * @param overflowed whether a page was too small for the result
     */
    record Outcome(List<Batch> rows, List<Readers.Position> rest, long docsVisited, boolean overflowed) {}

    /**
     * Few slices, since shards that are scanned together share their aggregation and their sort. A large group is cut in
     * halves, and so on.
     */
    static List<ShardBatch> of(List<Readers.Position> positions, int leastSlices) {
        return of(positions, leastSlices, MOST_DOCUMENTS.value());
    }

    /** @param mostOfOneGroup the documents beyond which a group is cut */
    static List<ShardBatch> of(List<Readers.Position> positions, int leastSlices, long mostOfOneGroup) {
        int mostShards = Math.ceilDiv(positions.size(), leastSlices);
        List<ShardBatch> slices = new ArrayList<>();
        int from = 0;
        for (int to = 1; to <= positions.size(); to++) {
            if (to == positions.size() || !belongTogether(positions.get(from), positions.get(to))) {
                new ShardBatch(positions.subList(from, to)).addTo(slices, mostShards, mostOfOneGroup);
                from = to;
            }
        }
        return slices;
    }

    /** All these shards once for each key batch, from their own up to {@code batchCount}. */
    List<ShardBatch> byKeyBatch(int batchCount) {
        List<ShardBatch> slices = new ArrayList<>(List.of(this));
        while (slices.getLast().batch() + 1 < batchCount) {
            slices.add(new ShardBatch(slices.getLast().shards().stream()
                    .map(shard -> shard.at(shard.cursor().nextBatch()))
                    .toList()));
        }
        return slices;
    }

    /** Those of these shards that are at the lowest key batch. */
    ShardBatch furthestBehind() {
        if (Readers.areKnownAtStart(shards)) {
            return this;
        }
        int lowest = Integer.MAX_VALUE;
        int highest = 0;
        for (Readers.Position shard : shards) {
            lowest = Math.min(lowest, shard.cursor().batch());
            highest = Math.max(highest, shard.cursor().batch());
        }
        int batch = lowest;
        return lowest >= highest
                ? this
                : new ShardBatch(Lists.filter(shards, shard -> shard.cursor().batch() == batch));
    }

    /** Whether a cursor lies inside a shard, where only a scan in order can start. */
    boolean isMidway() {
        return !Readers.areKnownAtStart(shards)
                && shards.stream().anyMatch(shard -> shard.cursor().afterSeqNo() >= 0);
    }

    /** Among which of these shards an unordered scan would share its work. */
    Scanner.Sharing sharing(OpenFragment fragment) {
        return !shards.isEmpty() && fragment.fragment().goal() != Fragment.Goal.SAMPLE
                ? fragment.scanner(batch()).sharing(readers(), fragment.firstSortKey())
                : Scanner.Sharing.NONE;
    }

    private static boolean belongTogether(Readers.Position one, Readers.Position other) {
        return one.reader().group() == other.reader().group()
                && one.cursor().batch() == other.cursor().batch();
    }

    private void addTo(List<ShardBatch> slices, int mostShards, long mostOfOneGroup) {
        if (shards.size() > 1 && !fits(mostShards, mostOfOneGroup)) {
            new ShardBatch(shards.subList(0, shards.size() / 2)).addTo(slices, mostShards, mostOfOneGroup);
            new ShardBatch(shards.subList(shards.size() / 2, shards.size())).addTo(slices, mostShards, mostOfOneGroup);
            return;
        }
        if (!slices.isEmpty() && slices.getLast().batch() == batch()) {
            ShardBatch both = new ShardBatch(new ArrayList<>(slices.getLast().shards()));
            both.shards().addAll(shards);
            if (both.fits(mostShards, MOST_DOCUMENTS.value())) {
                slices.set(slices.size() - 1, both);
                return;
            }
        }
        slices.add(this);
    }

    private boolean fits(int mostShards, long mostDocuments) {
        return shards.size() <= mostShards && documents() <= mostDocuments;
    }

    private long documents() {
        return Readers.documentsOf(shards);
    }

    int batch() {
        return shards.getFirst().cursor().batch();
    }

    List<ShardReader> readers() {
        return Readers.of(shards);
    }

    Sample sample(Scanner scanner) {
        return Sample.take(scanner, readers(), Math.round((double) documents() * scanner.rowsPerDocument(readers())));
    }

    /**
     * Leaves the context's memory charged for the rows.
     *
     * @param projected whether a scan in no order is likely to read a projection
     */
    Outcome run(OpenFragment fragment, Context context, boolean ordered, boolean projected, long pageBytes) {
        boolean toEnd = fragment.dividesFilter() && (ordered || !projected);
        boolean isLast = toEnd || batch() + 1 >= fragment.batchCount();
        Scanner scanner = toEnd ? fragment.scannerFrom(batch()) : fragment.scanner(batch());
        if (fragment.fragment().goal() == Fragment.Goal.SAMPLE) {
            return new Outcome(List.of(sample(scanner).toRow()), List.of(), 0, false);
        }

        try (Memory reading = fragment.memory().part()) {
            Feed feed = new Feed(fragment, context, reading, pageBytes, out -> fragment.open(batch(), context, out));
            return ordered ? inOrder(scanner, feed, isLast) : inAnyOrder(scanner, feed, isLast);
        }
    }

    /** All or nothing, since no cursor can say which rows an unordered scan has passed. */
    private Outcome inAnyOrder(Scanner scanner, Feed feed, boolean isLast) {
        List<Step> steps = feed.fragment.fragment().steps();
        Optional<ScanAggregate> totals = feed.fragment.endsInAggregate()
                ? ScanAggregate.of(steps.subList(0, steps.size() - 1), (Step.Aggregate) steps.getLast())
                : Optional.empty();
        long visited = totals.isPresent()
                ? scanner.totalAll(
                        readers(), totals.get().request(), found -> feed.addStates(totals.get(), found), feed)
                : scanner.scanAll(readers(), feed.fragment.firstSortKey(), feed);
        if (feed.isFull()) {
            return new Outcome(List.of(), shards, visited, true);
        }
        List<Readers.Position> rest = new ArrayList<>();
        // Steps that want no more have reached the query's LIMIT, so later batches are not needed either.
        if (feed.wanted && !isLast) {
            shards.forEach(shard -> rest.add(shard.at(shard.cursor().nextBatch())));
        }
        return new Outcome(feed.finish(), rest, visited, false);
    }

    private Outcome inOrder(Scanner scanner, Feed feed, boolean isLast) {
        List<Readers.Position> rest = new ArrayList<>();
        long visited = 0;
        for (Readers.Position shard : shards) {
            visited += feed.readInOrder(scanner, shard);
            if (feed.isFull()) {
                rest.add(shard.at(shard.cursor().after(feed.throughSeqNo)));
            } else if (feed.wanted && !isLast) {
                rest.add(shard.at(shard.cursor().nextBatch()));
            }
        }
        boolean full = feed.isFull();
        return new Outcome(feed.finish(), rest, visited, full);
    }
}
