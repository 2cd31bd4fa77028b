package io.cutline.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.Digests;
import io.cutline.cluster.data.LogLineage;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.GroupInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The replica is on node a. */
class ConsistencyCheckTest {
    private static final List<String> THREE = List.of("a", "b", "c");

    private final Map<String, Digests> peers = new HashMap<>();
    private final ConsistencyCheck check = new ConsistencyCheck("a", _ -> ask(), this::nanoTime);
    private GroupInfo group = new GroupInfo(new UUID(0, 1), 0, 1, THREE, THREE);
    private Digests own = at(5, 1);
    private long nowNanos;
    private int asked;

    @Test
    void aReplicaThatAgreesAsksAgainOnlyAfterAWrite() {
        peers.putAll(Map.of("b", at(5, 1), "c", at(5, 2)));
        assertThat(compare()).isEmpty();
        assertThat(compare()).isEmpty();
        assertThat(asked).isOne();
        assertThat(check.isDisputed()).isFalse();

        own = at(6, 1);
        peers.putAll(Map.of("b", at(6, 3), "c", at(6, 3)));
        assertThat(compare()).contains(entry(6));
    }

    @Test
    void onePeerOfTwoDisputesAndCondemnsNothing() {
        peers.put("b", at(5, 2));
        assertThat(compare()).isEmpty();
        assertThat(check.isDisputed()).isTrue();
        peers.put("c", at(5, 3));
        assertThat(compare()).isEmpty();
        assertThat(check.isDisputed()).isTrue();
        peers.put("c", at(5, 1));
        assertThat(compare()).isEmpty();
        assertThat(check.isDisputed()).isFalse();
    }

    @Test
    void anEarlierAgreementHidesNoDispute() {
        own = new Digests(List.of(sample(6, 1), sample(5, 1)), -1);
        peers.putAll(Map.of("b", new Digests(List.of(sample(6, 2), sample(5, 1)), -1), "c", at(5, 1)));
        assertThat(compare()).isEmpty();
        assertThat(check.isDisputed()).isTrue();
    }

    @Test
    void onlyVotersAtTheVerySameEntryCount() {
        var otherHistory = new Digests(List.of(new Digests.Sample(new LogLineage.Mark(1, 99, 5), 2)), -1);
        peers.putAll(Map.of("b", at(6, 2), "c", otherHistory, "d", at(5, 2), "e", at(5, 2)));
        assertThat(compare()).isEmpty();
        assertThat(check.isDisputed()).isFalse();
    }

    @Test
    void anArrivalIsContradictedByTheEarlierVotersThatCanTell() {
        own = new Digests(List.of(sample(6, 1), sample(5, 1)), -1);
        assertThat(DigestVerdict.isContradicted(own, List.of(at(5, 2), at(4, 1), Digests.NONE)))
                .isTrue();
        assertThat(DigestVerdict.isContradicted(own, List.of(new Digests(List.of(sample(6, 2), sample(5, 1)), -1))))
                .isTrue();
        assertThat(DigestVerdict.isContradicted(own, List.of(at(5, 2), at(6, 1))))
                .isFalse();
        assertThat(DigestVerdict.isContradicted(own, List.of(at(4, 2)))).isFalse();
    }

    @Test
    void aLearnerHasNoVote() {
        group = group.settledOn(List.of("b"));
        peers.put("b", at(5, 2));
        assertThat(compare()).contains(entry(5));
    }

    @Test
    void aRebuildWaitsForSnapshotsFromAfterTheDifferenceAndASecondOneLonger() {
        peers.putAll(Map.of("b", at(5, 2), "c", at(5, 2)));
        assertThat(compare()).isPresent();
        assertThat(check.letsItOpen(group)).isFalse();
        peers.replaceAll((_, digests) -> new Digests(digests.samples(), 5));
        nowNanos += ConsistencyCheck.EVERY.toNanos();
        assertThat(check.letsItOpen(group)).isTrue();

        check.begin();
        assertThat(compare()).isPresent();
        assertThat(check.letsItOpen(group)).isFalse();
        nowNanos += ConsistencyCheck.PAUSE_AFTER_THE_SECOND.toNanos();
        assertThat(check.letsItOpen(group)).isTrue();
    }

    @Test
    void aRestartForgetsNeitherTheDifferenceNorThoseBefore() {
        check.recall(1, true);
        peers.putAll(Map.of("b", at(5, 2), "c", at(5, 2)));
        nowNanos += ConsistencyCheck.PAUSE_AFTER_THE_SECOND.toNanos();
        assertThat(check.letsItOpen(group)).isFalse();
        peers.replaceAll((_, _) -> new Digests(List.of(sample(9, 2)), 5));
        nowNanos += ConsistencyCheck.EVERY.toNanos();
        assertThat(check.letsItOpen(group)).isTrue();

        check.recall(1, true);
        peers.replaceAll((_, digests) -> new Digests(digests.samples(), 9));
        assertThat(check.letsItOpen(group)).isFalse();
    }

    @Test
    void replicasAreComparedBeforeAnUpgradeIsFinished() {
        WireLevel.startProcessAt(WireLevel.LEAST_SHARED);
        try {
            Codec<Digests> codec = Codec.of(Digests.class);
            Digests sent = codec.decode(codec.encode(at(5, 2)));
            peers.putAll(Map.of("b", sent, "c", sent));
            assertThat(compare()).contains(entry(5));
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }

    /** As after an accepted loss. */
    @Test
    void butNotForPeersThatLackTheEntry() {
        peers.putAll(Map.of("b", at(5, 2), "c", at(5, 2)));
        assertThat(compare()).isPresent();
        peers.putAll(Map.of("b", at(4, 2), "c", Digests.NONE));
        assertThat(check.letsItOpen(group)).isTrue();
    }

    private Optional<LogLineage.Mark> compare() {
        nowNanos += ConsistencyCheck.EVERY.toNanos();
        assertThat(check.poll(group, () -> own)).isEmpty();
        return check.poll(group, () -> own);
    }

    private CompletableFuture<Map<String, Digests>> ask() {
        asked++;
        return CompletableFuture.completedFuture(Map.copyOf(peers));
    }

    private long nanoTime() {
        return nowNanos;
    }

    private static Digests at(long index, long digest) {
        return new Digests(List.of(sample(index, digest)), -1);
    }

    private static Digests.Sample sample(long index, long digest) {
        return new Digests.Sample(entry(index), digest);
    }

    private static LogLineage.Mark entry(long index) {
        return new LogLineage.Mark(1, 0, index);
    }
}
