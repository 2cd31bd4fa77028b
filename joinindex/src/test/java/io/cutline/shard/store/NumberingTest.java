package io.cutline.shard.store;

import static io.cutline.shard.store.OneShard.COLUMNS;
import static io.cutline.shard.store.OneShard.N;
import static io.cutline.shard.store.OneShard.document;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KnownNumbers.Verdict;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import io.cutline.shard.numbering.Selection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberingTest {
    private static final Column KEY = COLUMNS.get(1);
    private static final Column BY_N = COLUMNS.get(2);

    @TempDir
    Path root;

    private final Queue<Write.Renumber> proposals = new ArrayDeque<>();
    private NumberedCopy copy;

    @BeforeEach
    void open() throws IOException {
        copy = new NumberedCopy(root.resolve("first"), OneShard.ROOMY, proposals);
    }

    @AfterEach
    void close() {
        copy.close();
        assertThat(copy.numberings().bytes()).isZero();
    }

    private List<WriteResult> apply(Write... writes) throws IOException {
        return copy.shard.apply(
                new Shard.Stamp(copy.shard.appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, List.of(writes));
    }

    private void apply(int count, IntFunction<Write> write) throws IOException {
        apply(IntStream.range(0, count).mapToObj(write).toArray(Write[]::new));
    }

    private void renumber(long replaces) throws IOException {
        assertThat(apply(new Write.Renumber(KEY, List.of(BY_N), replaces)))
                .hasOnlyElementsOfType(WriteResult.Unchanged.class);
        copy.background.runAll();
    }

    private static Write delete(String id) {
        return new Write.Delete(id, Optional.empty());
    }

    private static Expr n(Op op, long value) {
        return Exprs.compare(op, N, new Expr.Literal(Type.BIGINT, value));
    }

    private Selection select(Column key, long seqNo, Expr filter, Integer... output) {
        try (ShardReader reader = Scans.open(copy.shard, seqNo)) {
            return select(key, reader, filter, output);
        }
    }

    private Selection select(Column key, ShardReader reader, Expr filter, Integer... output) {
        return copy.numberings()
                .scanner(OneShard.INDEX, key, new ScanSpec(COLUMNS, filter, List.of(), List.of(output)))
                .select(List.of(reader), MemoryAccount.small());
    }

    private Selection select(Expr filter, Integer... output) {
        return select(KEY, copy.shard.maxSeqNo(), filter, output);
    }

    private NumberSet set(Expr filter) {
        return setAt(copy.shard.maxSeqNo(), filter);
    }

    private NumberSet setAt(long seqNo, Expr filter) {
        return select(KEY, seqNo, filter).sets().getFirst();
    }

    private Extent extent() {
        return set(Expr.TRUE).extent();
    }

    private LearntKeys learn(NumberingName name) {
        LearntKeys learnt = new LearntKeys(name);
        learnt.add(
                copy.numberings().spell(copy.shard, name, 0, Integer.MAX_VALUE).orElseThrow(), Type.TEXT);
        return learnt;
    }

    /** Scans once a second, and logs whatever is proposed. Gives those entries. */
    private List<Write.Renumber> scanFor(int seconds, Column key, Expr filter) throws IOException {
        Queue<Write.Renumber> logged = new ArrayDeque<>();
        for (int second = 0; second < seconds; second++) {
            select(key, copy.shard.maxSeqNo(), filter);
            copy.pass(1);
            while (!proposals.isEmpty()) {
                logged.add(proposals.element());
                apply(proposals.remove());
            }
        }
        return List.copyOf(logged);
    }

    @Test
    void aRowKeepsItsNumberWhileItKeepsItsKeyAndANumberSpellsOneKeyForEver() throws IOException {
        Write keyless = new Write.Index("d", "{\"n\": 4}".getBytes(StandardCharsets.UTF_8), Optional.empty());
        apply(document("a", "shared", 3), document("b", "shared", 2), document("c", "", 1), keyless);
        renumber(0);
        long before = copy.shard.maxSeqNo();
        apply(document("a", "shared", 9), document("b", "moved", 9), delete("c"), document("c", "", 9));

        assertThat(set(n(Op.EQ, 9)).numbers()).containsExactly(2, 4, 5);
        assertThat(set(Expr.TRUE).numbers()).containsExactly(2, 3, 4, 5);
        assertThat(setAt(before, Expr.TRUE).numbers()).containsExactly(0, 1, 2, 3);
        assertThat(learn(extent().name()).keys()).containsExactly("", "shared", "shared", null, "moved", "");
    }

    @Test
    void fetchedColumnsAreLaidOutAndStayRightAtEveryCut() throws IOException {
        apply(200, i -> document("d" + i, "k" + i, i));
        renumber(0);
        long before = copy.shard.maxSeqNo();
        try (ShardReader old = Scans.open(copy.shard, before)) {
            apply(document("d1", "k1", -1), delete("d2"));
            List<List<Object>> first = fetchAll(old);
            assertThat(first).hasSize(200).contains(List.of("d1", 1L), List.of("d2", 2L));
            copy.pass(1);
            long oneColumn = copy.numberings().bytes();
            copy.pass(1);
            assertThat(copy.numberings().bytes()).as("with the second laid out").isGreaterThan(oneColumn + 200);
            apply(document("d3", "k3", -3));

            assertThat(fetchAll(old)).isEqualTo(first);
            try (ShardReader newest = Scans.open(copy.shard, copy.shard.maxSeqNo())) {
                assertThat(fetchAll(newest).subList(0, 4))
                        .containsExactly(List.of("d0", 0L), List.of("d1", -1L), List.of("d3", -3L), List.of("d4", 4L));
            }
        }
    }

    @Test
    void afterALargeColumnIsLaidOutTheNodesOtherUpkeepHasATurn() throws IOException {
        apply(200, i -> document("d" + i, "k" + i, i));
        renumber(0);
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("room.many_slots", 200), _ -> false));
                ShardReader reader = Scans.open(copy.shard, copy.shard.maxSeqNo())) {
            fetchAll(reader);
            copy.pass(1);
            long oneColumn = copy.numberings().bytes();
            copy.pass(1);
            assertThat(copy.numberings().bytes()).isEqualTo(oneColumn);
            copy.pass(1);
            assertThat(copy.numberings().bytes()).isGreaterThan(oneColumn + 200);
        }
    }

    private List<List<Object>> fetchAll(ShardReader reader) {
        var spec = new ScanSpec(List.of(Column.ID, BY_N), Expr.TRUE, List.of(), List.of(0, 1));
        return Scans.boxed(copy.numberings()
                .scanner(OneShard.INDEX, KEY, spec)
                .fetch(reader, extent().name(), IntStream.range(0, 200).toArray(), MemoryAccount.small())
                .orElseThrow()
                .rows());
    }

    @Test
    void aLargeShardThatOpensIsWarmingUntilItsNumbersAreBack() throws IOException {
        Limits roomy = OneShard.ROOMY;
        copy.close();
        copy = new NumberedCopy(
                root.resolve("large"),
                new Limits(roomy.pool(), roomy.oneMemtableBytes(), roomy.memtableAge(), 1),
                proposals);
        apply(document("a", 1));
        renumber(0);
        copy.shard.commit();
        copy.restartOn(copy.folder);
        copy.background.pass(1);

        Readiness readiness = copy.store.joinIndices().readiness();
        assertThat(readiness.isWarming(OneShard.INDEX)).isTrue();
        copy.background.runAll();
        assertThat(readiness.isWarming(OneShard.INDEX)).isFalse();
    }

    @Test
    void aNodeIsBehindOnlyForASetThatHasANumberItLacks() throws IOException {
        apply(document("a", 1));
        renumber(0);
        LearntKeys learnt = learn(extent().name());
        apply(document("b", 2));

        assertThat(learnt.known().check(set(n(Op.EQ, 1)).extent())).isEqualTo(Verdict.KNOWN);
        assertThat(learnt.known().check(set(n(Op.EQ, 2)).extent())).isEqualTo(Verdict.BEHIND);
        try (ShardReader reader = Scans.open(copy.shard, 1)) {
            assertThat(copy.numberings().extent(reader, KEY).map(learnt.known()::check))
                    .contains(Verdict.BEHIND);
        }
    }

    @Test
    void numbersThatAreGivenAgainAfterALossDifferByTheirDigest() throws IOException {
        apply(document("a", 1));
        renumber(0);
        copy.shard.commit();
        apply(document("b", "lost", 2));
        LearntKeys learnt = learn(extent().name());
        renumber(1);
        NumberingName lostEpoch = extent().next().orElseThrow();

        copy.restartOn(copy.folder);
        apply(document("b", "other", 2));
        assertThat(extent().name()).isEqualTo(learnt.known().name());
        assertThat(learnt.known().check(extent())).isEqualTo(Verdict.DIFFERS);
        renumber(1);
        assertThat(learn(extent().next().orElseThrow()).keys()).containsExactly("k1", "other");
        assertThat(copy.numberings().spell(copy.shard, lostEpoch, 0, 2)).isEmpty();
    }

    @Test
    void anEpochIsAnnouncedThenUsedAndTheOldOneStaysWhileACutNeedsIt() throws IOException {
        apply(document("a", "a", 1), document("b", "b", 2), document("c", "c", 3));
        copy.shard.lease("cut", 0, Duration.ofMinutes(5));
        renumber(0);
        apply(delete("b"), document("a", "a", 5), document("d", "d", 0));
        NumberingName old = extent().name();
        renumber(1);

        assertThat(extent().name()).isEqualTo(old);
        NumberingName next = extent().next().orElseThrow();
        Renumbering permutation =
                copy.numberings().renumbering(copy.shard, next, 0, 99).orElseThrow();
        assertThat(permutation.previousNumbers()).containsExactly(3, 2, 0);
        assertThat(learn(old).known().check(permutation.previous())).isEqualTo(Verdict.KNOWN);

        copy.pass(200);
        assertThat(extent().name()).isEqualTo(next);
        assertThat(setAt(2, Expr.TRUE).extent().name()).isEqualTo(old);
        assertThat(select(KEY, 1, Expr.TRUE).declined()).hasSize(1);

        copy.pass(200);
        assertThat(copy.numberings().spell(copy.shard, old, 0, 1)).isEmpty();
        assertThat(copy.epochFiles()).hasSize(1);
    }

    @Test
    void ofTwoEntriesThatReplaceOneEpochTheSecondDoesNothing() throws IOException {
        apply(document("a", 1));
        renumber(0);
        assertThat(apply(new Write.Renumber(KEY, List.of(), 0), new Write.Renumber(Column.SOURCE, List.of(), 0)))
                .map(result -> ((WriteResult.Failed) result).code())
                .containsExactly(ErrorCode.VERSION_CONFLICT, ErrorCode.BAD_REQUEST);
        copy.pass(20);
        assertThat(extent().name().epoch()).isOne();
        assertThat(copy.shard.maxSeqNo()).isZero();
    }

    @Test
    void aNewReplicaAnswersAtOnceThoughTheRowsThatWereSortedAreGone() throws IOException {
        apply(2000, i -> document("d" + i, "k" + i, i % 7));
        renumber(0);
        apply(2000, i -> document("d" + i, "k" + i % 1900, i % 5));
        mergeAwayOldRows();
        NumberSet before = set(n(Op.GE, 3));
        List<Object> keys = learn(before.extent().name()).keys();

        copy.restartOn(copy.copyTo(root.resolve("second")));
        assertThat(copy.floor()).isEqualTo(copy.shard.maxSeqNo());
        assertThat(set(n(Op.GE, 3))).usingRecursiveComparison().isEqualTo(before);
        assertThat(learn(before.extent().name()).keys()).isEqualTo(keys).hasSize(2100);
    }

    private void mergeAwayOldRows() throws IOException {
        copy.pass(90);
        copy.shard.commit();
        copy.background.runAll();
        copy.shard.commit();
    }

    @Test
    void aReaderThatIsOlderThanAColumnSeesRowsThatTheColumnLacks() throws IOException {
        apply(2000, i -> document("d" + i, "k" + i, 1));
        apply(new Write.Renumber(KEY, List.of(), 0));
        copy.background.runAll();
        try (ShardReader old = Scans.open(copy.shard, copy.shard.maxSeqNo())) {
            apply(2000, i -> document("d" + i, "k" + i, 2));
            mergeAwayOldRows();
            assertThat(set(n(Op.EQ, 2)).size()).isEqualTo(2000);
            assertThat(select(KEY, old, n(Op.EQ, 1)).size()).isEqualTo(2000);
        }
    }

    @Test
    void anEpochThatWaitsToBeSortedKeepsItsRowsThroughMergesAndARestart() throws IOException {
        apply(2000, i -> document("d" + i, i));
        apply(new Write.Renumber(KEY, List.of(BY_N), 0));
        apply(1999, i -> delete("d" + i));
        copy.background.pass(100);
        copy.shard.commit();
        copy.restartOn(copy.folder);
        copy.pass(100);

        assertThat(set(Expr.TRUE).numbers()).containsExactly(1999);
        assertThat(copy.floor()).isEqualTo(copy.shard.maxSeqNo());
    }

    @Test
    void aDamagedFileDeclinesAndLeadsToANewEpoch() throws IOException {
        apply(100, i -> document("d" + i, i));
        renumber(0);
        copy.shard.commit();
        NumberedCopy.flipBit(copy.epochFiles().getFirst(), 0.5);
        copy.restartOn(copy.folder);

        assertThat(select(Expr.TRUE).declined()).hasSize(1);
        assertThat(scanFor(10, KEY, Expr.TRUE)).hasSize(1);
        assertThat(set(Expr.TRUE).size()).isEqualTo(100);
    }

    @Test
    void aDiskThatIsNearlyFullGetsNoFile() throws IOException {
        ManualBackground background = new ManualBackground();
        try (var store = TestStores.create(OneShard.ROOMY, background::nanoTime, background, this::withNoFreeSpace)) {
            store.numberings().proposeThrough((_, _, entry) -> CompletableFuture.completedFuture(proposals.add(entry)));
            Shard shard = OneShard.open(store, root.resolve("full"));
            shard.apply(
                    new Shard.Stamp(0, 1, 0),
                    OneShard.MAPPING,
                    List.of(document("a", 1), new Write.Renumber(KEY, List.of(), 0)));
            try (ShardReader reader = Scans.open(shard, 0)) {
                for (int second = 0; second < 60; second++) {
                    background.pass(1);
                    background.runAll();
                    assertThat(store.numberings().extent(reader, KEY)).isEmpty();
                }
            }
        }
        assertThat(proposals).isEmpty();
        assertThat(root.resolve("full")).isDirectoryNotContaining("glob:**/numbering-*");
    }

    /** A folder that does not exist has none. */
    private Directory withNoFreeSpace(Path folder) throws IOException {
        return new MMapDirectory(folder, NoLockFactory.INSTANCE) {
            @Override
            public Path getDirectory() {
                return root.resolve("nowhere");
            }
        };
    }

    @Test
    void filesStayWhileTheyAreBeingCopied() throws IOException {
        apply(document("a", 1));
        renumber(0);
        copy.shard.commit();
        try (Shard.CommitFiles files = copy.shard.pinCommit()) {
            renumber(1);
            renumber(2);
            copy.shard.commit();
            copy.pass(5);
            assertThat(files.names()).contains("numbering-1").allMatch(name -> Files.exists(copy.folder.resolve(name)));
        }
        copy.pass(1);
        assertThat(copy.epochFiles()).hasSize(2);
    }

    @Test
    void aColumnOfFewValuesGetsIts257th() throws IOException {
        apply(1000, i -> document("d" + i, 10L * (i % 250)));
        renumber(0);
        for (int added = 1; added <= 300; added++) {
            long value = 10L * added - 1005;
            apply(document("new" + added, value));
            Selection only = select(n(Op.EQ, value), 2);
            assertThat(only.sets().getFirst().numbers()).containsExactly(999 + added);
            assertThat(Scans.boxed(only.values())).containsExactly(List.of(value));
            assertThat(set(n(Op.LT, 100)).size()).isEqualTo(40 + Math.min(added, 110));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 63, 64, 1023, 1024, 4095, 4096})
    void slotsMayEndWhereAWordAZoneOrAChunkDoes(int sorted) throws IOException {
        apply(sorted, i -> document("d" + i, 1));
        renumber(0);
        for (int rows = sorted; rows < sorted + 3; rows++) {
            assertThat(set(Expr.TRUE).numbers())
                    .isEqualTo(IntStream.range(0, rows).toArray());
            assertThat(select(n(Op.EQ, 1), 2).size()).isEqualTo(rows);
            apply(document("d" + rows, 1));
        }
    }

    @Test
    void textThatOutgrowsItsTableIsReadFromTheRows() throws IOException {
        apply(10, i -> document("d" + i, "k" + i % 2, i));
        apply(new Write.Renumber(BY_N, List.of(KEY), 0));
        copy.background.runAll();
        String wide = "w".repeat(300);
        apply(document("d3", wide, 3));

        Expr isWide = Exprs.compare(Op.EQ, new Expr.Ref(1, Type.TEXT), new Expr.Literal(Type.TEXT, wide));
        Selection selection = select(BY_N, copy.shard.maxSeqNo(), isWide, 1);
        assertThat(selection.sets().getFirst().numbers()).containsExactly(6);
        assertThat(Scans.boxed(selection.values())).containsExactly(List.of(wide));
    }

    @Test
    void aFilterThatCanFailMeetsNoValueOfAnEndedRow() throws IOException {
        apply(document("a", "a", 0));
        renumber(0);
        apply(document("a", "a", 5));
        Expr quotient = Exprs.call(Op.DIVIDE, Type.BIGINT, new Expr.Literal(Type.BIGINT, 10L), N);
        Expr filter = Exprs.compare(Op.EQ, quotient, new Expr.Literal(Type.BIGINT, 2L));

        assertThat(Scans.boxed(select(filter, 2).values())).containsExactly(List.of(5L));
        assertThatThrownBy(() -> setAt(0, filter)).hasMessageContaining("division by zero");
    }

    @Test
    void theCapOnTermsHolds() {
        ScanSpec spec = OneShard.spec(Expr.TRUE, OneShard.keys(LongStream.range(0, 1001)));
        assertThatThrownBy(() -> copy.numberings().scanner(OneShard.INDEX, KEY, spec))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_MANY_TERMS));
    }

    @Test
    void theThirdScanOfASmallShardGetsNumbersAtItsOwnCut() throws IOException {
        apply(document("a", 1), document("b", 2), delete("a"));
        copy.numberings().proposeThrough((_, _, entry) -> {
            try {
                return CompletableFuture.completedFuture(apply(entry));
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        });
        assertThat(select(KEY, 1, Expr.TRUE).declined()).hasSize(1);
        assertThat(select(KEY, 1, Expr.TRUE).declined()).hasSize(1);
        assertThat(setAt(1, Expr.TRUE).numbers()).containsExactly(0, 1);
        assertThat(set(Expr.TRUE).numbers()).containsExactly(1);
    }

    @Test
    void theFirstNumbersOfALargeIndexAreAwaitedAndBeginAtTheCutOfTheScanThatWaits() throws IOException {
        apply(66_000, i -> document("d" + i, "k", 0));
        try (ShardReader waiting = Scans.open(copy.shard, copy.shard.maxSeqNo());
                ShardReader tooOld = Scans.open(copy.shard, copy.shard.maxSeqNo() - 2000)) {
            while (!select(KEY, waiting, Expr.TRUE).declined().isEmpty()) {
                assertThat(copy.numberings().isWorthAwaiting(waiting, KEY, 4)).isFalse();
                assertThat(copy.numberings().isWorthAwaiting(tooOld, KEY, 480)).isFalse();
                assertThat(copy.numberings().isWorthAwaiting(waiting, KEY, 480)).isTrue();
                apply(document("later", "k", 1));
                copy.pass(1);
                apply(proposals.size(), _ -> proposals.remove());
            }
            assertThat(select(KEY, waiting, Expr.TRUE).size()).isEqualTo(66_000);
            copy.pass(2);
            assertThat(copy.numberings().isWorthAwaiting(waiting, KEY, 480)).isFalse();
        }
    }

    @Test
    void firstNumbersThatNoLogTakesAreNotAwaitedForEver() throws IOException {
        apply(1000, i -> document("d" + i, "k", 0));
        try (ShardReader reader = Scans.open(copy.shard, copy.shard.maxSeqNo())) {
            select(KEY, reader, Expr.TRUE);
            assertThat(copy.numberings().isWorthAwaiting(reader, KEY, 20_000)).isTrue();
            copy.pass(130);
            assertThat(copy.numberings().isWorthAwaiting(reader, KEY, 20_000)).isFalse();
        }
    }

    @Test
    void anEpochThatBeginsInThePastKeepsItsRowsUntilItIsSorted() throws IOException {
        copy.pass(100);
        apply(document("a", 1), document("b", 2), delete("a"));
        copy.pass(5);
        apply(new Write.Renumber(KEY, List.of(), 0, Optional.of(1L)));
        copy.background.pass(100);
        copy.background.runAll();
        assertThat(set(Expr.TRUE).numbers()).containsExactly(1);
    }

    @Test
    void scansChooseTheOrderAndRenewItWhenItDriftsOrTheirFiltersChange() throws IOException {
        apply(30_000, i -> document("d" + i, "k" + i % 3, i % 4));
        Expr byKey = Exprs.compare(Op.EQ, new Expr.Ref(1, Type.TEXT), new Expr.Literal(Type.TEXT, "k1"));
        assertThat(scanFor(2, Column.ID, n(Op.EQ, 1))).isEmpty();
        assertThat(scanFor(100, Column.ID, n(Op.EQ, 1)))
                .containsExactly(new Write.Renumber(Column.ID, List.of(BY_N), 0, Optional.of(29_999L)));
        assertThat(bytesOf(n(Op.EQ, 2))).isLessThan(10);

        apply(3500, i -> document("d" + 7 * i, "k" + 7 * i % 3, i % 4));
        assertThat(bytesOf(n(Op.EQ, 1))).isGreaterThan(1000);
        assertThat(scanFor(100, Column.ID, n(Op.EQ, 1))).isEmpty();
        apply(9000, i -> document("d" + 3 * i, "k0", i % 4));
        assertThat(scanFor(100, Column.ID, n(Op.EQ, 1)))
                .containsExactly(new Write.Renumber(Column.ID, List.of(BY_N), 1));
        assertThat(bytesOf(n(Op.EQ, 1))).isLessThan(10);

        assertThat(bytesOf(byKey)).isGreaterThan(1000);
        assertThat(scanFor(200, Column.ID, byKey)).hasSize(1);
        assertThat(bytesOf(byKey) + bytesOf(n(Op.EQ, 1))).isLessThan(60);
    }

    @Test
    void filtersThatTakeTurnsDoNotHaveAShardSortedAgainAndAgain() throws IOException {
        apply(30_000, i -> document("d" + i, "k" + i % 10_007, 7919L * i % 10_009));
        Expr byKey = Exprs.compare(Op.GE, new Expr.Ref(1, Type.TEXT), new Expr.Literal(Type.TEXT, "k7"));
        int epochs = 0;
        for (int turn = 0; turn < 4; turn++) {
            epochs += scanFor(100 << turn, Column.ID, turn % 2 == 0 ? n(Op.GE, 7000) : byKey)
                    .size();
        }
        assertThat(epochs).isEqualTo(2);
    }

    @Test
    void aShardIsRenewedOnlyWhenThoseBeforeItHaveHadTheirTime() throws IOException {
        copy.close();
        var thousandth = new ShardStore.Settings(OneShard.INDEX, 0, 1000, 1000);
        copy = new NumberedCopy(root.resolve("late"), thousandth, OneShard.ROOMY, proposals);
        apply(15_000, i -> document("d" + i, "k", i % 4));
        assertThat(scanFor(40, Column.ID, n(Op.EQ, 1))).hasSize(1);

        apply(9500, i -> document("d" + i, "k", i % 3));
        assertThat(scanFor(30, Column.ID, n(Op.EQ, 1))).isEmpty();
        copy.pass(100);
        assertThat(proposals).isEmpty();
        assertThat(scanFor(20, Column.ID, n(Op.EQ, 1))).hasSize(1);
    }

    @Test
    void aLargeShardKeepsItsOldEpochThroughALull() throws IOException {
        apply(50_000, i -> document("d" + i, "k", 0));
        renumber(0);
        NumberingName first = extent().name();
        renumber(1);
        copy.pass(200);
        assertThat(copy.numberings().spell(copy.shard, first, 0, 1)).isPresent();

        scanFor(70, KEY, n(Op.EQ, 0));
        assertThat(copy.numberings().spell(copy.shard, first, 0, 1)).isEmpty();
    }

    @Test
    void keysThatAreFlushedBeforeTheyAreFollowedKeepTheirOwnSpellings() throws IOException {
        apply(1, _ -> document("first", "first", 0));
        renumber(0);
        // A segment shares a buffer only among the keys that straddle its blocks of 32 kB.
        List<String> written = IntStream.range(0, 5000)
                .mapToObj(i -> "key-" + i + "-of-a-supplier.example.com")
                .toList();
        apply(written.size(), i -> document("d" + i, written.get(i), 1));
        copy.shard.commit();

        Vector keys = select(n(Op.EQ, 1), 1).values().column(0);
        assertThat(IntStream.range(0, keys.size()).mapToObj(keys::get).toList()).isEqualTo(written);
    }

    private int bytesOf(Expr filter) {
        return select(Column.ID, copy.shard.maxSeqNo(), filter)
                .sets()
                .getFirst()
                .edgeBytes()
                .length;
    }

    @Test
    void aNumberingThatNobodyUsesIsNotRenewedAndInTheEndCostsNothing() throws IOException {
        apply(document("a", 1));
        renumber(0);
        apply(10_000, i -> document("a", i));
        copy.pass(100);
        apply(10_000, i -> document("a", i));
        copy.pass(100);

        assertThat(proposals).isEmpty();
        assertThat(copy.epochFiles()).isEmpty();
        assertThat(copy.numberings().bytes()).isZero();
        assertThat(copy.floor()).isEqualTo(copy.shard.maxSeqNo());
    }
}
