package io.cutline.raft;

import io.cutline.raft.recovery.Voters;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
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

    /** The entry as the follower should get it: see {@link Voters#standInFor}. */
    LogEntryProto fitToEndItsLog(LogEntryProto entry) {
        RaftConfiguration today = leader.getRaftConf();
        if (!entry.hasConfigurationEntry() || entry.getIndex() >= today.getLogEntryIndex()) {
            return entry;
        }
        return votersIn(entry)
                .standInFor(node, RatisRun.votersIn(today))
                .map(voters -> entry.toBuilder()
                        .setConfigurationEntry(RatisRun.configurationOf(voters))
                        .build())
                .orElse(entry);
    }

    static Voters votersIn(LogEntryProto entry) {
        RaftConfigurationProto named = entry.getConfigurationEntry();
        return new Voters(names(named.getPeersList()), names(named.getOldPeersList()));
    }

    private static List<String> names(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).toList();
    }
}
