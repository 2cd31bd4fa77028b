package io.cutline.joinindex.classes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.ChangedKeys;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.ClassRows;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.PassingClasses;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How far a worker falls behind an origin that changes fast or answers badly, and what its joins do then. Time is in ticks, on one thread. */
class CatchingUpTest {
    private static final Origin ORIGIN = new Origin(new UUID(1, 1), 1, new Column("key", Type.BIGINT));
    private static final int WRITES_IN_ANSWER = 8192;
    private static final ClassRows NO_ROWS = new ClassRows(List.of(), List.of());

    private final ClassFollower follower = new ClassFollower(ORIGIN, new Node());
    private long tick;

    /** The last write, which the newest cut has. */
    private long written;

    /** The last write that the worker has been told of. */
    private long told;

    private int loads;
    private int questions;

    /** Questions for changes go unanswered, but for one in this many. */
    private int answersOneIn = 1;

    private Runnable duringLoad = () -> {};

    @BeforeEach
    void load() {
        assertThat(join()).isTrue();
    }

    private boolean join() {
        long[] cut = {written};
        var set = new ClassSet(
                new PassingClasses(List.of(), List.of(new PassingClasses.Box(List.of()))),
                0,
                cut,
                cut,
                new ChangedKeys(new VectorBuilder(Type.BIGINT, 0).build(), new int[0]),
                1,
                false,
                1);
        follower.notice(set);
        return follower.choose(set, false).isPresent();
    }

    private void passSecond(int writes) {
        written += writes;
        tick++;
        follower.maintain();
    }

    @Test
    void withoutJoinsItKeepsUpWithABurst() {
        for (int second = 0; second < 28; second++) {
            passSecond(128_000);
            assertThat(written - told).isZero();
        }
    }

    @Test
    void withoutJoinsItKeepsUpWithSteadyWritesAndAsksSeldom() {
        for (int second = 0; second < 600; second++) {
            passSecond(second < 300 ? 1000 : 10);
            assertThat(written - told).isLessThan(10_000);
        }
        assertThat(questions).isLessThan(600 / 4);
    }

    @Test
    void joinsWaitForChangesThatComeSlowlyAndNothingIsLoadedAgain() {
        answersOneIn = 2;
        written += 3_600_000;
        for (int second = 0; !join(); second++) {
            assertThat(follower.isCatchingUp()).isTrue();
            assertThat(second).isLessThan(3_600_000 / WRITES_IN_ANSWER);
            passSecond(0);
        }
        passSecond(0);
        passSecond(0);

        assertThat(follower.isCatchingUp()).isFalse();
        assertThat(loads).isOne();
    }

    @Test
    void aMomentWithoutAnswersHasNothingLoadedAgainHoweverManyJoinsAsk() {
        passSecond(0);
        passSecond(0);
        answersOneIn = Integer.MAX_VALUE;
        written += 100;
        for (int joins = 0; joins < 300; joins++) {
            assertThat(join()).isFalse();
        }
        passSecond(0);

        assertThat(loads).isOne();
        assertThat(follower.isCatchingUp()).isTrue();
    }

    @Test
    void joinsStopWaitingForChangesThatNeverComeAndTheClassesAreLoadedAgain() {
        answersOneIn = Integer.MAX_VALUE;
        duringLoad = () -> assertThat(follower.isCatchingUp()).isFalse();
        written += 100;
        for (int second = 0; !join(); second++) {
            assertThat(second).isLessThan(10);
            passSecond(0);
        }

        assertThat(loads).isEqualTo(2);
    }

    @Test
    void classesThatRecoverWhileOthersLoadStayInUse() {
        KeyClasses first = follower.classes().orElseThrow();
        answersOneIn = Integer.MAX_VALUE;
        duringLoad = () -> {
            answersOneIn = 1;
            assertThat(join()).isTrue();
        };
        written += 100;
        for (int second = 0; !join(); second++) {
            assertThat(second).isLessThan(10);
            passSecond(0);
        }

        assertThat(loads).isEqualTo(2);
        assertThat(follower.classes()).containsSame(first);
    }

    /** The origin has no rows with keys, so none of its writes changes a class. */
    private final class Node implements ClassFollower.Host, ClassSource {
        private final NumberingName name = new NumberingName(ORIGIN.index(), 0, "key", 1, 0, 0);
        private final KeyIds ids = new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));

        @Override
        public Optional<long[]> newestCut(Subject subject) {
            return Optional.of(new long[] {written});
        }

        @Override
        public CompletableFuture<List<Optional<ClassPage>>> pages(Subject subject, List<PageWanted> wanted) {
            loads++;
            duringLoad.run();
            var page = new ClassPage(new Extent(name, 0, 0, Optional.empty()), written, 0, new int[0], NO_ROWS);
            return CompletableFuture.completedFuture(List.of(Optional.of(page)));
        }

        /** Like a replica, it goes beyond what is asked as far as its floor, which is taken to be the newest cut. */
        @Override
        public CompletableFuture<List<Optional<ClassChanges>>> changes(Subject subject, List<ChangesWanted> wanted) {
            if (wanted.isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
            }
            if (++questions % answersOneIn != 0) {
                return CompletableFuture.completedFuture(List.of(Optional.empty()));
            }
            told = Math.min(written, wanted.getFirst().afterSeqNo() + WRITES_IN_ANSWER);
            var none = new VectorBuilder(Type.BIGINT, 0).build();
            return CompletableFuture.completedFuture(
                    List.of(Optional.of(new ClassChanges(told, new long[0], new byte[0], none, NO_ROWS))));
        }

        @Override
        public ClassSource source() {
            return this;
        }

        @Override
        public KeyIds ids() {
            return ids;
        }

        @Override
        public Optional<List<LearntNumbers>> learn(List<Extent> extents) {
            return Optional.of(List.of(new LearntNumbers(name)));
        }

        @Override
        public boolean isLearningFirstKeys() {
            return false;
        }

        @Override
        public long tick() {
            return tick;
        }

        @Override
        public Executor background() {
            return Runnable::run;
        }
    }
}
