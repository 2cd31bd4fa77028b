package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.part.Conversion;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.FilterIndexOutput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Segments that earlier builds wrote are served as they are, and converted in the background. */
class ConversionTest {
    private static final List<Column> COLUMNS = Stream.concat(
                    OddSources.MAPPING.fields().stream().map(Mapping.Field::column),
                    Stream.of(Column.ID, Column.SOURCE, Column.SEQ_NO, Column.VERSION))
            .toList();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"4, 3", "6, 0"})
    void aStoredShardGivesTheSameAnswersBeforeAndAfter(int format, int olderSegments) throws IOException {
        List<String> lookUps = SampleShard.unpack(format, folder);
        List<Object> answers;
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            assertThat(olderSegments(one.shard)).isEqualTo(olderSegments);
            assertThat(SampleShard.lookUps(one.shard)).isEqualTo(lookUps);
            answers = answers(one);

            idle(one.background);
            assertThat(answers(one)).isEqualTo(answers);
            assertThat(one.failures).isEmpty();
        }
        // Nobody asked for a commit.
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            assertThat(olderSegments(one.shard)).isZero();
            assertThat(SampleShard.lookUps(one.shard)).isEqualTo(lookUps);
            assertThat(answers(one)).isEqualTo(answers);
        }
    }

    @Test
    void writesDuringAConversionEndTheRowsThatItCopies() throws IOException {
        SampleShard.unpack(4, folder);
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.atNextDiskWrite = () -> one.put(0, SampleShard.IDS);
            idle(one.background);
            one.settle(100);

            assertThat(olderSegments(one.shard)).isZero();
            assertThat(one.rows(OneShard.spec(Expr.TRUE), one.shard.maxSeqNo()))
                    .hasSize(SampleShard.IDS)
                    .allMatch(row -> row.get(0).equals("d" + row.get(2)));
        }
    }

    /** The disk takes so many more steps, and then no more. When it is closed it loses power. */
    @Test
    void nothingIsLostWhereverTheDiskFillsAndThePowerFails() throws IOException {
        List<Long> left = new ArrayList<>();
        for (boolean failed = true; failed; ) {
            Path copy = folder.resolve("after" + left.size());
            List<String> lookUps = SampleShard.unpack(4, copy);
            failed = failsToConvert(copy, left.size());
            try (OneShard one = new OneShard(copy, OneShard.ROOMY)) {
                left.add(olderSegments(one.shard));
                assertThat(SampleShard.lookUps(one.shard)).isEqualTo(lookUps);
                idle(one.background);
                assertThat(olderSegments(one.shard)).isZero();
                assertThat(SampleShard.lookUps(one.shard)).isEqualTo(lookUps);
            }
        }
        assertThat(left.stream().distinct()).containsExactly(3L, 2L, 1L, 0L);
    }

    @Test
    void aCopyThatDiffersIsNoticed() throws IOException {
        SampleShard.unpack(4, folder.resolve("older"));
        SampleShard.unpack(6, folder.resolve("newer"));
        try (Directory older = LuceneShardStore.map(folder.resolve("older"));
                Directory newer = LuceneShardStore.map(folder.resolve("newer"));
                DirectoryReader originals = DirectoryReader.open(older);
                DirectoryReader copies = DirectoryReader.open(newer)) {
            FixedBitSet all = new FixedBitSet(segment(originals, 0).maxDoc());
            all.set(0, all.length());
            Conversion conversion = new Conversion(segment(originals, 0), all);

            assertThat(conversion.isFaithful(segment(copies, 0), () -> {})).isTrue();
            assertThat(conversion.isFaithful(segment(copies, 1), () -> {})).isFalse();
        }
    }

    private static CodecReader segment(DirectoryReader reader, int place) {
        return (CodecReader) reader.leaves().get(place).reader();
    }

    private static boolean failsToConvert(Path copy, int steps) throws IOException {
        AtomicInteger left = new AtomicInteger(steps);
        IORunnable step = () -> {
            if (left.getAndDecrement() <= 0) {
                throw new IOException("No space left on device");
            }
        };
        ManualBackground background = new ManualBackground();
        try (var store =
                TestStores.create(OneShard.ROOMY, background::nanoTime, background, path -> filling(path, step))) {
            OneShard.open(store, copy);
            idle(background);
        }
        return left.get() < 0;
    }

    /** Every so many bytes of a file are a step too. */
    private static Directory filling(Path path, IORunnable step) throws IOException {
        return new FilterDirectory(new FaultyDisk(path, step)) {
            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                return new FilterIndexOutput(name, name, super.createOutput(name, context)) {
                    @Override
                    public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
                        if (getFilePointer() >> 15 != (getFilePointer() + length) >> 15) {
                            step.run();
                        }
                        super.writeBytes(bytes, offset, length);
                    }
                };
            }
        };
    }

    private static void idle(ManualBackground background) {
        background.pass(120);
        background.runAll();
    }

    private static long olderSegments(Shard shard) {
        try (PartsReader reader = (PartsReader) Scans.open(shard, shard.maxSeqNo())) {
            return reader.parts().stream()
                    .filter(part -> part instanceof Segment segment && segment.isOlder())
                    .count();
        }
    }

    private static List<Object> answers(OneShard one) throws IOException {
        List<Object> answers = new ArrayList<>(one.shard.tombstones(0, Integer.MAX_VALUE));
        assertThat(answers).hasSize(99);
        List<Integer> all = IntStream.range(0, COLUMNS.size()).boxed().toList();
        for (Expr filter : List.of(Expr.TRUE, test(Op.MATCH, 2, "w1"), test(Op.EQ, COLUMNS.indexOf(Column.ID), "d0"))) {
            List<List<Object>> rows = one.rows(new ScanSpec(COLUMNS, filter, List.of(), all), one.shard.maxSeqNo());
            assertThat(rows).isNotEmpty();
            answers.add(rows);
        }
        return answers;
    }

    private static Expr test(Op op, int column, String text) {
        return Exprs.call(op, Type.BOOLEAN, new Expr.Ref(column, Type.TEXT), new Expr.Literal(Type.TEXT, text));
    }
}
