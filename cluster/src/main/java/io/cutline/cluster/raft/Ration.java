package io.cutline.cluster.raft;

import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;

/** What one follower may be given of its leader's log, so that it does no harm wherever a fault cuts its own log short. */
record Ration(RaftServer.Division leader, String node, Collection<Replicator> replicators) {
    /**
     * The first index that it may not have yet. While the voters change, one that is joining or leaving cannot lead. If
     * its log were the best, nobody else could either, so it trails both the leader's disk and a follower that can.
     */
    long end() {
        long end = leader.getRaftLog().getNextIndex();
        Voters voters = RatisRun.votersIn(leader.getRaftConf());
        if (voters.previous().isEmpty() || voters.isEligible(node)) {
            return end;
        }
        long heldByAnHeir = replicators.stream()
                .filter(other -> other.isCurrent() && voters.isEligible(other.node()))
                .mapToLong(Replicator::matchIndex)
                .max()
                .orElse(end);
        return 1 + Math.min(heldByAnHeir, leader.getRaftLog().getFlushIndex());
    }

    /**
     * An old entry that makes the follower the only voter is sent with today's voters instead. A copy that was refilled
     * just that far would otherwise elect itself, ask nobody, and lead with a fraction of the log.
     */
    LogEntryProto withoutTimeAlone(LogEntryProto entry) {
        RaftConfigurationProto old = entry.getConfigurationEntry();
        boolean past = entry.getIndex() < leader.getRaftConf().getLogEntryIndex();
        if (!past || !(isAloneIn(old.getPeersList()) || isAloneIn(old.getOldPeersList()))) {
            return entry;
        }
        return entry.toBuilder()
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(leader.getRaftConf().getCurrentPeers().stream()
                                .map(RaftPeer::getRaftPeerProto)
                                .toList()))
                .build();
    }

    private boolean isAloneIn(List<RaftPeerProto> peers) {
        return peers.size() == 1 && peers.getFirst().getId().toStringUtf8().equals(node);
    }
}
