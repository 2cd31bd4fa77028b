package io.cutline.exec.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.cpu.RunQueue;
import io.cutline.core.cpu.Task;
import io.cutline.core.cpu.Team;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Six nodes of four cores, each with the real {@link Admission} and {@link RunQueue}, under simulated time. A query is two stages,
 * each of which computes on two nodes. Threads beyond a node's cores slow all of its threads down.
 */
final class SimulatedLoad {
    static final int NODES = 6;
    static final int CORES = 4;
    static final Duration MAX_WAIT = Duration.ofSeconds(2);

    private static final Duration HOP = Duration.ofNanos(300_000);
    private static final Duration HEDGE_AFTER = Duration.ofMillis(250);

    /** @param cpuMillis in all, on average. A query with none waits for a shard that is lost */
    record Kind(int shape, double share, double cpuMillis, Team team) {
        Kind(int shape, double share, double cpuMillis) {
            this(shape, share, cpuMillis, Team.NOBODY);
        }
    }

    /** @param begunNanos how long it waited at the door */
    record Outcome(Kind kind, long sentNanos, long begunNanos, long tookNanos, boolean answered) {}

    final Simulation sim;
    final List<Node> nodes;
    final List<Outcome> outcomes = new ArrayList<>();
    Duration maxWait = MAX_WAIT;
    boolean deaf;

    /** How many queries have been let at the workers. */
    int started;
    /** How many times longer all work takes that begins at this second. */
    DoubleUnaryOperator coldness = _ -> 1;
    /** Whether each node scans for itself, as it does where it holds every shard. */
    boolean local;
    /** No query gets anywhere until this completes. */
    CompletableFuture<Void> outage = CompletableFuture.completedFuture(null);

    SimulatedLoad(long seed) {
        this(seed, ColdStart::over);
    }

    SimulatedLoad(long seed, Supplier<ColdStart> coldStart) {
        sim = new Simulation(seed);
        nodes = IntStream.range(0, NODES)
                .mapToObj(i -> new Node("n" + i, coldStart.get()))
                .toList();
    }

    /** Queries a second that would keep every core busy. */
    static double capacity(List<Kind> mix) {
        return 1000.0
                * NODES
                * CORES
                / mix.stream().mapToDouble(kind -> kind.share * kind.cpuMillis).sum();
    }

    /** From now on, as a Poisson process, to every node that is well. */
    void offer(List<Kind> mix, double perSecond, Duration time) {
        long endNanos = sim.nowNanos() + time.toNanos();
        mix.forEach(kind -> arrive(kind, perSecond * kind.share, endNanos));
    }

    private void arrive(Kind kind, double perSecond, long endNanos) {
        sim.after(Duration.ofNanos((long) (1e9 * sim.random().nextExponential() / perSecond)), () -> {
            if (sim.nowNanos() < endNanos) {
                send(kind, () -> {});
                arrive(kind, perSecond, endNanos);
            }
        });
    }

    void send(Kind kind, Runnable then) {
        Node node = Stream.generate(this::anyNode)
                .filter(some -> some.slowness == 1)
                .findFirst()
                .orElseThrow();
        long sentNanos = sim.nowNanos();
        Consumer<Long> end = begunNanos -> {
            long tookNanos = sim.nowNanos() - sentNanos;
            outcomes.add(
                    new Outcome(kind, sentNanos, begunNanos < 0 ? tookNanos : begunNanos, tookNanos, begunNanos >= 0));
            sim.after(HOP, then);
        };
        try {
            Ticket ticket = node.admission.enter(kind.team, kind.shape, maxWait);
            ticket.admitted().whenComplete((_, refusal) -> {
                long begunNanos = refusal == null ? sim.nowNanos() - sentNanos : -1;
                (refusal == null
                                ? ticket.turn().thenCompose(_ -> node.run(kind, ticket))
                                : CompletableFuture.completedFuture(null))
                        .thenRun(() -> {
                            ticket.used((long) (coldness.applyAsDouble(sentNanos / 1e9)
                                    * kind.cpuMillis
                                    * 1e6
                                    * sim.random().nextDouble(0.5, 1.5)));
                            ticket.close();
                            end.accept(begunNanos);
                        });
            });
        } catch (CutlineException _) {
            end.accept(-1L);
        }
    }

    private Node anyNode() {
        return nodes.get(sim.random().nextInt(NODES));
    }

    /** Of those that were sent in these seconds. */
    List<Outcome> sent(double from, double to, Predicate<Kind> kinds) {
        return outcomes.stream()
                .filter(one -> one.sentNanos >= from * 1e9 && one.sentNanos < to * 1e9 && kinds.test(one.kind))
                .toList();
    }

