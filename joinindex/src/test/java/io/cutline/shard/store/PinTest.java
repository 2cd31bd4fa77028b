package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardPins;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.Write.Pinning.Step;
import io.cutline.shard.column.ColumnCache;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.index.CorruptIndexException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a pin costs, and what it leaves alone. */
class PinTest {
    private static final UUID FIRST = new UUID(0, 1);
    private static final UUID SECOND = new UUID(0, 2);
    private static final ScanSpec ALL = OneShard.spec(Expr.TRUE);

    @TempDir
    Path folder;

    private static long pin(OneShard one, UUID pin) throws IOException {
        one.apply(List.of(new Write.Pinning(pin, Step.HOLD), new Write.Pinning(pin, Step.FIX)));
        return one.shard.maxSeqNo();
    }

    private static ShardReader open(OneShard one, UUID pin, long seqNo) {
        return ((Shard.Opened.Ready) one.shard.pins().openReader(pin, seqNo)).reader();
    }

    private static List<List<Object>> rows(OneShard one, ScanSpec spec, UUID pin, long seqNo) {
        try (ShardReader reader = open(one, pin, seqNo)) {
            return Scans.pageByPage(one.store.pinnedScanner(OneShard.INDEX, spec), reader);
        }
    }

    private static List<Long> versionsKept(OneShard one) {
        return one.shard.pins().report().pins().stream()
                .map(kept -> kept.cost().versions())
                .toList();
    }

