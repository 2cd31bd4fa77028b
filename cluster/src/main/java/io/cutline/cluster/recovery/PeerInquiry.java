package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Holdings;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.recovery.ReplicaDecision.Place;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.CommitMark;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/** Asks a replica's peers what {@link ReplicaLife} wants to know of them. It blocks the replica's thread. */
record PeerInquiry(ReplicaFiles files, ReplicaCalls calls, ReplicaCommands orders) {
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    /** For a peer that has logged the last entry, and has yet to apply it. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    boolean haveLeader(GroupInfo group) throws InterruptedException {
        return ask(group).haveLeader();
    }

    boolean haveEveryWrite(GroupInfo group, boolean isDamaged) throws InterruptedException {
        // What a replica held before a rescue, an operator has given up.
        long committed = isDamaged && !files.marked(group).predatesRescue()
                ? CommitMark.of(ReplicaFolder.logIn(files.folder().path(), group))
                : CommitMark.NONE;
        return ask(group).haveEveryWrite(committed);
    }

    private PeerReports ask(GroupInfo group) throws InterruptedException {
        return new PeerReports(group, orders.await(calls.askPeers(group.voterHosts(), files.id()), group));
    }

    /** False after an accepted loss, say, or when the metadata has forgotten a move. Peers that do not answer count as behind. */
    boolean contain(Place place, GroupInfo group) throws InterruptedException {
        Path path = files.at(place).path();
        long committed = CommitMark.of(ReplicaFolder.logIn(path, group));
        Supplier<PeerReports> ask = () -> new PeerReports(
                group, calls.askPeers(group.voterHosts(), files.id()).join());
        if (group.shardCount() == 0) {
            return ask.get().reach(committed);
        }
        // The mark trails what was acknowledged. Raft keeps such writes, unless it has gone on without this copy of
        // them.
        boolean wasGivenUp = place == Place.ASIDE
                || files.marked(group).predatesRescue()
                || files.folder().has(Mark.AHEAD);
        Holdings holdings;
        try {
            holdings = Holdings.in(
                    path, files.id(), wasGivenUp || committed == CommitMark.NONE ? Long.MAX_VALUE : committed);
        } catch (IOException unknown) {
            return false;
        }
        long start = System.nanoTime();
        PeerReports peers = ask.get();
        while (!peers.contain(holdings)
                && peers.areAboutToApply(holdings.lastIndex())
                && System.nanoTime() - start < PATIENCE.toNanos()) {
            Thread.sleep(LOOK_EVERY);
            peers = ask.get();
        }
        return peers.contain(holdings) && peers.reach(committed);
    }
}
