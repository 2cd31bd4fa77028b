package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.PlainOrigin;
import io.cutline.shard.join.ProjectionState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The small side of a join is loaded anew under another name, as in a reload by alias. */
class ReplacedOriginTest {
    private static final int ROWS = 50_000;
    private static final long ROOMY = 1 << 26;

    private final PlainOrigin successor = new PlainOrigin(
            OneShard.COLUMNS.get(1),
            1,
            new SplittableRandom(2),
            () -> IntStream.range(0, JoinedShards.KEYS)
                    .<Object>mapToObj(n -> "k" + n)
                    .toList());

    @TempDir
    Path root;

    @Test
    void theJoinIndexOfADeletedOriginGivesBackItsMemoryAndItsFiles() throws IOException {
        try (JoinedShards node = built("node", ROOMY)) {
            node.pass(8);
            assertThat(node.savedFiles()).isNotEmpty();
            node.origin.delete();
            node.pass(1);
            assertThat(node.store.joinIndices().states()).isEmpty();
            assertThat(node.store.offHeapBytes()).isLessThan(ROWS);
            node.pass(700);
            assertThat(node.savedFiles()).isEmpty();
        }
    }

    @Test
    void oneThatNoJoinNamesAnyMoreGivesItsRowsToItsSuccessor() throws IOException {
        try (JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            for (int second = 0; second < 40; second++) {
                assertThat(node.answers(joinWithSuccessor())).isTrue();
                assertThat(node.answers(membersOf(successor))).isTrue();
                node.put(second, second + 1, n -> "k" + 7 * n);
                node.pass(1);
            }
            assertThat(ready(node)).containsExactly(successor.origin);
            assertThat(node.answers(
                            new JoinCheck(OneShard.spec(Expr.TRUE), successor.draw(1, 1, IndexJoin.Match.PAIRS))))
                    .isTrue();

            node.pass(60);
            assertThat(node.store.joinIndices().states()).hasSize(1);
        }
    }

    @Test
    void oneThatJoinsStillUseKeepsItsRowsAndSharesThem() throws IOException {
        try (JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            for (int second = 0; second < 120; second++) {
                assertThat(node.answers(joinWithSuccessor())).isTrue();
                assertThat(second % 10 != 0 || node.answers(node.everything())).isTrue();
                node.pass(1);
                assertThat(ready(node)).containsExactly(node.origin.origin);
            }
            assertThat(node.store.joinIndices().locate(successor.origin, Vector.of(Type.TEXT, List.of("k5"))))
                    .hasValueSatisfying(
                            sets -> assertThat(sets.getFirst().numbers()).containsExactly(5));
        }
    }

    @Test
    void aSingleJoinWithAnotherOriginTakesNothingFromAQuietOne() throws IOException {
        try (JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            node.pass(120);
            assertThat(ready(node)).containsExactly(node.origin.origin);
        }
    }

    @Test
    void rowsThatWereInUseOutliveTheirOriginUntilItsSuccessorComes() throws IOException {
        try (JoinedShards node = built("node", roomForOne())) {
            node.origin.delete();
            node.pass(60);
            assertThat(ready(node)).containsExactly(node.origin.origin);

            askFirst(node, joinWithSuccessor());
            node.pass(3);

            assertThat(ready(node)).containsExactly(successor.origin);
            assertThat(node.store.joinIndices().states()).hasSize(1);
            assertThat(node.answers(joinWithSuccessor())).isTrue();
        }
    }

    @Test
    void rowsThatASuccessorSharesOutliveTheirOriginAfterAPauseInTheJoins() throws IOException {
        try (JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            node.pass(400);
            assertThat(ready(node)).containsExactly(node.origin.origin);

            node.origin.delete();
            node.pass(3);

            assertThat(ready(node)).containsExactly(successor.origin);
            assertThat(node.answers(joinWithSuccessor())).isTrue();
        }
    }

    @Test
    void theyGoIfNoneDoes() throws IOException {
        try (JoinedShards node = built("node", ROOMY)) {
            node.origin.delete();
            node.pass(302);
            assertThat(node.store.joinIndices().states()).isEmpty();
            assertThat(node.store.offHeapBytes()).isLessThan(ROWS);
        }
    }

    @Test
    void joinsThatComeBackTakeTheRowsBack() throws IOException {
        try (JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            for (PlainOrigin named : List.of(successor, node.origin, successor)) {
                for (int second = 0; second < 6; second++) {
                    joinForASecond(node, named, 16);
                }
                assertThat(ready(node)).containsExactly(named.origin);
            }
        }
    }

