package io.cutline.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.Holdings;
import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.data.Remains;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.CommitMark;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine.Position;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** When an empty replica may open, in a group without a leader that is moving from c to d. */
class PeerReportsTest {
    private static final List<String> BEFORE = List.of("a", "b", "c");
    private static final List<String> DURING = List.of("a", "b", "c", "d");
    private static final GroupInfo MOVING = new GroupInfo(new UUID(0, 1), 0, 1, BEFORE, List.of("a", "b", "d"));
    private static final ReplicaReport WIPED = new ReplicaReport(false, Optional.empty(), false, "");

    private static ReplicaReport open(boolean intact, List<String> voters, long syncedIndex) {
        var status = new RaftReplica.Status(RaftReplica.Role.RECOVERING, 1, Optional.empty(), voters, -1, -1);
        var running = new ReplicaReport.Running(
                status, false, -1, new long[1], false, Optional.of(syncedIndex), Optional.empty());
        return new ReplicaReport(intact, Optional.of(running), false, "");
    }

    private static boolean mayOpenBeside(ReplicaReport b, ReplicaReport c, ReplicaReport d) {
        return new PeerReports(MOVING, Map.of("b", b, "c", c, "d", d)).haveEveryWrite(CommitMark.NONE);
    }

    @Test
    void oneLostDiskNeedsNoOperatorAtAnyStep() {
        ReplicaReport before = open(true, BEFORE, 9);
        ReplicaReport during = open(true, DURING, 9);
        assertThat(mayOpenBeside(before, before, WIPED)).isTrue();
        assertThat(mayOpenBeside(during, during, open(false, BEFORE, 8))).isTrue();
        assertThat(mayOpenBeside(open(true, MOVING.target(), 9), during, during))
                .isTrue();
    }

    @Test
    void theFirstOfSeveralNewcomersMayLoseItsDisk() {
        ReplicaReport during = open(true, DURING, 9);
        GroupInfo group = MOVING.movingTo(List.of("d", "e", "f"));
        assertThat(new PeerReports(group, Map.of("a", during, "b", during, "c", during))
                        .haveEveryWrite(CommitMark.NONE))
                .isTrue();
    }

    @Test
    void aVoterThatMayHaveLeftDoesNotMakeUpForASecondLostDisk() {
        ReplicaReport during = open(true, DURING, 9);
        assertThat(mayOpenBeside(WIPED, during, during)).isFalse();
        assertThat(mayOpenBeside(during, during, WIPED)).isFalse();
    }

    /** The damaged replica had committed entry 10 of term 1, and has a flaw at 6. Its peer has another term's entries from 7 on. */
    @Test
    void expectedToFailALongerLogOfAnotherTermDoesNotContainWhatLiesPastAFlaw() {
        LogLineage shared = new LogLineage(0, List.of()).then(new Position(1, 5), 100);
        var status = new RaftReplica.Status(RaftReplica.Role.FOLLOWER, 2, Optional.empty(), BEFORE, 12, 12);
        var running =
                new ReplicaReport.Running(status, false, 12, new long[1], false, Optional.of(12L), Optional.empty());
        var remains = new Remains(shared.then(new Position(2, 7), 200).then(new Position(2, 12), 300), true);
        var peer = new ReplicaReport(true, Optional.of(running), false, "", Optional.of(remains), false, false);
        var peers = new PeerReports(MOVING, Map.of("b", peer));

        assertThat(peers.contain(new Holdings(shared, 5, 5)) && peers.reach(10)).isTrue();
    }

    @Test
    void aReplicaThatHasNotOpenedMayYetProveDamaged() {
        ReplicaReport unchecked = new ReplicaReport(true, Optional.empty(), false, "");
        assertThat(mayOpenBeside(open(true, BEFORE, 9), unchecked, WIPED)).isFalse();
    }
}
