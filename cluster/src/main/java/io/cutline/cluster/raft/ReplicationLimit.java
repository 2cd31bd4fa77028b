package io.cutline.cluster.raft;

import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;

/** What one follower may be given of its leader's log, so that it does no harm wherever a fault cuts its own log short. */
final class ReplicationLimit {
    private final RaftServer.Division leader;
    private final String node;
    private final Collection<Replicator> replicators;
    private final ReconfigurationLimit trailing;

    ReplicationLimit(RaftServer.Division leader, String node, Collection<Replicator> replicators) {
        this.leader = leader;
        this.node = node;
        this.replicators = replicators;
        trailing = new ReconfigurationLimit(node, RatisRun.votersIn(leader.getRaftConf()));
    }

    /** The first index that it may not have yet. */
    long end() {
        long end = leader.getRaftLog().getNextIndex();
        RaftConfiguration configuration = leader.getRaftConf();
        Voters voters = RatisRun.votersIn(configuration);
        if (!trailing.appliesUnder(voters)) {
            return end;
        }
        List<ReconfigurationLimit.Follower> followers = replicators.stream()
                .filter(Replicator::isCurrent)
                .map(Replicator::progress)
                .toList();
        return trailing.end(
                voters,
                configuration.getLogEntryIndex(),
                followers,
                leader.getRaftLog().getFlushIndex());
    }

    /**
     * An old entry that makes the follower the only voter is sent with today's voters instead. A replica that was refilled
     * just that far would otherwise elect itself, ask nobody, and lead with a fraction of the log.
     */
    LogEntryProto withoutTimeAlone(LogEntryProto entry) {
        RaftConfigurationProto old = entry.getConfigurationEntry();
        boolean past = entry.getIndex() < leader.getRaftConf().getLogEntryIndex();
        if (!past || !new Voters(names(old.getPeersList()), names(old.getOldPeersList())).hasAlone(node)) {
            return entry;
        }
        return entry.toBuilder()
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(leader.getRaftConf().getCurrentPeers().stream()
                                .map(RaftPeer::getRaftPeerProto)
                                .toList()))
                .build();
    }

    private static List<String> names(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).toList();
    }
}
