package io.cutline.cluster.meta;

import com.google.common.collect.Lists;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A delegate's part, and a voter's: many nodes' calls of one kind go to the voter in one message, and are answered in one.
 *
 * <p>A delegate reads no call, keeps no answer and repeats nothing. The voter handles each call as if it had come by itself, only later.
 * So leases, roll calls and expiries rest on what they rest on without it. See journal/delegates.md.
 */
final class Bundles {
    /** A bundle of whole states must not keep the voter's votes and cuts waiting for long. */
    private static final int MOST_CALLS = 64;

    /** Replies are compared with so many unlike ones before them. */
    private static final int MOST_COMPARED = 8;

    private static final int LEAST_SHARED_BYTES = 256;
    private static final int MOST_GAPS = 3;

    /** @param history the caller's. Its connection shows that only to the delegate, which may be about to enter another */
    @Since(9)
    record Errand(String voter, String rpc, long history, byte[] request, long timeoutMillis) {}

    @Since(9)
    record Bundle(String rpc, long history, List<byte[]> requests, long timeoutMillis) {}

    @Since(9)
    sealed interface Fate {}

    @Since(9)
    @Tag(0)
    record Answered(byte[] reply) implements Fate {}

    @Since(9)
    @Tag(1)
    record Refused(ErrorCode code, String message) implements Fate {}

    /** As a {@link NoReply} from the voter. */
    @Since(9)
    @Tag(2)
    record Unanswered(boolean wasRefused) implements Fate {}

    /** Only within {@link Fates}: a reply that begins as the {@link Answered} at that place does. So a new state is sent once. */
    @Since(9)
    @Tag(3)
    record Alike(int place, int sharedBytes, byte[] rest) implements Fate {}

    @Since(9)
    record Fates(List<Fate> inOrder) {}

    static final Rpc<Errand, Fate> ERRAND = Rpc.of("meta.errand", Rpc.Lane.CONTROL, Errand.class, Fate.class);
    static final Rpc<Bundle, Fates> BUNDLE = Rpc.of("meta.bundle", Rpc.Lane.CONTROL, Bundle.class, Fates.class);

    private record Kind(String voter, String rpc, long history) {}

    private record Waiting(Errand errand, long expiresNanos, CompletableFuture<Fate> fate) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final LongSupplier history;
    private final Supplier<Duration> gap;
    private final Map<String, Rpc<?, ?>> carried = new ConcurrentHashMap<>();

    /** A kind is here from each of its bundles until the next may go. For the scheduler's thread. */
    private final Map<Kind, List<Waiting>> waiting = new HashMap<>();

