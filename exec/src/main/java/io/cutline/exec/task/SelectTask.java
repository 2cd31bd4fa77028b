package io.cutline.exec.task;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.ClassSummary;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The origin's part in a join by numbers: which numbers pass a filter, and their values. */
final class SelectTask extends NumbersTask {
    /** The keys of fewer are soon sent as they are. */
    private static final Knob MANY_DOCUMENTS = new Knob("select_task.many_documents", 500_000, 16);
    /** To fetch fewer numbers is not worth a second thread. */
    private static final Knob MANY_FETCHED = new Knob("select_task.many_fetched", 2048, 4);

    private static final Knob SLICE_DOCUMENTS = new Knob("select_task.slice_documents", 500_000, 16);

    private final ByNumbers asked;
    private final List<Selection> selections = new ArrayList<>();
    private final List<Readers.Position> rest = new ArrayList<>();
    private final List<Readers.Position> declined = new ArrayList<>();
    private long bytes;
    private long visited;
    private boolean begun;

    SelectTask(
            ScanRequest request, OpenFragment fragment, CpuScheduler cpu, long pageBytes, BooleanSupplier abandoned) {
        super(request, fragment, cpu, pageBytes, abandoned);
        asked = fragment.fragment().numbers().orElseThrow();
    }

    @Override
    Outcome read(List<Readers.Position> shards) {
        if (!shards.isEmpty() && goElsewhere(shards) && isWarming(shards)) {
            return new Outcome(List.of(), List.of(), 0, List.of(), shards, 0);
        }
        MemoryAccount account = newContext(memory).account(memory);
        if (asked instanceof ByNumbers.Fetch fetch) {
            NumberScanner scanner = fragment.numberScanner(fetch.key());
            Map<Integer, NumberSet> byShard = Maps.uniqueIndex(
                    request.fetched(), set -> set.extent().name().shard());
            readEach(
                    Lists.map(shards, shard -> new ShardBatch(List.of(shard))),
                    fetch.size() > MANY_FETCHED.value() || fetch.keys().isPresent(),
                    one -> fetch.keys()
                            .map(keys -> scanner.find(one.getFirst(), keys))
                            .orElseGet(
                                    () -> Optional.of(byShard.get(one.getFirst().shard())))
                            .map(set -> fetch(scanner, one.getFirst(), set, fetch, account))
                            .orElseGet(() -> declinedBy(one.getFirst())));
        } else {
            var select = (ByNumbers.Select) asked;
            NumberScanner scanner = fragment.numberScanner(select.key());
            Optional<Selection> classes =
                    shards.isEmpty() ? Optional.empty() : byClasses(select, scanner, shards, account);
            if (classes.isPresent()) {
                long size = ScanReply.Rows.bytesOf(classes.get());
                return new Outcome(List.of(), List.of(classes.get()), size, List.of(), List.of(), 0);
            }
            Map<Boolean, List<Readers.Position>> wanted = select.only()
                    .map(only -> shards.stream()
                            .collect(Collectors.partitioningBy(
                                    shard -> only.has(shard.cursor().shard()))))
                    .orElseGet(() -> Map.of(true, shards, false, List.of()));
            readEach(slices(wanted.get(true)), true, readers -> scanner.select(readers, account));
            readEach(
                    ShardBatch.of(wanted.get(false), 1, Long.MAX_VALUE),
                    false,
                    readers -> selectNone(readers, select.key()));
            awaitFirstNumbers(select.key());
        }
        return new Outcome(List.of(), selections, bytes, rest, declined, visited);
    }

    private boolean isWarming(List<Readers.Position> shards) {
        List<Column> columns = fragment.fragment().scan().columns();
        return fragment.isWarming()
                || Lists.any(shards, shard -> fragment.numberings().isWarming(shard.reader(), columns));
    }

    /** Empty unless classes or their summary are wanted, and all these shards can give them. */
    private Optional<Selection> byClasses(
            ByNumbers.Select select, NumberScanner scanner, List<Readers.Position> shards, MemoryAccount account) {
        int indexShards = fragment.fragment().target().shards();
        if (!select.summarized().isEmpty()) {
            Optional<ClassSummary> summary = fragment.numberings()
                    .summarize(new ShardBatch(shards).readers(), indexShards, select.key(), select.summarized());
            summary.ifPresent(some -> account.add(some.sizeInBytes()));
            return summary.map(Selection::new);
        }
        return select.takesClasses()
                ? scanner.selectClasses(new ShardBatch(shards).readers(), indexShards, account)
                        .map(Selection::new)
                : Optional.empty();
    }

