package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.net.health.PeerHealth;
import io.cutline.raft.recovery.Incumbents;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Machine.Position;
import io.cutline.raft.recovery.Voters;
import io.cutline.simulation.SimNode;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Stands in for Ratis where calls are charged for. It is Raft among fixed voters with sound disks, and sends what the real replicas send,
 * as often. Its checks of leadership are the real ones, and so are the verdicts on which a follower takes over.
 */
public final class CallingRaft implements RaftHost {
    private static final RaftSettings SETTINGS = RaftSettings.DEFAULT;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final int MOST_ENTRIES = 500;

    record Entry(long term, byte[] bytes) {}

    record Append(UUID group, long term, Position previous, List<Entry> entries, long commit) {}

    record Vote(UUID group, long term, Position last, boolean trial) {}

    record Word(long term, boolean agreed, int entries) {}

    private static final Rpc<Append, Word> APPEND = Rpc.of("raft.append", Rpc.Lane.WRITE, Append.class, Word.class);
    private static final Rpc<Vote, Word> VOTE = Rpc.of("raft.vote", Rpc.Lane.CONTROL, Vote.class, Word.class);

    /** What a replica keeps through a restart. */
    public static final class Disk {
        private final List<Entry> log = new ArrayList<>();
        private long term;
    }

    private final SimNode node;
    private final PeerHealth health;
    private final RandomGenerator random;
    private final Map<UUID, Disk> disks;
    private final Map<String, CallingRaft> hosts;
    private final Map<UUID, Member> members = new LinkedHashMap<>();
    private final TermChecks termChecks;

    /** @param hosts those of all nodes, which it joins */
    public CallingRaft(
            SimNode node,
            PeerHealth health,
            RandomGenerator random,
            Map<UUID, Disk> disks,
            Map<String, CallingRaft> hosts) {
        this.hosts = hosts;
        hosts.put(node.self(), this);
        this.node = node;
        this.health = health;
        this.random = random;
        this.disks = disks;
        termChecks = new TermChecks(
                health.transport(),
                node,
                health::askOtherVotersAfter,
                (group, _) ->
                        members.containsKey(group) ? OptionalLong.of(disks.get(group).term) : OptionalLong.empty());
        node.serve(
                APPEND,
                (from, append) ->
                        CompletableFuture.completedFuture(member(append.group()).take(from, append)));
        node.serve(
                VOTE,
                (from, vote) ->
                        CompletableFuture.completedFuture(member(vote.group()).vote(vote)));
    }