    @Test
    void anOriginWhoseKeysLieInAnotherOrderTakesNothingInItsTurn() throws IOException {
        successor.renumber(0, _ -> true);
        successor.endOldEpochs();
        try (Tuning.Applied _ = judgeSmallLayouts();
                JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            for (PlainOrigin named : List.of(successor, node.origin, successor, node.origin)) {
                for (int second = 0; second < 10; second++) {
                    joinForASecond(node, named, 8);
                    assertThat(ready(node)).containsExactly(node.origin.origin);
                }
            }
        }
    }

    @Test
    void anHeirDropsRowsThatDoNotSuitItOnlyOnceItHasSupersededTheirFormerOwner() throws IOException {
        try (Tuning.Applied _ = judgeSmallLayouts();
                JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            for (int second = 0; second < 6; second++) {
                joinForASecond(node, successor, 16);
            }
            assertThat(ready(node)).containsExactly(successor.origin);

            successor.renumber(0, _ -> true);
            successor.endOldEpochs();
            for (int second = 0; second < 10; second++) {
                joinForASecond(node, successor, 1);
                assertThat(ready(node)).containsExactly(successor.origin);
            }

            boolean wasDropped = false;
            for (int second = 0; second < 120 && !wasDropped; second++) {
                joinForASecond(node, successor, 1);
                wasDropped = ready(node).isEmpty();
            }
            assertThat(wasDropped).isTrue();
            node.pass(31);
            node.awaitAnswer(membersOf(successor));
        }
    }

    /** 732. Joins have no index from the drop until the rows have been laid out afresh. */
    @Test
    void expectedToFailAnEditionWhoseKeysLieInAnotherOrderIsJoinedThroughout() throws IOException {
        successor.renumber(0, _ -> true);
        successor.endOldEpochs();
        try (Tuning.Applied _ = judgeSmallLayouts();
                JoinedShards node = built("node", roomForOne())) {
            askFirst(node, joinWithSuccessor());
            boolean wasAnswered = true;
            for (int second = 0; second < 180 && wasAnswered; second++) {
                wasAnswered = node.answers(membersOf(successor));
                node.pass(1);
            }

            assertThat(wasAnswered).isFalse();
        }
    }

    private static Tuning.Applied judgeSmallLayouts() {
        return Tuning.apply(Tuning.of(Map.of("homes.few_keys", 8), _ -> false));
    }

    private static void joinForASecond(JoinedShards node, PlainOrigin named, int joins) {
        for (int join = 0; join < joins; join++) {
            assertThat(node.answers(membersOf(named))).isTrue();
        }
        node.pass(1);
    }

    /** A build needs more than what it leaves. This is the least that does, in steps of half a join index. */
    private long roomForOne() throws IOException {
        long step;
        try (JoinedShards node = built("roomy", ROOMY)) {
            step = node.store.joinIndices().states().getFirst().offHeapBytes() / 2;
        }
        for (long room = 2 * step; room < ROOMY; room += step) {
            try (JoinedShards node = loaded("room-" + room, room)) {
                askFirst(node, node.everything());
                node.pass(2);
                if (!ready(node).isEmpty()) {
                    return room;
                }
            }
        }
        throw new AssertionError("no room was enough");
    }

    private JoinedShards built(String folder, long room) throws IOException {
        JoinedShards node = loaded(folder, room);
        node.awaitAnswer(node.everything());
        return node;
    }

    private JoinedShards loaded(String folder, long room) throws IOException {
        JoinedShards node = new JoinedShards(root.resolve(folder), room);
        node.store.joinIndices().learnFrom(PlainOrigin.all(List.of(node.origin, successor)));
        node.put(0, ROWS, n -> "k" + n % JoinedShards.KEYS);
        return node;
    }

    /** Waits for its numbers too, since they are learnt on a thread that the clock knows nothing of. */
    private static void askFirst(JoinedShards node, JoinCheck join) {
        node.answers(join);
        await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(() -> {
            node.pass(1);
            return node.store.joinIndices().states().stream()
                    .noneMatch(state -> state.stage() == ProjectionState.Stage.LEARNING);
        });
    }

    private static JoinCheck membersOf(PlainOrigin origin) {
        return new JoinCheck(
                OneShard.spec(Exprs.compare(Op.GE, OneShard.N, new Expr.Literal(Type.BIGINT, ROWS - 100L))),
                origin.draw(1, 1, IndexJoin.Match.MEMBER_ONCE));
    }

    private JoinCheck joinWithSuccessor() {
        return new JoinCheck(JoinedShards.firstRows(), successor.draw(1, 1, IndexJoin.Match.PAIRS));
    }

    private static List<Origin> ready(JoinedShards node) {
        return node.store.joinIndices().states().stream()
                .filter(state -> state.stage() == ProjectionState.Stage.READY)
                .flatMap(state -> state.origin().stream())
                .toList();
    }
}