    @Test
    void onlyTheVersionsThatPinsSeeAreKeptAndEachOnce() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 600);
            long first = pin(one, FIRST);
            List<List<Object>> atFirst = one.rows(ALL, first);
            one.putScattered(400, 1000);
            pin(one, SECOND);
            for (int round = 0; round < 5; round++) {
                one.putScattered(0, 1000);
                one.settle(100);
            }
            assertThat(one.shard.openReader(first)).isEqualTo(new Shard.Opened.Expired(one.shard.maxSeqNo()));
            assertThat(versionsKept(one)).containsExactly(600L, 1000L);
            assertThat(one.shard.pins().report().total().versions()).isEqualTo(1200);

            one.apply(List.of(new Write.Pinning(SECOND, Step.RELEASE)));
            one.background.runAll();
            assertThat(one.shard.pins().report().total().versions()).isEqualTo(600);
            assertThat(rows(one, ALL, FIRST, first)).isEqualTo(atFirst);

            one.apply(List.of(new Write.Pinning(FIRST, Step.RELEASE)));
            one.background.runAll();
            assertThat(one.shard.pins().openReader(FIRST, first)).isInstanceOf(Shard.Opened.Expired.class);
            assertThat(folder).isDirectoryNotContaining("glob:**/kept-*");
        }
    }

    @Test
    void aDamagedArchiveCostsOnlyThePinsThatSeeIt() throws IOException {
        List<List<Object>> atSecond;
        List<List<Object>> newest;
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 100);
            pin(one, FIRST);
            one.putScattered(0, 100);
            atSecond = one.rows(ALL, pin(one, SECOND));
            one.settle(100);
            one.put(0, 100);
            one.settle(100);
            assertThat(versionsKept(one)).containsExactly(100L, 100L);
            newest = one.rows(ALL, 299);
        }
        Remnant remnant = new Remnant(folder, OneShard.INDEX);
        assertThat(remnant.lacksNoDocuments(299)).isFalse();
        RemnantTest.spoil(folder.resolve("kept-1-_0.cfs"));
        assertThat(remnant.lacksNoDocuments(299)).isTrue();
        assertThat(remnant.lacksNoDocuments(300)).isFalse();

        remnant.dropDamagedArchives();
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            assertThat(one.rows(ALL, 299)).isEqualTo(newest);
            assertThat(one.shard.pins().openReader(FIRST, 99)).isInstanceOf(Shard.Opened.Expired.class);
            assertThat(rows(one, ALL, SECOND, 199)).isEqualTo(atSecond);
        }
    }

    @Test
    void aReaderAtAPinHasNothingBuiltForOtherScansAndLeavesNothingOnTheHeap() throws IOException {
        try (OneShard one = new OneShard(folder, ProjectionMode.ON)) {
            one.rows(new ScanSpec(List.of(Column.SEQ_NO), Expr.TRUE, List.of(), List.of(0)), -1);
            one.put(0, 20_000);
            long seqNo = pin(one, FIRST);
            one.putScattered(0, 10_000);
            one.settle(100);
            long before = one.store.cachedBytes() + one.store.offHeapBytes();
            List<List<Object>> rows = new ArrayList<>();
            try (ShardReader reader = open(one, FIRST, seqNo)) {
                one.store
                        .pinnedScanner(
                                OneShard.INDEX, OneShard.spec(Expr.TRUE, OneShard.keys(LongStream.of(7, 17_000))))
                        .scanAll(List.of(reader), Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
            }
            one.settle(1);
            assertThat(rows).hasSize(2);
            assertThat(one.store.pinnedReads().bytes()).isPositive();
            assertThat(one.store.cachedBytes() + one.store.offHeapBytes()).isEqualTo(before);

            var dictionary = new WeakReference<>(one.store
                    .pinnedReads()
                    .cache()
                    .field(OneShard.INDEX, OneShard.COLUMNS.get(1))
                    .dictionary());
            for (int second = 0; second <= PinnedReads.TICKS_UNTIL_IDLE; second++) {
                one.settle(1);
            }
            assertThat(one.store.pinnedReads().bytes()).isZero();
            System.gc();
            assertThat(dictionary.get()).isNull();
        }
    }

    /** "Aa" has the hash of "BB", and "" that of NULL. */
    @Test
    void aKeywordThatOutgrowsItsDictionaryIsFoundByItsHashes() throws IOException {
        try (OneShard one = new OneShard(folder, new Limits(6 << 20, 1 << 26, 1 << 26, Duration.ofMinutes(1)))) {
            one.putScattered(0, 30_000);
            List<String> odd = List.of("Aa", "BB", "", "Müller", "x".repeat(200));
            one.apply(IntStream.range(0, 50)
                    .mapToObj(n -> OneShard.document("odd" + n, odd.get(n % odd.size()), n))
                    .toList());
            one.apply(orders(IntStream.of(7), 1));
            long seqNo = pin(one, FIRST);
            List<List<Object>> all = one.rows(ALL, seqNo);
            one.put(0, 3_000);
            one.settle(100);

            List<String> wanted = new ArrayList<>(odd.subList(1, odd.size()));
            LongStream.range(1, 2_000).forEach(n -> wanted.add("k" + Values.mix(17 * n)));
            Vector keys = Vector.of(Type.TEXT, wanted);
            BloomFilter filter = new BloomFilter(wanted.size());
            filter.addAll(keys);
            assertThat(rows(one, ALL.withTerms(List.of(new ScanSpec.Terms(1, keys))), FIRST, seqNo))
                    .isEqualTo(withKeys(all, wanted::contains));
            assertThat(rows(
                            one,
                            ALL.withBloomPredicates(List.of(new ScanSpec.BloomPredicate(1, filter))),
                            FIRST,
                            seqNo))
                    .isEqualTo(withKeys(all, key -> key != null && filter.mayContain(Values.mix(key.hashCode()))));
            assertThat(rows(one, ALL, FIRST, seqNo)).isEqualTo(all);
            ColumnCache cache = one.store.pinnedReads().cache();
            assertThat(cache.field(OneShard.INDEX, OneShard.COLUMNS.get(1)).isHashed())
                    .isTrue();
            assertThat(cache.dictionaryBytes()).isLessThan(cache.bytes() / 10);
        }
    }

    private static List<List<Object>> withKeys(List<List<Object>> rows, Predicate<Object> passes) {
        return rows.stream().filter(row -> passes.test(row.get(1))).toList();
    }

    @Test
    void theElementsOfArchivedDocumentsComeInOrderAmongTheOthers() throws IOException {
        List<String> lines = List.of("lines");
        Mapping.Field qty = new Mapping.Field("lines.qty", FieldType.LONG).within(lines);
        Mapping mapping = OneShard.MAPPING.with(List.of(new Mapping.Field("lines", FieldType.NESTED), qty));
        var spec = new ScanSpec(List.of(Column.ID.in(lines), qty.column()), Expr.TRUE, List.of(), List.of(0, 1));
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.shard.apply(new Shard.Stamp(0, 1, 0), mapping, orders(IntStream.range(0, 12_000), 1));
            one.shard.apply(
                    new Shard.Stamp(1, 1, 0),
                    mapping,
                    List.of(new Write.Pinning(FIRST, Step.HOLD), new Write.Pinning(FIRST, Step.FIX)));
            List<List<Object>> before = one.rows(spec, 11_999);
            one.shard.apply(
                    new Shard.Stamp(2, 1, 0),
                    mapping,
                    orders(IntStream.range(0, 4000).map(n -> 3 * n), 2));
            one.settle(100);
            assertThat(versionsKept(one)).containsExactly(4000L);
            assertThat(rows(one, spec, FIRST, 11_999)).hasSize(36_000).isEqualTo(before);
        }
    }

    private static List<Write> orders(IntStream numbers, int qty) {
        return numbers.<Write>mapToObj(n -> new Write.Index(
                        "d" + n,
                        "{\"lines\":[{\"qty\":%d},{},{\"qty\":%d}]}"
                                .formatted(qty, n)
                                .getBytes(StandardCharsets.UTF_8),
                        Optional.empty()))
                .toList();
    }

    @Test
    void aCommitInTheMiddleOfAMergeNeitherLosesARowNorDoublesIt() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 100);
            pin(one, FIRST);
            one.putScattered(0, 50);
            one.shard.commit();
            one.background.pass(100);
            crashOnceArchived(one);
            one.background.runAll();
            assertThat(one.failures).singleElement().asString().contains("the power is off");
        }
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            assertThat(versionsKept(one)).containsExactly(50L);
            assertThat(rows(one, ALL, FIRST, 99)).hasSize(100);
            one.settle(100);
            assertThat(versionsKept(one)).containsExactly(50L);
            assertThat(rows(one, ALL, FIRST, 99)).hasSize(100);
        }
    }

    private static void crashOnceArchived(OneShard one) {
        one.atNextDiskWrite = () -> {
            if (versionsKept(one).getFirst() > 0) {
                one.shard.commit();
                throw new IOException("the power is off");
            }
            crashOnceArchived(one);
        };
    }

    @Test
    void aReplicaThatHasDroppedTheRowsOfAnEarlierNumberSaysSoAndTakesNoPin() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 100);
            one.putScattered(0, 100);
            one.settle(100);
            one.apply(List.of(new Write.Pinning(FIRST, Step.HOLD, Optional.of(99L), "")));
            assertThat(one.shard.pins().secure(FIRST)).isFalse();
            assertThatThrownBy(() -> one.apply(List.of(new Write.Pinning(FIRST, Step.FIX, Optional.of(99L), ""))))
                    .isInstanceOf(CorruptIndexException.class);
        }
    }

    @Test
    void aCopyInAnotherIndexKeepsNothing() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 100);
            pin(one, FIRST);
            one.putScattered(0, 100);
            one.settle(100);
            assertThat(folder).isDirectoryContaining("glob:**/kept-*");
        }
        try (OneShard copy = new OneShard(folder, OneShard.ROOMY, new ShardStore.Settings(SECOND, 0, 0, 10))) {
            assertThat(copy.shard.pins().report()).isEqualTo(new ShardPins.Report(List.of(), ShardPins.Cost.NONE));
            assertThat(folder).isDirectoryNotContaining("glob:**/kept-*");
        }
    }
}
