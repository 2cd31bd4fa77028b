package io.cutline.cluster.recovery;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.placement.SplitPlanner;
import io.cutline.cluster.raft.Machine;
import io.cutline.cluster.raft.Splittable;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.settings.NodeSetting;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's steps in the split of its group. Any later leader carries on from what the metadata and the log show.
 *
 * <ol>
 *   <li>It has the metadata record where the group is to split.
 *   <li>It appends the seal. From that entry on the group takes no write and answers no read. Cuts go on, at its last numbers.
 *   <li>Once a majority of the voters have their shards on disk as of the seal, it has the metadata put the children in the
 *       group's place. Each node then moves its shards to them, and they elect leaders.
 * </ol>
 */
final class Splitter {
    private static final Logger LOG = LoggerFactory.getLogger(Splitter.class);
    private static final Duration ASK_EVERY = Duration.ofMillis(20);
    private static final Duration AFTER_PROPOSAL = Duration.ofMillis(500);

    /** How long writes wait for the replicas beyond a majority, which saves copying the shards to them. */
    private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A node that takes longer than this to answer gets no grace. */
    private static final long QUIET_NANOS = Duration.ofMillis(300).toNanos();

    /** A leader looks at its role and its orders again after this long. */
    private static final long STEP_NANOS = Duration.ofSeconds(5).toNanos();

    /** Says whether the group could split now. It may ask other nodes. */
    interface Readiness {
        boolean holds() throws InterruptedException;
    }

    private record Question(CompletableFuture<Map<String, ReplicaReport>> answer, long sentNanos) {}

    private final Splittable replica;
    private final ReplicaCommands orders;
    private final ReplicaManager.Context context;
    private final SplitDemand demand =
            new SplitDemand(NodeSetting.SPLIT_DOCUMENTS.value(), NodeSetting.SPLIT_WRITES.value());
    private final RandomGenerator random = new SecureRandom();

    Splitter(Splittable replica, ReplicaCommands orders, ReplicaManager.Context context) {
        this.replica = replica;
        this.orders = orders;
        this.context = context;
    }

    /** A follower that catches up applies writes faster than they came. */
    void forgetLoad() {
        demand.forget();
    }

    /** False if there is no split to propose. */
    boolean beginIfDue(GroupInfo group, Readiness ready) throws InterruptedException {
        int wanted = demand.groupsFor(
                Arrays.stream(replica.documentCounts()).sum(), replica.writeCount(), System.nanoTime());
        ClusterState state = context.metadata().state();
        List<Integer> shards = state.indexOf(group)
                .map(index -> SplitPlanner.plan(state, index, group, wanted))
                .orElse(List.of());
        if (shards.isEmpty() || !ready.holds()) {
            return false;
        }
        LOG.info("Group {} should split at shards {}", group.id(), shards);
        propose(new Command.BeginSplit(group, shards), group);
        return true;
    }

    /** The replicas checkpoint first, while writes go on, so that little is left to flush when those wait. */
    void seal(GroupInfo group, long term) throws InterruptedException {
        orders.await(context.peers().checkpoint(group.id(), group.members()), group);
        LOG.info("Sealing group {}", group.id());
        orders.await(replica.appendSeal(term), group);
        orders.wake();
    }

    void finish(GroupInfo group, Machine.Position seal) throws InterruptedException {
        SealWatch watch = new SealWatch(group, GRACE_NANOS);
        Map<String, Question> asked = new HashMap<>();
        for (long start = System.nanoTime(); !watch.isOver(System.nanoTime()); orders.rest(ASK_EVERY)) {
            if (!orders.group().equals(Optional.of(group))
                    || (System.nanoTime() - start > STEP_NANOS && !watch.hasMajority())) {
                return;
            }
            for (String node : watch.unsealed()) {
                Question question = asked.computeIfAbsent(
                        node,
                        _ -> new Question(context.peers().askPeers(List.of(node), group.id()), System.nanoTime()));
                if (node.equals(context.self())) {
                    watch.heard(node, replica.durableSeal().equals(Optional.of(seal)), true);
                } else if (question.answer().isDone()) {
                    asked.remove(node);
                    Optional<ReplicaReport.Running> running = Optional.ofNullable(
                                    question.answer().join().get(node))
                            .flatMap(ReplicaReport::running);
                    watch.heard(
                            node,
                            running.flatMap(ReplicaReport.Running::durableSeal).equals(Optional.of(seal)),
                            running.isPresent());
                } else if (System.nanoTime() - question.sentNanos() > QUIET_NANOS) {
                    watch.heard(node, false, false);
                }
            }
        }
        List<GroupInfo> children = group.children(seal.term(), seal.index(), random);
        LOG.info(
                "Splitting group {} into {}",
                group.id(),
                children.stream().map(GroupInfo::id).toList());
        propose(new Command.FinishSplit(group, children), group);
    }

    private void propose(Command command, GroupInfo group) throws InterruptedException {
        CompletableFuture<?> answered = context.metadata().submit(command);
        try {
            orders.await(answered, group);
        } catch (CutlineException e) {
            // The change that it asked for may well come before the answer.
            if (e.code() != ErrorCode.CANCELLED) {
                throw e;
            }
        }
        if (orders.group().equals(Optional.of(group))) {
            orders.rest(AFTER_PROPOSAL);
        }
    }
}
