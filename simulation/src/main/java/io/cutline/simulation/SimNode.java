package io.cutline.simulation;

import com.google.common.base.Suppliers;
import io.cutline.core.CutlineException;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One simulated process. Messages really are encoded, and timers run on true time even where the clock errs. Its work takes no time,
 * unless it {@link #runOn runs on} a core.
 */
public final class SimNode implements Scheduler, Transport {
    private enum State {
        RUNNING,
        PAUSED,
        CRASHED
    }

    /** Is told of each reply before its caller is. */
    public interface Replies {
        /** @param peerNanos what the peer's clock read as it replied */
        void heard(SimNode peer, Rpc<?, ?> rpc, long sentNanos, long peerNanos);
    }

    private final Simulation simulation;
    private final String name;
    private final SimClock clock;
    private final Map<String, Handler<?, ?>> handlers = new HashMap<>();
    private final List<Runnable> heldByPause = new ArrayList<>();
    private final Set<String> peers = new HashSet<>();
    private final Map<Rpc.Lane, Long> stalledUntilNanos = new EnumMap<>(Rpc.Lane.class);
    private final Map<String, Long> callsByName = new HashMap<>();
    private final Supplier<AwakeClock> awakeClock = Suppliers.memoize(Scheduler.super::awakeClock);
    private long calls;
    private long repliedBytes;
    private State state = State.RUNNING;
    private Optional<SimCore> core = Optional.empty();
    private Replies replies = (_, _, _, _) -> {};
    private Consumer<String> closures = _ -> {};
    /** On a core, the calls that have reached it and are not yet answered. */
    private final Set<Call<?, ?>> unanswered = new LinkedHashSet<>();

    SimNode(Simulation simulation, String name) {
        this.simulation = simulation;
        this.name = name;
        this.clock = new SimClock(simulation);
    }

    public SimClock clock() {
        return clock;
    }

    /** From now on its timers and messages wait for the core, and each message is charged for. */
    public void runOn(SimCore own) {
        core = Optional.of(own);
    }

    public void tellOfReplies(Replies listener) {
        replies = listener;
    }

    /** The listener is told of each peer that is {@link #kill killed}. */
    public void tellOfClosures(Consumer<String> listener) {
        closures = listener;
    }

    /** How many calls this process has made or handled. */
    public long calls() {
        return calls;
    }

    /** Those that it has answered, and after the word "made", the others. */
    public Map<String, Long> callsByName() {
        return new TreeMap<>(callsByName);
    }

    public long repliedBytes() {
        return repliedBytes;
    }

    /** The other nodes that it has called, or been called by. */
    public Set<String> peers() {
        return Set.copyOf(peers);
    }

    private void count(String peer, String call) {
        callsByName.merge(call, 1L, Long::sum);
        calls++;
        if (!peer.equals(name)) {
            peers.add(peer);
        }
    }

    public boolean isRunning() {
        return state == State.RUNNING;
    }

    public boolean hasCrashed() {
        return state == State.CRASHED;
    }

    /** Nothing of this process runs again. New calls to it are refused, and calls under way get no reply. */
    public void crash() {
        state = State.CRASHED;
    }

    /** As {@link #crash}, for a process on a core whose machine lives on, and so closes its connections. */
    public void kill() {
        crash();
        unanswered.forEach(call -> call.caller()
                .receive(name, () -> call.reply().completeExceptionally(new NoReply(name, "the connection closed"))));
        unanswered.clear();
        peers.forEach(peer ->
                simulation.node(peer).ifPresent(node -> node.receive(name, () -> node.closures.accept(name))));
    }

    public void pause() {
        if (state == State.RUNNING) {
            state = State.PAUSED;
        }
    }

    public void resume() {
        if (state == State.PAUSED) {
            state = State.RUNNING;
            heldByPause.forEach(task -> simulation.afterNanos(0, () -> runInTurn(task)));
            heldByPause.clear();
        }
    }

    /** Calls on one lane wait for that long, as when its threads are starved, and the other lanes go on. */
    public void stall(Rpc.Lane lane, Duration time) {
        stalledUntilNanos.put(lane, simulation.nowNanos() + time.toNanos());
    }

    @Override
    public long nanoTime() {
        return clock.nanoTime();
    }

    @Override
    public AwakeClock awakeClock() {
        return awakeClock.get();
    }

    @Override
    public void execute(Runnable task) {
        simulation.afterNanos(0, () -> runNow(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        AtomicReference<Runnable> pending = new AtomicReference<>(task);
        Timer due = simulation.afterNanos(
                delay.toNanos(), () -> runInTurn(() -> pending.get().run()));
        return () -> {
            pending.set(() -> {});
            due.cancel();
        };
    }

    private void runInTurn(Runnable task) {
        if (core.isPresent()) {
            core.get().inTurn(() -> runNow(task));
        } else {
            runNow(task);
        }
    }

    private void runNow(Runnable task) {
        switch (state) {
            case RUNNING -> task.run();
            case PAUSED -> heldByPause.add(task);
            case CRASHED -> {}
        }
    }

    @Override
    public String self() {
        return name;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        handlers.put(rpc.name(), handler);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        count(node, "made " + rpc.name());
        simulation.countCall(rpc.name());
        byte[] encoded = rpc.request().encode(request);
        Timer timer = schedule(timeout, () -> reply.completeExceptionally(new NoReply(node, "timed out")));
        reply.whenComplete((_, _) -> timer.cancel());
        long sentNanos = nanoTime();
        send(node, rpc.lane(), encoded.length, () -> {
            Optional<SimNode> peer = simulation.node(node).filter(found -> !found.hasCrashed());
            if (peer.isPresent()) {
                peer.get()
                        .arrive(new Call<>(
                                this,
                                rpc,
                                encoded.length,
                                () -> received(request, encoded, rpc.request()),
                                reply,
                                sentNanos));
            } else {
                receive(
                        node,
                        () -> reply.completeExceptionally(new NoReply(node, "connection refused", core.isPresent())));
            }
        });
        return reply;
    }

    private record Call<Q, R>(
            SimNode caller,
            Rpc<Q, R> rpc,
            int bytes,
            Supplier<Q> request,
            CompletableFuture<R> reply,
            long sentNanos) {}

    /** On a core messages are only measured. A thousand nodes then share their cuts and names, and fit in the memory of one. */
    private <T> T received(T sent, byte[] encoded, Codec<T> codec) {
        return core.isPresent() ? sent : codec.decode(encoded);
    }

    private void send(String to, Rpc.Lane lane, int bytes, Runnable arrival) {
        if (core.isPresent() && !to.equals(name)) {
            core.get().send(to, lane, bytes, () -> simulation.network().send(name, to, arrival));
        } else {
            simulation.network().send(name, to, arrival);
        }
    }

    private void take(String from, Rpc.Lane lane, int bytes, Runnable task) {
        runInTurn(() -> {
            if (core.isPresent() && !from.equals(name)) {
                core.get().payFor(lane, bytes);
            }
            task.run();
        });
    }

    private void tell(SimNode peer, Rpc.Lane lane, int bytes, Runnable task) {
        send(peer.name, lane, bytes, () -> peer.take(name, lane, bytes, task));
    }

    private void arrive(Call<?, ?> call) {
        if (core.isPresent()) {
            unanswered.add(call);
        }
        take(call.caller().name, call.rpc().lane(), call.bytes(), () -> handle(call));
    }

    private <Q, R> void handle(Call<Q, R> call) {
        SimNode caller = call.caller();
        Rpc<Q, R> rpc = call.rpc();
        CompletableFuture<R> reply = call.reply();
        long stallNanos = stalledUntilNanos.getOrDefault(rpc.lane(), 0L) - simulation.nowNanos();
        if (stallNanos > 0) {
            schedule(Duration.ofNanos(stallNanos), () -> handle(call));
            return;
        }
        count(caller.name, rpc.name());
        @SuppressWarnings("unchecked")
        Handler<Q, R> handler = (Handler<Q, R>) handlers.get(rpc.name());
        if (handler == null) {
            caller.receive(name, () -> reply.completeExceptionally(new NoReply(name, "not serving " + rpc.name())));
            return;
        }
        CompletableFuture<R> answer = start(handler, caller.name, call.request().get());
        reply.whenComplete((_, _) -> {
            core.ifPresent(_ -> unanswered.remove(call));
            if (reply.isCancelled()) {
                caller.tell(this, Rpc.Lane.CONTROL, 0, () -> answer.cancel(false));
            }
        });
        answer.whenComplete((value, failure) -> {
            if (failure == null) {
                byte[] encoded = rpc.reply().encode(value);
                repliedBytes += encoded.length;
                long repliedNanos = nanoTime();
                tell(caller, rpc.lane(), encoded.length, () -> {
                    if (!reply.isDone() && !caller.name.equals(name)) {
                        caller.replies.heard(this, rpc, call.sentNanos(), repliedNanos);
                    }
                    reply.complete(received(value, encoded, rpc.reply()));
                });
            } else {
                CutlineException coded = CutlineException.of(failure);
                tell(
                        caller,
                        Rpc.Lane.CONTROL,
                        0,
                        () -> reply.completeExceptionally(
                                new CutlineException(coded.code(), coded.getMessage(), coded)));
            }
        });
    }

    /** Only a coded failure goes back to the caller. Any other is a bug, and ends the run. */
    private static <Q, R> CompletableFuture<R> start(Handler<Q, R> handler, String from, Q request) {
        try {
            return handler.handle(from, request);
        } catch (CutlineException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void receive(String from, Runnable task) {
        simulation.network().send(from, name, () -> runNow(task));
    }
}