    /** Has the shards that are being numbered asked again in a moment. A join by keys would take their cores, and their heap. */
    private void awaitFirstNumbers(Column key) {
        int shards = fragment.fragment().target().shards();
        List<Readers.Position> coming =
                Lists.filter(declined, shard -> fragment.numberings().isWorthAwaiting(shard.reader(), key, shards));
        if (!coming.isEmpty() && !goElsewhere(coming) && mayWait()) {
            declined.removeAll(coming);
            rest.addAll(coming);
            CpuScheduler.await(Readiness.nextLook());
        }
    }

    /** The shards of a slice share the rows of their values, so there are no more slices than can run at once. */
    private List<ShardBatch> slices(List<Readers.Position> shards) {
        int count = Math.clamp(Readers.documentsOf(shards) / SLICE_DOCUMENTS.value(), 1, cpu.cores());
        return count == 1 && !shards.isEmpty()
                ? List.of(new ShardBatch(shards))
                : shards.stream()
                        .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(shards.size(), count))))
                        .map(ShardBatch::new)
                        .toList();
    }

    private Selection selectNone(List<ShardReader> readers, Column key) {
        List<NumberSet> sets = new ArrayList<>();
        List<Integer> lacking = new ArrayList<>();
        for (ShardReader reader : readers) {
            fragment.numberings()
                    .extent(reader, key)
                    .ifPresentOrElse(
                            extent -> sets.add(NumberSet.of(extent, new int[0], new int[0])),
                            () -> lacking.add(reader.shard()));
        }
        return new Selection(new Batch(0, List.of()), sets, lacking);
    }

    private void readEach(List<ShardBatch> slices, boolean onIdleCores, Function<List<ShardReader>, Selection> select) {
        IntConsumer read = at -> {
            ShardBatch slice = slices.get(at);
            if (begin(slice)) {
                add(slice, select.apply(slice.readers()));
            }
        };
        if (onIdleCores) {
            CpuScheduler.forEach(slices.size(), read);
        } else {
            for (int at = 0; at < slices.size(); at++) {
                read.accept(at);
            }
        }
    }

    private synchronized boolean begin(ShardBatch slice) {
        if (begun && isTimeToReply(bytes)) {
            rest.addAll(slice.shards());
            return false;
        }
        begun = true;
        return true;
    }

    private synchronized void add(ShardBatch slice, Selection selection) {
        if (!selection.declined().isEmpty()) {
            slice.shards().stream()
                    .filter(shard ->
                            selection.declined().contains(shard.cursor().shard()))
                    .forEach(declined::add);
        }
        selections.add(selection);
        bytes += ScanReply.Rows.bytesOf(selection);
        visited += selection.size();
    }

    private Selection fetch(
            NumberScanner scanner, ShardReader reader, NumberSet set, ByNumbers.Fetch fetch, MemoryAccount account) {
        boolean withNewer = fetch.withNewer();
        Extent known = set.extent();
        Optional<Extent> seen = fragment.numberings().extent(reader, known);
        int end = seen.filter(_ -> withNewer).orElse(known).count();
        int[] numbers =
                Ints.concat(set.numbers(), IntStream.range(known.count(), end).toArray());
        int spelledFrom = fetch.knowsKeys() ? known.count() : 0;
        Optional<NumberScanner.Found> found =
                seen.flatMap(_ -> scanner.fetch(reader, known.name(), numbers, spelledFrom, account));
        if (found.isEmpty()) {
            return declinedBy(reader);
        }
        int[] passed = found.get().places().clone();
        for (int i = 0; i < passed.length; i++) {
            passed[i] = numbers[passed[i]];
        }
        NumberSet members = NumberSet.of(
                withNewer ? found.get().extent() : known,
                passed,
                IntStream.range(0, passed.length).toArray());
        return new Selection(found.get().rows(), List.of(members), List.of());
    }

    private static Selection declinedBy(ShardReader reader) {
        return new Selection(new Batch(0, List.of()), List.of(), List.of(reader.shard()));
    }

    @Override
    boolean isWorthAnotherReplica(List<Readers.Position> shards) {
        return shards.getFirst().documents() * fragment.fragment().target().shards() > MANY_DOCUMENTS.value();
    }
}
