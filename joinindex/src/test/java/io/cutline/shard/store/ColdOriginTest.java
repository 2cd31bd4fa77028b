package io.cutline.shard.store;

import static io.cutline.shard.store.OneShard.COLUMNS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.knob.Tuning;
import io.cutline.core.wire.Codec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.WarmHints;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica of a large origin says when it would have to lay a column out, and does that in the background. */
class ColdOriginTest {
    private static final int ROWS = 200;
    private static final Column KEY = COLUMNS.get(1);

    /** It is not in the epoch's order, so a start does not lay it out. */
    private static final List<Column> BY_N = List.of(COLUMNS.get(2));

    private static final ClassSource.Subject CLASSES =
            new ClassSource.Subject(new Origin(OneShard.INDEX, 1, KEY), 0, BY_N);

    @TempDir
    Path root;

    private Tuning.Applied large;

    @BeforeEach
    void countAsLarge() {
        large = Tuning.apply(Tuning.of(Map.of("local_numberings.many_rows", ROWS), _ -> false));
    }

    @AfterEach
    void countAsUsual() {
        large.close();
    }

    private NumberedCopy numbered(String name, int rows, Limits limits) throws IOException {
        var copy = new NumberedCopy(root.resolve(name), limits, new ArrayDeque<>());
        List<Write> documents = IntStream.range(0, rows)
                .mapToObj(n -> OneShard.document("d" + n, "k" + n, n % 5))
                .toList();
        for (List<Write> writes : List.of(documents, List.<Write>of(new Write.Renumber(KEY, List.of(), 0)))) {
            copy.shard.apply(new Shard.Stamp(copy.shard.appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, writes);
        }
        copy.pass(1);
        return copy;
    }

    private static boolean scansWouldWait(NumberedCopy copy) {
        try (ShardReader reader = Scans.open(copy.shard, copy.shard.maxSeqNo())) {
            return copy.numberings().isWarming(reader, BY_N);
        }
    }

    private static void poll(NumberedCopy copy) {
        long newest = copy.shard.maxSeqNo();
        var wanted = new ClassSource.ChangesWanted(0, newest, newest);
        assertThat(copy.numberings().classChanges(copy.shard, CLASSES, wanted, 1))
                .isPresent();
    }

    @Test
    void afterARestartItIsColdUntilTheBackgroundHasLaidOutWhatIsAskedFor() throws IOException {
        try (NumberedCopy copy = numbered("returning", ROWS, OneShard.ROOMY)) {
            poll(copy);
            assertThat(copy.numberings().warmIfCold(copy.shard, CLASSES)).isFalse();
            copy.shard.commit();
            copy.restartOn(copy.folder);

            assertThat(copy.numberings().warmIfCold(copy.shard, CLASSES)).isTrue();
            assertThat(scansWouldWait(copy)).isTrue();
            copy.background.runAll();
            assertThat(copy.numberings().warmIfCold(copy.shard, CLASSES)).isTrue();
            assertThat(scansWouldWait(copy)).isTrue();
            copy.background.runAll();

            assertThat(copy.numberings().warmIfCold(copy.shard, CLASSES)).isFalse();
            assertThat(scansWouldWait(copy)).isFalse();
            poll(copy);
        }
    }

    @Test
    void aSmallOriginIsNeverCold() throws IOException {
        try (NumberedCopy copy = numbered("small", ROWS - 1, OneShard.ROOMY)) {
            assertThat(copy.numberings().warmIfCold(copy.shard, CLASSES)).isFalse();
            poll(copy);
            assertThat(copy.numberings().wishes()).isEmpty();
        }
    }

    @Test
    void aTwinLaysOutWhatAnotherIsAskedForAndPassesNoWishOn() throws IOException {
        try (NumberedCopy asked = numbered("asked", ROWS, OneShard.ROOMY);
                NumberedCopy twin = numbered("twin", ROWS, OneShard.ROOMY)) {
            poll(asked);
            Codec<WarmHints> codec = Codec.of(WarmHints.class);

            twin.numberings()
                    .prepareFor(codec.decode(
                            codec.encode(asked.numberings().wishes().getFirst())));
            assertThat(scansWouldWait(twin)).isTrue();
            twin.background.runAll();

            assertThat(twin.numberings().warmIfCold(twin.shard, CLASSES)).isFalse();
            assertThat(twin.numberings().wishes()).isEmpty();
            asked.pass(11);
            assertThat(asked.numberings().wishes()).isEmpty();
        }
    }

    @Test
    void anIndexFarFromLargeEnoughForASavedJoinIndexIsStillWarmingAfterARestart() throws IOException {
        var limits = new Limits(OneShard.ROOMY.pool(), 1 << 26, Duration.ofMinutes(10), 4 * ROWS);
        try (NumberedCopy copy = numbered("middling", ROWS, limits)) {
            copy.shard.commit();
            copy.restartOn(copy.folder);
            copy.background.pass(1);

            assertThat(copy.store.joinIndices().readiness().isWarming(OneShard.INDEX))
                    .isTrue();
            copy.background.runAll();
            assertThat(copy.store.joinIndices().readiness().isWarming(OneShard.INDEX))
                    .isFalse();
        }
    }
}