    /** @param gap the least time between two bundles of a kind, unless they are full */
    Bundles(Transport transport, Scheduler scheduler, LongSupplier history, Supplier<Duration> gap) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.history = history;
        this.gap = gap;
        transport.serve(
                ERRAND,
                (_, errand) -> CompletableFuture.completedFuture(errand).thenComposeAsync(this::take, scheduler));
        transport.serve(
                BUNDLE,
                (_, bundle) -> CompletableFuture.completedFuture(bundle).thenComposeAsync(this::open, scheduler));
    }

    /** A voter takes no other calls out of a bundle. */
    void carry(Rpc<?, ?> rpc) {
        carried.put(rpc.name(), rpc);
    }

    private CompletableFuture<Fate> take(Errand errand) {
        Kind kind = new Kind(errand.voter(), errand.rpc(), errand.history());
        Waiting call = new Waiting(
                errand, scheduler.nanoTime() + errand.timeoutMillis() * 1_000_000, new CompletableFuture<>());
        boolean isFirst = !waiting.containsKey(kind);
        waiting.computeIfAbsent(kind, _ -> new ArrayList<>()).add(call);
        if (isFirst) {
            dispatch(kind);
        }
        return call.fate();
    }

    /** The next bundle waits for this one's answer, within reason. So a voter that falls behind gets fewer, and larger ones. */
    private void dispatch(Kind kind) {
        long nowNanos = scheduler.nanoTime();
        List<Waiting> calls = new ArrayList<>();
        for (Waiting call : waiting.remove(kind)) {
            if (nowNanos - call.expiresNanos() < 0) {
                calls.add(call);
            } else {
                call.fate().complete(new Unanswered(false));
            }
        }
        if (calls.isEmpty()) {
            return;
        }
        waiting.put(kind, new ArrayList<>());
        CompletableFuture<Void> answered = CompletableFuture.allOf(Lists.partition(calls, MOST_CALLS).stream()
                .map(some -> send(kind, some))
                .toArray(CompletableFuture<?>[]::new));
        scheduler.schedule(gap.get().multipliedBy(MOST_GAPS), () -> answered.complete(null));
        scheduler.schedule(gap.get(), () -> answered.whenCompleteAsync((_, _) -> dispatch(kind), scheduler));
    }

    private CompletableFuture<?> send(Kind kind, List<Waiting> calls) {
        long timeoutMillis = calls.stream()
                .mapToLong(call -> call.errand().timeoutMillis())
                .max()
                .orElseThrow();
        List<byte[]> requests =
                calls.stream().map(call -> call.errand().request()).toList();
        Bundle bundle = new Bundle(kind.rpc(), kind.history(), requests, timeoutMillis);
        // It throws at once on a node that has yet to hear that the upgrade is finished.
        return CompletableFuture.completedFuture(bundle)
                .thenCompose(_ -> transport.call(kind.voter(), BUNDLE, bundle, Duration.ofMillis(timeoutMillis)))
                .whenCompleteAsync(
                        (fates, failure) -> {
                            for (int place = 0; place < calls.size(); place++) {
                                calls.get(place)
                                        .fate()
                                        .complete(failure == null ? whole(fates.inOrder(), place) : fateOf(failure));
                            }
                        },
                        scheduler);
    }

    private CompletableFuture<Fates> open(Bundle bundle) {
        Rpc<?, ?> rpc = carried.get(bundle.rpc());
        if (rpc == null || bundle.history() != history.getAsLong()) {
            throw ErrorCode.UNAVAILABLE.error(
                    "node ", transport.self(), " is not ready, or has another history of the metadata");
        }
        List<CompletableFuture<Fate>> fates = bundle.requests().stream()
                .map(request -> deliver(rpc, request, Duration.ofMillis(bundle.timeoutMillis())))
                .toList();
        return CompletableFuture.allOf(fates.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new Fates(
                        abridged(fates.stream().map(CompletableFuture::join).toList())));
    }

    private <Q, R> CompletableFuture<Fate> deliver(Rpc<Q, R> rpc, byte[] request, Duration timeout) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(bytes ->
                        transport.call(transport.self(), rpc, rpc.request().decode(bytes), timeout))
                .<Fate>thenApply(reply -> new Answered(rpc.reply().encode(reply)))
                .exceptionally(Bundles::fateOf);
    }

    private static Fate fateOf(Throwable failure) {
        CutlineException why = CutlineException.of(failure);
        return why instanceof NoReply silence
                ? new Unanswered(silence.wasRefused())
                : new Refused(why.code(), String.valueOf(why.getMessage()));
    }

    static List<Fate> abridged(List<Fate> fates) {
        List<Fate> abridged = new ArrayList<>();
        List<Integer> unlike = new ArrayList<>();
        for (Fate fate : fates) {
            Fate shortest = fate;
            if (fate instanceof Answered(byte[] reply)) {
                int most = Math.max(LEAST_SHARED_BYTES, reply.length / 2);
                for (int place : unlike) {
                    int mismatch = Arrays.mismatch(reply, ((Answered) fates.get(place)).reply());
                    int shared = mismatch < 0 ? reply.length : mismatch;
                    if (shared > most) {
                        most = shared;
                        shortest = new Alike(place, shared, Arrays.copyOfRange(reply, shared, reply.length));
                    }
                }
                if (shortest instanceof Answered && unlike.size() < MOST_COMPARED) {
                    unlike.add(abridged.size());
                }
            }
            abridged.add(shortest);
        }
        return abridged;
    }

    static Fate whole(List<Fate> abridged, int place) {
        if (!(abridged.get(place) instanceof Alike(int like, int shared, byte[] rest))) {
            return abridged.get(place);
        }
        byte[] reply = Arrays.copyOf(((Answered) abridged.get(like)).reply(), shared + rest.length);
        System.arraycopy(rest, 0, reply, shared, rest.length);
        return new Answered(reply);
    }
}
