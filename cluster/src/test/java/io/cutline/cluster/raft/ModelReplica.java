package io.cutline.cluster.raft;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.simulation.SimNode;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * A {@link ModelRaft} that feeds a real {@link Machine}, as one of several groups on a node. The model's log is never cut short.
 * Where a real log would begin after a snapshot, the model's first entry stands for that snapshot.
 */
public final class ModelReplica implements LeaderLog {
    /** What all replicas of one group share, on whichever node and disk. */
    public static final class Group {
        private final UUID id;
        private final List<String> firstVoters;
        private final Machine.Position start;
        private final List<ModelRaft.Entry> committed = new ArrayList<>();
        private final Map<Long, byte[]> payloads = new HashMap<>();

        /** @param start where its log begins after, or {@link Machine.Position#NONE} */
        public Group(UUID id, List<String> firstVoters, Machine.Position start) {
            this.id = id;
            this.firstVoters = firstVoters;
            this.start = start;
        }

        /** The log of a replica that has the group's first state. */
        public Disk beginLog() {
            ModelRaft.Disk disk = new ModelRaft.Disk();
            disk.term = start.term();
            disk.log.add(new ModelRaft.Entry(start.term(), 0, firstVoters, List.of()));
            return new Disk(disk);
        }

        /** Whether the committed log makes exactly these the voters. */
        public boolean hasMovedTo(List<String> target) {
            return committed.reversed().stream()
                    .filter(entry -> !entry.current().isEmpty())
                    .findFirst()
                    .filter(entry -> entry.previous().isEmpty()
                            && Set.copyOf(entry.current()).equals(Set.copyOf(target)))
                    .isPresent();
        }
    }

    /** One replica's log and vote. */
    public static final class Disk {
        private final ModelRaft.Disk model;

        public Disk() {
            this(new ModelRaft.Disk());
        }

        private Disk(ModelRaft.Disk model) {
            this.model = model;
        }

        public Disk duplicate() {
            return new Disk(model.duplicate());
        }
    }

    /** The replica's node. */
    public interface Host {
        GroupInfo placement();

        /** Gives the machine the group's first state. */
        void installFirstState() throws IOException;

        void violated(String what);
    }

    private final Group group;
    private final Machine machine;
    private final Host host;
    private final RandomGenerator random;
    private final Endpoint endpoint;
    private final ModelRaft raft;
    private final Map<Long, CompletableFuture<Object>> pending = new LinkedHashMap<>();
    private final long replayAfter;
    private long appliedTerm = -1;

    public ModelReplica(SimNode node, Group group, Disk disk, Machine machine, Host host, RandomGenerator random) {
        this.group = group;
        this.machine = machine;
        this.host = host;
        this.random = random;
        replayAfter = machine.durable().index();
        endpoint = new Endpoint(node, group.id);
        raft = new ModelRaft(endpoint, disk.model, host.placement().members(), random, ModelRaft.Bug.NONE, new Owner());
        if (machine.isFirstOnItsNode()) {
            raft.trustAsFirst();
        }
    }

    /** For a planted bug. */
    public void trust() {
        raft.trustAsFirst();
    }

    public void expectMembers(List<String> members) {
        raft.expectMembers(members);
    }

    public void close() {
        endpoint.closed = true;
        List.copyOf(pending.values()).forEach(ModelReplica::giveUp);
    }

    private static void giveUp(CompletableFuture<Object> outcome) {
        outcome.completeExceptionally(ErrorCode.UNAVAILABLE.error("the write may or may not take effect"));
    }

    private long realIndex(long modelIndex) {
        return Math.max(group.start.index(), 0) + modelIndex;
    }

    @Override
    public RaftReplica.Status status() {
        RaftReplica.Role role = endpoint.closed
                ? RaftReplica.Role.FAILED
                : !raft.isTrusted()
                        ? RaftReplica.Role.RECOVERING
                        : raft.leads() && appliedTerm == raft.term()
                                ? RaftReplica.Role.LEADER
                                : RaftReplica.Role.FOLLOWER;
        long applied = realIndex(raft.appliedIndex());
        return new RaftReplica.Status(
                role, raft.term(), raft.leader(), raft.configuration().all(), applied, applied);
    }

    private boolean leadsIn(long term) {
        return status().role() == RaftReplica.Role.LEADER && raft.term() == term;
    }

    @Override
    public CompletableFuture<Object> submit(long term, byte[] entry) {
        if (!leadsIn(term)) {
            return CompletableFuture.failedFuture(new NotAppended(ErrorCode.UNAVAILABLE, "it does not lead"));
        }
        long key = random.nextLong();
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        group.payloads.put(key, entry);
        pending.put(key, outcome);
        endpoint.schedule(Duration.ofSeconds(3), () -> giveUp(outcome));
        raft.write(key);
        return outcome;
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership(long term) {
        return leadsIn(term) ? raft.confirmLeadership() : CompletableFuture.completedFuture(false);
    }

    @Override
    public String toString() {
        return raft.toString();
    }

    private final class Owner implements ModelRaft.Owner {
        @Override
        public List<String> target() {
            return host.placement().target();
        }

        @Override
        public List<String> learners() {
            return host.placement().learners().hosts();
        }

        @Override
        public void elected(long term) {}

        @Override
        public void applied(int index, ModelRaft.Entry entry) {
            if (index == group.committed.size()) {
                group.committed.add(entry);
            }
            if (!group.committed.get(index).isSameAs(entry)) {
                host.violated("a committed entry was replaced");
            }
            appliedTerm = entry.term();
            try {
                if (realIndex(index) > replayAfter) {
                    feed(new Machine.Position(entry.term(), realIndex(index)), entry.value());
                }
            } catch (IOException | RuntimeException | AssertionError e) {
                host.violated("the machine failed: " + e);
            }
        }

        private void feed(Machine.Position position, long key) throws IOException {
            if (position.index() == group.start.index()) {
                if (!position.equals(group.start)) {
                    host.violated("a child went on without its first state");
                }
                host.installFirstState();
            } else if (group.payloads.containsKey(key)) {
                Object result = machine.apply(position, group.payloads.get(key));
                Optional.ofNullable(pending.remove(key)).ifPresent(outcome -> outcome.complete(result));
            }
        }
    }

    /** A node as one group sees it, until its replica closes. */
    private static final class Endpoint implements Transport, Scheduler {
        private final SimNode node;
        private final UUID group;
        private boolean closed;

        Endpoint(SimNode node, UUID group) {
            this.node = node;
            this.group = group;
        }

        private <Q, R> Rpc<Q, R> own(Rpc<Q, R> rpc) {
            return new Rpc<>(rpc.name() + group, rpc.lane(), rpc.request(), rpc.reply());
        }

        private Runnable whileOpen(Runnable task) {
            return () -> {
                if (!closed) {
                    task.run();
                }
            };
        }

        @Override
        public String self() {
            return node.self();
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            node.serve(
                    own(rpc),
                    (from, request) -> closed
                            ? CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("the replica is closed"))
                            : handler.handle(from, request));
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String to, Rpc<Q, R> rpc, Q request, Duration timeout) {
            return node.call(to, own(rpc), request, timeout).thenApply(reply -> {
                if (closed) {
                    throw ErrorCode.UNAVAILABLE.error("the replica is closed");
                }
                return reply;
            });
        }

        @Override
        public long nanoTime() {
            return node.nanoTime();
        }

        @Override
        public void execute(Runnable task) {
            node.execute(whileOpen(task));
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return node.schedule(delay, whileOpen(task));
        }
    }
}