    /** Answers a second that were given in these seconds. */
    double rate(double from, double to, Predicate<Kind> kinds) {
        return outcomes.stream()
                        .filter(one -> one.answered && kinds.test(one.kind))
                        .mapToLong(one -> one.sentNanos + one.tookNanos)
                        .filter(nanos -> nanos >= from * 1e9 && nanos < to * 1e9)
                        .count()
                / (to - from);
    }

    static double millisAt(double quantile, List<Outcome> some) {
        long[] rising = some.stream().mapToLong(Outcome::tookNanos).sorted().toArray();
        return rising.length == 0 ? 0 : rising[(int) (quantile * (rising.length - 1))] / 1e6;
    }

    private static final class Request {
        final Task task;
        final CompletableFuture<QueueDelay> reply = new CompletableFuture<>();
        long leftNanos;

        Request(Team team) {
            task = new Task(Priority.NORMAL, team);
        }
    }

    final class Node {
        final String name;
        final Admission admission;
        /** How many times longer its work takes. */
        double slowness = 1;

        private final RunQueue<Request> queue = new RunQueue<>(CORES, 0);
        private int running;
        /** A team goes by its own requests, as {@code Peer} has it. */
        private final Multiset<Team> open = HashMultiset.create();

        Node(String name, ColdStart coldStart) {
            this.name = name;
            admission = new Admission(name, CORES, sim.start(name), this::delay, coldStart);
        }

        private QueueDelay delay(Team team) {
            return deaf ? QueueDelay.NONE : queue.delay(team, sim.nowNanos());
        }

        private CompletableFuture<Void> run(Kind kind, Ticket ticket) {
            started++;
            if (kind.cpuMillis == 0) {
                CompletableFuture<Void> failed = new CompletableFuture<>();
                sim.after(Duration.ofSeconds(5), () -> failed.complete(null));
                return failed;
            }
            long nanosEach = (long) (kind.cpuMillis * 1e6 / 4 * sim.random().nextDouble(0.5, 1.5));
            List<Task> own = new ArrayList<>();
            if (local) {
                ticket.meterBy(() -> own.stream().mapToLong(Task::usedNanos).sum());
            }
            return outage.thenCompose(_ -> stage(ticket.team(), nanosEach, own))
                    .thenCompose(_ -> stage(ticket.team(), nanosEach, own));
        }

        private CompletableFuture<Void> stage(Team team, long nanosEach, List<Task> tasks) {
            CompletableFuture<Void> first = scan(team, nanosEach, tasks);
            return CompletableFuture.allOf(first, scan(team, nanosEach, tasks));
        }

        /** Asks the less busy of two replicas, and another if that one is unwell and late. */
        private CompletableFuture<Void> scan(Team team, long nanos, List<Task> tasks) {
            Node worker = (local ? Stream.of(this) : Stream.of(anyNode(), anyNode()))
                    .min(Comparator.comparingInt(node -> node.open.count(team)))
                    .orElseThrow();
            CompletableFuture<Void> page = new CompletableFuture<>();
            worker.open.add(team);
            sim.after(
                    HOP,
                    () -> worker.start(team, nanos, tasks)
                            .thenAccept(delay -> sim.after(HOP, () -> {
                                worker.open.remove(team);
                                admission.heard(team, worker.name, delay);
                                page.complete(null);
                            })));
            if (worker.slowness > 1) {
                sim.after(HEDGE_AFTER, () -> {
                    if (!page.isDone()) {
                        scan(team, nanos, tasks).thenRun(() -> page.complete(null));
                    }
                });
            }
            return page;
        }

        private CompletableFuture<QueueDelay> start(Team team, long nanos, List<Task> tasks) {
            Request request = new Request(team);
            tasks.add(request.task);
            request.leftNanos = (long) (nanos * slowness * coldness.applyAsDouble(sim.nowNanos() / 1e9));
            queue.add(request, request.task, sim.nowNanos());
            dispatch();
            return request.reply;
        }

        private void dispatch() {
            for (var next = queue.next(sim.nowNanos()); next.isPresent(); next = queue.next(sim.nowNanos())) {
                RunQueue.Claim<Request> claim = next.get();
                long sliceNanos = Math.min(RunQueue.SLICE_NANOS, claim.thread().leftNanos);
                claim.thread().leftNanos -= sliceNanos;
                running++;
                sim.after(Duration.ofNanos(sliceNanos * Math.max(running, CORES) / CORES), () -> endSlice(claim));
            }
        }

        private void endSlice(RunQueue.Claim<Request> claim) {
            Request request = claim.thread();
            running--;
            queue.release(claim, sim.nowNanos());
            if (request.leftNanos > 0) {
                queue.add(request, request.task, sim.nowNanos());
            } else {
                request.reply.complete(delay(request.task.team()));
            }
            dispatch();
        }
    }
}
