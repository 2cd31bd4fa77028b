package io.cutline.metadata;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A run of one index's shards that share a Raft log, and so a leader and a set of nodes.
 *
 * @param members the nodes that hold its voting replicas
 * @param target the nodes that should. It differs from {@code members} while a replica moves. The first should lead
 * @param abandoned nodes of a target that was given up. They may have become voters, so they keep their replicas until the
 *     move ends
 * @param started false until it has had a leader. Before that it holds no write
 * @param generation rises with each plan for it, and so tells two attempts at one move apart
 */
public record GroupInfo(
        UUID id,
        int firstShard,
        int shardCount,
        List<String> members,
        List<String> target,
        List<String> abandoned,
        Learners learners,
        boolean started,
        Rescue rescue,
        @Since(8) @Added(tag = 0) long generation) {
    /** More voters would slow every write, and a recovery election waits for all of them. */
    public static final int MAX_VOTERS = 3;

    /**
     * The last time that an operator made the group go on without a majority. Any other replica from before then may hold writes that the
     * group has dropped.
     *
     * @param number rises with each, from 1 on
     * @param excused an accepted loss left the group one member, and it has had no second since
     * @param returnsToOne how often the metadata has since gone back to one voter, with nothing lost
     * @param salvaged the one survivor is to make a replica of what can be kept of its files
     */
    public record Rescue(
            int number,
            List<String> survivors,
            @Added(tag = 0) boolean excused,
            @Added(tag = 1) int returnsToOne,
            @Added(tag = 10) boolean salvaged) {
        public static final Rescue NONE = new Rescue(0, List.of(), false, 0, false);

        private static final Comparator<Rescue> BY_AGE =
                Comparator.comparingInt(Rescue::number).thenComparingInt(Rescue::returnsToOne);
    }

    /** A group that is as it was first planned. */
    public GroupInfo(
            UUID id,
            int firstShard,
            int shardCount,
            List<String> members,
            List<String> target,
            List<String> abandoned,
            Learners learners,
            boolean started,
            Rescue rescue) {
        this(id, firstShard, shardCount, members, target, abandoned, learners, started, rescue, 0);
    }

    /** A started group. */
    public GroupInfo(UUID id, int firstShard, int shardCount, List<String> members, List<String> target) {
        this(id, firstShard, shardCount, members, target, List.of(), Learners.NONE, true, Rescue.NONE);
    }

    public static GroupInfo unstarted(UUID id, int firstShard, int shardCount, List<String> members) {
        return new GroupInfo(
                id, firstShard, shardCount, members, members, List.of(), Learners.NONE, false, Rescue.NONE);
    }

    /** Whether an empty group may take its place. {@code doubtful} are those whose start the metadata may have forgotten. */
    public boolean isReplaceable(Set<UUID> doubtful) {
        return !started && !doubtful.contains(id);
    }

    public boolean holds(int shard) {
        return shard >= firstShard && shard < firstShard + shardCount;
    }

    /** The nodes that can serve reads of this group: its voters, and then the learners that have been filled. */
    public List<String> readers() {
        return learners.members().isEmpty() ? members : join(members, learners.members());
    }

    /** The nodes that should have a replica, voters first. */
    public List<String> planned() {
        return learners.target().isEmpty() ? target : join(target, learners.target());
    }

    /** Whether the node is one of the {@link #hosts}. */
    public boolean isOn(String node) {
        return members.contains(node)
                || target.contains(node)
                || abandoned.contains(node)
                || learners.members().contains(node)
                || learners.target().contains(node);
    }

    /** Every node that may have a replica now. */
    public List<String> hosts() {
        return join(voterHosts(), learners.hosts());
    }

    private static List<String> join(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    /** Every node that may have a voting replica now. */
    public List<String> voterHosts() {
        return Stream.of(members, target, abandoned)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Those of its voters that are among these nodes, if they may be a quorum. Otherwise none. */
    public List<String> quorumAmong(Predicate<String> nodes) {
        List<String> among = voterHosts().stream().filter(nodes).toList();
        return started && among.size() >= smallestQuorum() ? among : List.of();
    }

    /**
     * The voters that have not heard some news, if they may be a quorum without it. Otherwise none.
     *
     * @param isSupplanting such a node cannot speak for its predecessor, which may make a quorum with the rest
     */
    public List<String> unawareQuorum(Predicate<String> hasHeard, Predicate<String> isSupplanting) {
        return quorumAmong(hasHeard.negate().or(isSupplanting)).stream()
                .filter(hasHeard.negate())
                .toList();
    }

    /**
     * A move adds voters before it removes any, so they are never fewer than at its start or at its end. A target that was given
     * up may have left two, whose quorum is that of three. A move from several voters to one is never given up.
     */
    private int smallestQuorum() {
        return Math.min(members.size(), target.size()) / 2 + 1;
    }

    /** Each return to one member is counted in the rescue. So if this holds, {@code other} is the older, whatever else it says. */
    public boolean hasOutgrown(GroupInfo other) {
        return members.size() > 1 && other.members.size() == 1 && Rescue.BY_AGE.compare(rescue, other.rescue) >= 0;
    }

    /** Whether the log of this node's replica may name no other voter. */
    public boolean mayBeAloneOn(String node) {
        return members.equals(List.of(node)) || target.equals(List.of(node));
    }

    public boolean isShrinkingToOne() {
        return members.size() > 1 && target.size() == 1;
    }

    /** This group when its move has ended. The metadata's return to one voter is counted, or it would seem outgrown. */
    public GroupInfo arrived() {
        int returns = rescue.returnsToOne() + (shardCount == 0 && isShrinkingToOne() ? 1 : 0);
        return settledOn(target)
                .with(new Rescue(rescue.number(), rescue.survivors(), false, returns, false))
                .excusedIf(rescue.excused());
    }

    /** Whether the voters are changing. */
    public boolean moving() {
        return !abandoned.isEmpty() || members.size() != target.size() || !members.containsAll(target);
    }

    /** This group, started and at rest on these nodes. */
    public GroupInfo settledOn(List<String> nodes) {
        return new GroupInfo(
                        id,
                        firstShard,
                        shardCount,
                        nodes,
                        nodes,
                        List.of(),
                        learners.promoted(nodes),
                        true,
                        rescue,
                        generation)
                .excusedIf(rescue.excused());
    }

    /** If this group has one member, says whether an operator has chosen to go on with it alone. */
    public GroupInfo excusedIf(boolean chosen) {
        return with(new Rescue(
                rescue.number(),
                rescue.survivors(),
                chosen && members.size() == 1,
                rescue.returnsToOne(),
                rescue.salvaged()));
    }

    private GroupInfo with(Rescue marked) {
        return new GroupInfo(
                id, firstShard, shardCount, members, target, abandoned, learners, started, marked, generation);
    }

    /** Learners may hold writes that the survivors lack, so they are dropped with the other replicas. */
    public GroupInfo rescuedOn(List<String> survivors) {
        return rescuedOn(survivors, rescue.number() + 1);
    }

    public GroupInfo rescuedOn(List<String> survivors, int number) {
        return new GroupInfo(
                id,
                firstShard,
                shardCount,
                survivors,
                survivors,
                List.of(),
                Learners.NONE,
                true,
                new Rescue(number, survivors, false, 0, false),
                generation);
    }

    public GroupInfo salvagedOn(String node) {
        GroupInfo rescued = rescuedOn(List.of(node));
        return rescued.with(new Rescue(rescued.rescue.number(), rescued.members, false, 0, true));
    }

    public GroupInfo movingTo(List<String> nodes) {
        List<String> left = voterHosts().stream()
                .filter(node -> !members.contains(node) && !nodes.contains(node))
                .toList();
        return new GroupInfo(
                id,
                firstShard,
                shardCount,
                members,
                nodes,
                left,
                learners.promoting(nodes),
                started,
                rescue,
                generation);
    }

    public GroupInfo withLearners(Learners changed) {
        return new GroupInfo(
                id, firstShard, shardCount, members, target, abandoned, changed, started, rescue, generation);
    }

    /** As it is for all that counts or places replicas. */
    public GroupInfo withoutGuests() {
        return learners.guests().isEmpty() ? this : withLearners(learners.withoutGuests());
    }

    GroupInfo inGeneration(long next) {
        return new GroupInfo(id, firstShard, shardCount, members, target, abandoned, learners, started, rescue, next);
    }
}
