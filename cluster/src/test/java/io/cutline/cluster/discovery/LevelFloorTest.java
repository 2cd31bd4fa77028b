package io.cutline.cluster.discovery;

import static io.cutline.core.wire.WireLevel.LEAST_SHARED;
import static io.cutline.core.wire.WireLevel.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.Roster;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.GroupInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LevelFloorTest {
    private static final long SILENCE = LevelFloor.SILENCE.toNanos();
    private static final Optional<Roster> ROSTER =
            Optional.of(new Roster(1, GroupInfo.unstarted(new UUID(0, 1), 0, 0, List.of("a", "b", "c")), Map.of()));
    private static final Optional<Hello> SILENT = Optional.empty();
    private static final Optional<Hello> EARLIER = Optional.of(hello("b", ROSTER, 7, 0));
    private static final Optional<Hello> WAITING = Optional.of(hello("c", ROSTER, 7, NEWEST));

    private final WireLevel level = new WireLevel(7, NEWEST);
    private final LevelFloor floor = new LevelFloor(level, 0);
    private Hello self = hello("a", ROSTER, 7, NEWEST);

    @Test
    void anEarlierBuildKeepsOutEvenAMajorityUntilItHasLongBeenSilent() {
        assertThat(admits(5 * SILENCE, EARLIER, WAITING)).isFalse();
        assertThat(admits(6 * SILENCE, SILENT, WAITING)).isFalse();
        assertThat(level.inForce()).isEqualTo(7);
        assertThat(floor.doubt()).isPresent();

        assertThat(admits(6 * SILENCE + 1, SILENT, WAITING)).isTrue();
        assertThat(level.inForce()).isEqualTo(LEAST_SHARED);
        assertThat(floor.doubt()).isEmpty();
    }

    @Test
    void aSilentSeedIsWaitedForAndOneOfThisBuildIsNot() {
        assertThat(admits(1, SILENT, WAITING)).isFalse();
        assertThat(admits(2, WAITING, WAITING)).isTrue();
    }

    @Test
    void silenceIsNoFullStopUnlessAnOperatorSaysSo() {
        assertThat(admits(5 * SILENCE, SILENT, SILENT)).isFalse();
        assertThat(level.inForce()).isEqualTo(7);
        assertThat(floor.doubt().orElseThrow()).contains("confirm-alone");

        floor.confirmAlone();
        assertThat(admits(5 * SILENCE, SILENT, SILENT)).isTrue();
    }

    /** As for an old disk that returns, or a node whose last upgrade was cut short. */
    @Test
    void aPeerThatHasReachedTheLevelEndsTheWait() {
        assertThat(admits(1, EARLIER, Optional.of(hello("c", ROSTER, LEAST_SHARED, 0))))
                .isTrue();
        assertThat(level.inForce()).isEqualTo(LEAST_SHARED);
    }

    @Test
    void anEmptyFolderNeverRaisesTheLevel() {
        self = hello("a", Optional.empty(), 7, NEWEST);
        assertThat(admits(5 * SILENCE, WAITING, WAITING)).isFalse();
        assertThat(level.inForce()).isEqualTo(7);
    }

    @Test
    void anEmptyFolderLearnsFromWhichReleaseItsClusterCame() {
        self = hello("a", Optional.empty(), 7, NEWEST);
        assertThat(admits(1, SILENT, Optional.of(hello("c", ROSTER, NEWEST, NEWEST, true))))
                .isTrue();
        assertThat(level.lastBeforeTen()).isEqualTo(8);
    }

    private boolean admits(long nowNanos, Optional<Hello> second, Optional<Hello> third) {
        DiscoveryRound round = new DiscoveryRound(self, List.of(Optional.of(self), second, third), List.of());
        List<Hello> peers = Stream.of(second, third).flatMap(Optional::stream).toList();
        return floor.admits(round, peers, false, nowNanos);
    }

    private static Hello hello(String name, Optional<Roster> roster, int level, int newest) {
        return hello(name, roster, level, newest, false);
    }

    private static Hello hello(String name, Optional<Roster> roster, int level, int newest, boolean skipsNine) {
        UUID process = UUID.nameUUIDFromBytes(new byte[] {(byte) name.charAt(0)});
        return new Hello(
                name,
                process,
                name + ":1",
                roster,
                false,
                Optional.empty(),
                List.of(),
                false,
                "",
                0,
                level,
                newest,
                Map.of(),
                skipsNine);
    }
}