    private Member member(UUID group) {
        return Optional.ofNullable(members.get(group))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("no such replica"));
    }

    @Override
    public RaftReplica open(
            UUID group, Path folder, List<String> voters, Machine machine, Consumer<Throwable> onFailure) {
        Member member = new Member(group, voters, machine);
        members.put(group, member);
        node.repeat(SETTINGS.heartbeat(), member::upkeep);
        return (RaftReplica) Proxy.newProxyInstance(
                RaftReplica.class.getClassLoader(),
                new Class<?>[] {RaftReplica.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "role" -> member.status().role();
                    case "hasKeptItsHistorySince" -> true;
                    default -> method.invoke(member, arguments);
                });
    }

    @Override
    public void close() {}

    private final class Member implements LeaderLog {
        private final UUID group;
        private final List<String> voters;
        private final List<String> others;
        private final Machine machine;
        private final Disk disk;
        private final Map<Long, CompletableFuture<Object>> submitted = new HashMap<>();
        private List<Feed> feeds = List.of();
        private Optional<String> leader = Optional.empty();
        private long applied = -1;
        private long heardNanos = node.nanoTime() - SETTINGS.electionTimeout().toNanos();
        private long standAtNanos;
        private boolean standing;

        Member(UUID group, List<String> voters, Machine machine) {
            this.group = group;
            this.voters = voters;
            this.machine = machine;
            others = voters.stream().filter(voter -> !voter.equals(node.self())).toList();
            disk = disks.computeIfAbsent(group, _ -> new Disk());
            putOffStanding();
        }

        private Position at(long index) {
            return index < 0
                    ? Position.NONE
                    : new Position(disk.log.get((int) index).term(), index);
        }

        private Position last() {
            return at(disk.log.size() - 1);
        }

        @Override
        public RaftReplica.Status status() {
            boolean ready = !feeds.isEmpty() && at(applied).term() == disk.term;
            return new RaftReplica.Status(
                    ready ? RaftReplica.Role.LEADER : RaftReplica.Role.FOLLOWER,
                    disk.term,
                    leader,
                    voters,
                    applied,
                    applied);
        }

        @Override
        public CompletableFuture<Object> submit(long term, byte[] entry) {
            if (feeds.isEmpty() || term != disk.term) {
                return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("it does not lead"));
            }
            disk.log.add(new Entry(term, entry));
            feeds.forEach(Feed::plan);
            return submitted.computeIfAbsent(last().index(), _ -> new CompletableFuture<>());
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long term) {
            return feeds.isEmpty() || term != disk.term
                    ? CompletableFuture.completedFuture(false)
                    : termChecks.confirm(
                            group, term, new Voters(voters, List.of()), Incumbents.NONE, SETTINGS.electionTimeout());
        }

        private void putOffStanding() {
            standAtNanos = node.nanoTime()
                    + random.nextLong(
                            SETTINGS.electionTimeout().toNanos(),
                            SETTINGS.longestElectionTimeout().toNanos());
        }

        void upkeep() {
            health.watchVoters(voters);
            if (!feeds.isEmpty() || standing) {
                return;
            }
            if (leader.isPresent()
                    && !health.alliesAgainst(leader.get(), voters).isEmpty()) {
                // Real followers compare their logs first, and so choose the same heir.
                Member heir = voters.stream()
                        .filter(voter -> !voter.equals(leader.get())
                                && !health.peer(voter).isDead())
                        .map(voter -> hosts.get(voter).members.get(group))
                        .filter(Objects::nonNull)
                        .max(Comparator.comparing(Member::last))
                        .orElseThrow();
                if (heir.equals(this)) {
                    canvass(false);
                }
            } else if (disk.term == 0 ? voters.getFirst().equals(node.self()) : node.nanoTime() > standAtNanos) {
                canvass(true);
            }
        }

        /** A new group needs every voter. */
        private void canvass(boolean trial) {
            long term = disk.term + 1;
            int needed = term == 1 ? others.size() : voters.size() / 2;
            if (!trial) {
                enter(term);
            }
            putOffStanding();
            standing = true;
            int[] agreed = {0};
            int[] answered = {0};
            for (String other : others) {
                health.transport()
                        .call(other, VOTE, new Vote(group, term, last(), trial), SETTINGS.electionTimeout())
                        .whenComplete((word, failure) -> {
                            standing = ++answered[0] < others.size();
                            if (failure != null || !word.agreed() || ++agreed[0] != needed) {
                                return;
                            }
                            if (trial && disk.term == term - 1) {
                                canvass(false);
                            } else if (!trial && disk.term == term) {
                                leader = Optional.of(node.self());
                                feeds = others.stream().map(Feed::new).toList();
                                submit(term, new byte[0]);
                            }
                        });
            }
        }

        /** It votes only as it enters a term, and so once in each. */
        Word vote(Vote vote) {
            boolean hearsLeader = !feeds.isEmpty()
                    || node.nanoTime() - heardNanos < SETTINGS.electionTimeout().toNanos();
            boolean agreed =
                    vote.term() > disk.term && vote.last().compareTo(last()) >= 0 && !(vote.trial() && hearsLeader);
            if (!vote.trial()) {
                enter(vote.term());
            }
            if (agreed) {
                putOffStanding();
            }
            return new Word(disk.term, agreed, disk.log.size());
        }

        private void enter(long term) {
            if (term > disk.term) {
                disk.term = term;
                feeds = List.of();
                leader = Optional.empty();
                List<CompletableFuture<Object>> lost = List.copyOf(submitted.values());
                submitted.clear();
                lost.forEach(entry -> entry.completeExceptionally(ErrorCode.UNAVAILABLE.error("it was deposed")));
            }
        }

        Word take(String from, Append append) {
            enter(append.term());
            long index = append.previous().index();
            if (append.term() == disk.term) {
                leader = Optional.of(from);
                heardNanos = node.nanoTime();
                putOffStanding();
            }
            if (append.term() < disk.term
                    || index >= disk.log.size()
                    || !at(index).equals(append.previous())) {
                return new Word(disk.term, false, disk.log.size());
            }
            for (Entry entry : append.entries()) {
                if (++index == disk.log.size() || at(index).term() != entry.term()) {
                    disk.log.subList((int) index, disk.log.size()).clear();
                    disk.log.add(entry);
                }
            }
            applyThrough(Math.min(index, append.commit()));
            return new Word(disk.term, true, disk.log.size());
        }

        private void applyThrough(long index) {
            while (applied < index) {
                Position position = at(++applied);
                byte[] entry = disk.log.get((int) applied).bytes();
                Object result = entry.length == 0 ? position : Futures.unchecked(() -> machine.apply(position, entry));
                Optional.ofNullable(submitted.remove(position.index())).ifPresent(waiting -> waiting.complete(result));
            }
        }

        /** As a {@link Replicator}: one append under way at a time. */
        private final class Feed {
            private final String follower;
            private final long term = disk.term;
            private int next = disk.log.size();
            private long matched = -1;
            private long toldCommit = -1;
            private long sentNanos;
            private boolean sending;
            private Scheduler.Timer timer = () -> {};

            Feed(String follower) {
                this.follower = follower;
            }

            void plan() {
                timer.cancel();
                if (sending || term != disk.term) {
                    return;
                }
                if (next < disk.log.size()) {
                    send();
                } else {
                    Duration pause = applied > toldCommit ? health.timings().commitLinger() : SETTINGS.heartbeat();
                    timer = node.schedule(pause.minusNanos(node.nanoTime() - sentNanos), this::send);
                }
            }

            private void send() {
                if (term != disk.term) {
                    return;
                }
                int end = Math.min(disk.log.size(), next + (matched == next - 1 ? MOST_ENTRIES : 0));
                var append = new Append(group, term, at(next - 1), List.copyOf(disk.log.subList(next, end)), applied);
                sending = true;
                sentNanos = node.nanoTime();
                health.transport()
                        .call(follower, APPEND, append, Duration.ofSeconds(5))
                        .whenComplete((word, failure) -> {
                            if (failure != null) {
                                matched = -2;
                                node.schedule(RETRY_PAUSE, this::send);
                                return;
                            }
                            sending = false;
                            enter(word.term());
                            if (term == disk.term) {
                                toldCommit = append.commit();
                                next = word.agreed() ? end : Math.min(next - 1, word.entries());
                                matched = word.agreed() ? end - 1 : -2;
                                commit();
                            }
                        });
            }
        }

        private void commit() {
            long index = feeds.stream().mapToLong(feed -> feed.matched).sorted().toArray()[feeds.size() / 2];
            if (index >= 0 && at(index).term() == disk.term) {
                applyThrough(index);
            }
            feeds.forEach(Feed::plan);
        }
    }
}
