package io.cutline.shard.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.column.Coding;
import io.cutline.simulation.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.Test;

/** Columns of every kind that the codec treats differently are read back, as they were flushed and once they are merged. */
class SegmentCodecTest {
    private static final List<Integer> SIZES = List.of(1, 2, 511, 512, 513, 3000, 3000, 9000);

    @Test
    void everyValueAndIdComesBack() {
        Seeds.run(30, 100, seed -> {
            try {
                writeAndCompare(new SplittableRandom(seed), seed % 30 == 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Test
    void tablesAreChargedAndOnlySoManyAreKept() throws IOException {
        ChildPool pool = MemoryPool.alone(MemoryUse.SEGMENTS, 16 * 20_000);
        CodeTables tables = new CodeTables(pool);
        Map<String, List<Object>> all = new TreeMap<>();
        try (IndexWriter writer = open()) {
            for (int segment = 0; segment < 9; segment++) {
                add(writer, Map.of(SegmentCodec.IDS, entry -> new BytesRef(entry + "-th id")), 800, all);
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                List<Runnable> releases = reader.leaves().stream()
                        .map(leaf -> columnsOf(leaf.reader()).chargeTo(tables))
                        .toList();
                long filters = pool.usedBytes();
                compare(reader, all, new SplittableRandom(1));

                assertThat(filters).isBetween(9 * 800L, 9 * 900L);
                assertThat(pool.usedBytes() - filters).isBetween(10_000L, 20_000L);
                releases.forEach(Runnable::run);
                assertThat(pool.usedBytes()).isZero();
            }
        }
    }

    @Test
    void theMostUnevenSampleStillHasACode() {
        int[] weights = Stream.iterate(new int[] {1, 1}, pair -> new int[] {pair[1], pair[0] + pair[1]})
                .limit(32)
                .mapToInt(pair -> pair[0])
                .toArray();

        assertThat(IntStream.of(weights).sum()).isGreaterThan(5 * TextSample.MOST_BYTES);
        assertThat(Huffman.of(weights).widths()).contains(1, 31);
    }

    private static IndexWriter open() throws IOException {
        return new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig()
                        .setCodec(new SegmentCodec())
                        .setMergePolicy(new LogDocMergePolicy())
                        .setMergeScheduler(new SerialMergeScheduler()));
    }

    private static void writeAndCompare(RandomGenerator random, boolean large) throws IOException {
        Map<String, List<Object>> all = new TreeMap<>();
        try (IndexWriter writer = open()) {
            Map<String, IntFunction<Object>> columns = columns(random);
            for (int segment = random.nextInt(3); segment >= 0; segment--) {
                add(writer, columns, large && segment == 0 ? 70_000 : SIZES.get(random.nextInt(SIZES.size())), all);
                columns = random.nextBoolean() ? columns : columns(random);
            }
            for (int pass = 0; pass < 2; pass++) {
                try (DirectoryReader reader = DirectoryReader.open(writer)) {
                    compare(reader, all, random);
                }
                writer.forceMerge(1);
            }
        }
    }

    private static void add(
            IndexWriter writer, Map<String, IntFunction<Object>> columns, int entries, Map<String, List<Object>> all)
            throws IOException {
        for (int entry = 0; entry < entries; entry++) {
            List<IndexableField> fields = new ArrayList<>();
            for (String name : columns.keySet()) {
                Object value = columns.get(name).apply(entry);
                all.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
                if (value instanceof Long number) {
                    fields.add(new NumericDocValuesField(name, number));
                } else if (value instanceof BytesRef bytes) {
                    fields.add(
                            name.equals("keyword")
                                    ? new SortedDocValuesField(name, bytes)
                                    : new BinaryDocValuesField(name, bytes));
                }
            }
            writer.addDocument(fields);
        }
        writer.flush();
    }

    private static void compare(DirectoryReader reader, Map<String, List<Object>> all, RandomGenerator random)
            throws IOException {
        for (LeafReaderContext leaf : reader.leaves()) {
            int entries = leaf.reader().maxDoc();
            for (String name : all.keySet()) {
                for (int longestStep : List.of(1, 700)) {
                    IOFunction<Integer, Object> values = valuesOf(leaf.reader(), name);
                    for (int entry = 0; entry < entries; entry += 1 + random.nextInt(longestStep)) {
                        assertEquals(all.get(name).get(leaf.docBase + entry), values.apply(entry), name);
                    }
                }
            }
            findEach(leaf.reader(), all.get(SegmentCodec.IDS).subList(leaf.docBase, leaf.docBase + entries));
        }
    }

    private static void findEach(LeafReader segment, List<Object> ids) throws IOException {
        Map<BytesRef, List<Integer>> entries = new HashMap<>();
        for (int entry = 0; entry < ids.size(); entry++) {
            entries.computeIfAbsent((BytesRef) ids.get(entry), _ -> new ArrayList<>())
                    .add(entry);
            entries.computeIfAbsent(new BytesRef("0" + entry), _ -> new ArrayList<>());
        }
        IdFinder finder = columnsOf(segment).idFinder();
        for (BytesRef id : entries.keySet()) {
            List<Integer> found = new ArrayList<>();
            for (int entry = finder.last(id); entry != IdFinder.NONE; entry = finder.previous()) {
                found.add(entry);
            }
            assertEquals(entries.get(id), found.reversed());
        }
    }

    private static ColumnsReader columnsOf(LeafReader segment) {
        return (ColumnsReader) ((CodecReader) segment).getDocValuesReader();
    }

    private static IOFunction<Integer, Object> valuesOf(LeafReader segment, String name) throws IOException {
        if (name.startsWith("number")) {
            NumericDocValues numbers = DocValues.getNumeric(segment, name);
            return entry -> numbers.advanceExact(entry) ? numbers.longValue() : null;
        }
        if (name.equals("keyword")) {
            SortedDocValues keywords = DocValues.getSorted(segment, name);
            return entry -> keywords.advanceExact(entry) ? keywords.lookupOrd(keywords.ordValue()) : null;
        }
        BinaryDocValues texts = DocValues.getBinary(segment, name);
        return entry -> texts.advanceExact(entry) ? texts.binaryValue() : null;
    }

    private static Map<String, IntFunction<Object>> columns(RandomGenerator random) {
        Map<String, IntFunction<Object>> columns = new TreeMap<>();
        for (int i = 0; i < 4; i++) {
            columns.put("number" + i, sometimes(numbers(random), random));
        }
        for (String name : List.of("keyword", "text", SegmentCodec.SHAPES)) {
            columns.put(name, sometimes(texts(random, name.equals("keyword") ? 28_000 : 200_000), random));
        }
        IntFunction<String> ids = ids(random);
        columns.put(SegmentCodec.IDS, entry -> new BytesRef(ids.apply(entry)));
        return columns;
    }

    private static IntFunction<Object> sometimes(IntFunction<Object> values, RandomGenerator random) {
        int edge = random.nextInt(1, 1000);
        IntPredicate has = switch (random.nextInt(7)) {
            case 0 -> entry -> entry < edge;
            case 1 -> entry -> entry >= edge;
            case 2 -> _ -> random.nextInt(edge) == 0;
            case 3 -> _ -> random.nextInt(edge) > 0;
            default -> _ -> true;
        };
        return entry -> has.test(entry) ? values.apply(entry) : null;
    }

    private static IntFunction<Object> numbers(RandomGenerator random) {
        long base = random.nextLong() >> random.nextInt(64);
        long step = random.nextLong() >> random.nextInt(64);
        int shift = random.nextInt(64);
        double scale = Math.pow(10, random.nextInt(12));
        List<Long> edges = List.of(
                Long.MIN_VALUE, Long.MAX_VALUE, 0L, -1L, Coding.of(Double.NaN), Coding.of(0x1p63), Coding.of(-0x1p63));
        int someEdges = random.nextInt(edges.size());
        return switch (random.nextInt(6)) {
            case 0 -> _ -> base + step * (random.nextLong() >>> shift);
            case 1 -> entry -> base + step * entry + (random.nextLong() >> shift);
            case 2 -> entry -> base + step * (entry / 512);
            case 3 -> _ -> Coding.of((double) (random.nextLong() >> shift) / scale);
            case 4 -> _ -> edges.get((someEdges + random.nextInt(2)) % edges.size());
            default -> _ -> random.nextLong() >> shift;
        };
    }

    /** Strings of a few thousand pieces at most: words, spaces, marks, long runs and bytes that are no UTF-8. */
    private static IntFunction<Object> texts(RandomGenerator random, int widest) {
        List<BytesRef> pieces = Stream.generate(() -> piece(random))
                .limit(1 + random.nextInt(1 << random.nextInt(13)))
                .toList();
        int usual = 1 << random.nextInt(8);
        return _ -> {
            BytesRefBuilder text = new BytesRefBuilder();
            int length = random.nextInt(random.nextInt(4000) == 0 ? widest : usual);
            while (text.length() < length) {
                text.append(pieces.get(random.nextInt(1 + random.nextInt(pieces.size()))));
                text.append(new BytesRef(random.nextBoolean() ? " " : ""));
            }
            return text.toBytesRef();
        };
    }

    private static BytesRef piece(RandomGenerator random) {
        byte[] bytes = new byte[1 + random.nextInt(4)];
        random.nextBytes(bytes);
        return switch (random.nextInt(8)) {
            case 0 -> new BytesRef(bytes);
            case 1 -> new BytesRef(new byte[] {(byte) random.nextInt(4)});
            case 2 -> new BytesRef(List.of(" ", ", ", "é", "語", "😀").get(random.nextInt(5)));
            case 3 ->
                new BytesRef("x".repeat(random.nextInt(200) == 0 ? random.nextInt(2040, 2056) : random.nextInt(1, 20)));
            default -> new BytesRef(Long.toString(random.nextLong() >>> random.nextInt(1, 64), 36));
        };
    }

    private static IntFunction<String> ids(RandomGenerator random) {
        String prefix = List.of("", "PO-", "0", "1".repeat(17), "é9-").get(random.nextInt(5));
        long most = 1L << random.nextInt(1, 63);
        return switch (random.nextInt(6)) {
            case 0 -> _ -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> _ -> prefix + "%04d".formatted(random.nextLong(most));
            case 2 -> entry -> prefix + (random.nextInt(500) == 0 ? "0" : "") + entry;
            case 3 -> entry -> prefix + entry + (random.nextInt(500) == 0 ? "a" : "");
            default -> _ -> prefix + random.nextLong(most);
        };
    }
}
