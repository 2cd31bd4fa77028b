package io.cutline.joinindex.classes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.join.ClassDemand;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.ClassRows;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberingName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** The first build of a large join index waits for as long as its follower is starting. This origin has had many writes, and has no rows. */
class ClassFollowerTest {
    private static final Origin ORIGIN = new Origin(new UUID(1, 1), 1, new Column("key", Type.BIGINT));
    private static final long[] SEQ_NOS = {60_000_000};

    private final Queue<Runnable> background = new ArrayDeque<>();
    private final List<List<String>> loaded = new ArrayList<>();
    private final ClassFollower follower = new ClassFollower(ORIGIN, new Node());
    private long tick;
    private boolean down;

    private void ask(int queries, String column) {
        var use = new ClassDemand.Use(new Column(column, Type.TEXT), 40, queries, 0);
        follower.prepareFor(new ClassDemand(
                new ClassDemand.Point(0, SEQ_NOS, SEQ_NOS), List.of(new ClassDemand.Shape(List.of(use), queries))));
    }

    private void passSecond() {
        while (!background.isEmpty()) {
            background.remove().run();
        }
        tick++;
        follower.maintain();
    }

    @Test
    void itIsStartingUntilItHasTheColumnsThatWereAskedForDuringItsFirstLoad() {
        ask(2, "trade");
        follower.maintain();
        ask(3, "land");
        for (int second = 0; follower.isStarting(); second++) {
            assertThat(second).isLessThan(10);
            passSecond();
        }

        assertThat(loaded).containsExactly(List.of("trade"), List.of("land", "trade"));
    }

    @Test
    void itIsStartingThroughOneFailedLoadButNotForEver() {
        down = true;
        ask(1, "land");
        for (int second = 0; follower.isStarting(); second++) {
            assertThat(second).isLessThan(20);
            ask(1, "land");
            passSecond();
        }

        assertThat(loaded).hasSize(3);
        assertThat(follower.classes()).isEmpty();
    }

    @Test
    void afterAStartItLoadsOnceByTheColumnsThatItHadWhateverTheFirstSetsAskFor() {
        follower.resume(0, List.of(new Column("land", Type.TEXT), new Column("trade", Type.TEXT)));
        ask(1, "trade");
        for (int second = 0; second < 10; second++) {
            assertThat(follower.isStarting()).isEqualTo(second < 2);
            passSecond();
            ask(1, second % 2 == 0 ? "land" : "trade");
        }

        assertThat(loaded).containsExactly(List.of("land", "trade"));
    }

    @Test
    void itGivesUpTheClassesOfAnEarlierHistory() {
        follower.resume(7, List.of(new Column("land", Type.TEXT)));
        for (int second = 0; follower.isStarting(); second++) {
            assertThat(second).isLessThan(100);
            passSecond();
        }

        assertThat(loaded).isEmpty();
        assertThat(follower.subject()).isEmpty();
    }

    private final class Node implements ClassFollower.Host, ClassSource {
        private final NumberingName name = new NumberingName(ORIGIN.index(), 0, "key", 1, 0, 0);

        @Override
        public CompletableFuture<List<Optional<ClassPage>>> pages(Subject subject, List<PageWanted> wanted) {
            loaded.add(subject.columns().stream().map(Column::name).toList());
            int width = subject.columns().size();
            var none = new ClassRows(Collections.nCopies(width, List.of()), Collections.nCopies(width, new int[0]));
            var page = new ClassPage(new Extent(name, 0, 0, Optional.empty()), SEQ_NOS[0], 0, new int[0], none);
            return CompletableFuture.completedFuture(List.of(down ? Optional.empty() : Optional.of(page)));
        }

        @Override
        public Optional<long[]> newestCut(Subject subject) {
            return Optional.of(SEQ_NOS).filter(_ -> subject.history() == 0);
        }

        @Override
        public ClassSource source() {
            return this;
        }

        @Override
        public KeyIds ids() {
            return new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));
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
            return background::add;
        }
    }
}
