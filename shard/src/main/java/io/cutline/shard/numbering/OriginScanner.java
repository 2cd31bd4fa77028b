package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.CutReaders;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.PartScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Filters columns in the slots' order where it can, and otherwise the shard's parts. */
final class OriginScanner implements NumberScanner {
    private final LocalNumberings node;
    private final Column key;
    private final PartScan scan;
    private final Optional<SlotFilter> filter;
    private final List<Column> output;

    /** The selections that need the same of each shard. */
    private record Selected(Column key, List<Column> filtered, List<Column> output) {}

    OriginScanner(LocalNumberings node, Column key, ScanSpec spec, PartScan scan) {
        ScanSpec plain = new ScanSpec(
                spec.columns(), spec.filter(), spec.terms(), spec.bloomPredicates(), spec.output(), Optional.empty());
        if (!spec.equals(plain) || spec.terms().stream().anyMatch(ScanSpec.Terms::givesPlaces)) {
            throw new IllegalArgumentException("only a plain scan can give its rows by number: " + spec);
        }
        this.node = node;
        this.key = key;
        this.scan = scan;
        output = spec.output().stream().map(spec.columns()::get).toList();
        filter = spec.terms().isEmpty() && spec.bloomPredicates().isEmpty()
                ? SlotFilter.of(spec.filter(), spec.columns(), scan)
                : Optional.empty();
    }

    @Override
    public Selection select(List<ShardReader> readers, MemoryAccount memory) {
        AtomicBoolean hasServed = CutReaders.derive(readers, new Selected(key, filtered(), output), AtomicBoolean::new);
        boolean isFirst = !hasServed.get();
        Optional<Shape> shape = filter.map(some -> Shape.of(some, output, key));
        if (isFirst) {
            node.ask(readers, key, shape);
        } else {
            node.askAgain(readers, key, shape);
        }
        List<NumberedReader> numbered = new ArrayList<>();
        List<Integer> declined = new ArrayList<>();
        OutputValues values = new OutputValues(output, memory);
        try (Selector selector = new Selector(filter, scan, values, memory)) {
            for (ShardReader reader : readers) {
                node.open((PartsReader) reader, key).ifPresentOrElse(numbered::add, () -> declined.add(reader.shard()));
            }
            if (isFirst) {
                layOutColumns(numbered);
                hasServed.set(declined.isEmpty() && !readers.isEmpty());
            }
            List<NumberSet> sets = numbered.stream().map(selector::select).toList();
            return new Selection(values.build(), sets, declined);
        } finally {
            numbered.forEach(NumberedReader::close);
        }
    }

    @Override
    public Optional<ClassSelection> selectClasses(List<ShardReader> readers, int shards, MemoryAccount memory) {
        Optional<ClassSelection> selected =
                selector().flatMap(selector -> node.classes().select(readers, shards, key, selector, memory));
        selected.ifPresent(some -> memory.add(some.sizeInBytes()));
        return selected;
    }

    @Override
    public Optional<ClassSelection> selectClasses(MergedSummary summary, MemoryAccount memory) {
        return selector().flatMap(selector -> summary.select(selector, memory));
    }

    @Override
    public Optional<ClassShape> classShape() {
        return selector().map(ClassSelector::shape);
    }

    private Optional<ClassSelector> selector() {
        return filter.flatMap(some -> ClassSelector.of(some, output, key));
    }

    private List<Column> filtered() {
        return filter.stream()
                .flatMap(SlotFilter::conditions)
                .map(SlotFilter.OnColumn::column)
                .toList();
    }

    /** The first scan of a column has to read all of it, which it does on every idle core. */
    private void layOutColumns(List<NumberedReader> readers) {
        List<Column> filtered = filtered();
        List<Runnable> missing = new ArrayList<>();
        for (NumberedReader reader : readers) {
            List<Column> used = new ArrayList<>(filtered);
            used.addAll(OutputValues.mayHaveFewValues(output, reader) ? output : List.of());
            OrderedColumns columns = reader.numbering().columns();
            if (used.stream().anyMatch(columns::wouldLayOut)) {
                missing.add(() -> used.forEach(column -> columns.get(column, reader)));
            }
        }
        if (!missing.isEmpty()) {
            CpuScheduler.forEach(missing.size(), item -> missing.get(item).run());
        }
    }

    @Override
    public Optional<Found> fetch(
            ShardReader reader, NumberingName name, int[] numbers, int spelledFrom, MemoryAccount memory) {
        return node.open((PartsReader) reader, name).map(opened -> {
            try (opened) {
                return fetch(opened, numbers, spelledFrom, memory);
            }
        });
    }

    @Override
    public Optional<NumberSet> find(ShardReader reader, Vector keys) {
        return node.open((PartsReader) reader, key).map(opened -> {
            try (opened) {
                int[] numbers = opened.numbersOf(KeysByNumber.keysOf(keys));
                return NumberSet.of(opened.extent(), numbers, new int[numbers.length]);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Found fetch(NumberedReader reader, int[] numbers, int spelledFrom, MemoryAccount memory) {
        int[] slots = reader.numbering().slotsOfNumbers(numbers, reader.seen());
        int[] withRows = new int[slots.length];
        int count = 0;
        for (int place = 0; place < slots.length; place++) {
            withRows[count] = place;
            count += slots[place] == Tail.NONE ? 0 : 1;
        }
        int[] asked = Arrays.copyOf(withRows, count);
        int[] places = filter.flatMap(some -> some.bind(reader, memory))
                .map(test -> test.passing(slots, asked))
                .orElseGet(() -> pick(asked, new SlotRows(reader, pick(slots, asked), scan, memory).passing()));
        Batch rows = new SlotRows(reader, pick(slots, places), scan, memory).read(output, spelledFrom);
        memory.add(rows.sizeInBytes());
        return new Found(reader.extent(), places, rows);
    }

    private static int[] pick(int[] values, int[] places) {
        return Arrays.stream(places).map(place -> values[place]).toArray();
    }
}
