package io.cutline.cluster.ticket;

import io.cutline.core.knob.Knob;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Lets requests on to a leader's log, so that none follows a request for the same key that was sent after it had failed. Thread-safe.
 *
 * <p>Each request that joins the line gets the next number, and those that share a key leave in the order of their numbers. A request
 * joins only if its {@link Ticket} is at least the number of all that have touched its keys. One that was sent after its sender gave up,
 * or saw the client go, was sent after the ticket was issued, so it has a higher number. It then comes second, or keeps the failed one out.
 *
 * <p>On a hot key every ticket is too old by the time it arrives. So a request that is sent back gets a place, and a ticket for it. Later
 * requests for its keys wait behind it, for a bounded time, and make their own round trips meanwhile.
 *
 * <p>A place is {@code RESERVED} until its request comes again, which makes it {@code TAKEN}, or until it has {@code LAPSED}. In either of
 * those states it leaves once all the places ahead of it have.
 */
public final class TicketLine {
    /** What a sender that has died or hangs costs the requests behind its own. */
    private static final Knob LEAST_HOLD_MILLIS = new Knob("tickets.least_hold_millis", 100, 1);

    /** A sender that needs longer would stall a hot key. Its requests get in only when their keys are quiet for a round trip. */
    private static final Duration MOST_HOLD = Duration.ofSeconds(2);

    /** A read is never sent back, so it needs no id of its own. */
    private static final UUID OF_READS = new UUID(0, 0);

    private enum State {
        RESERVED,
        TAKEN,
        LAPSED
    }

    private static final class Place {
        final long number;
        final List<Place> behind = new ArrayList<>();
        final CompletableFuture<Void> turn = new CompletableFuture<>();
        State state = State.RESERVED;
        int ahead;
        Scheduler.Timer lapse = () -> {};

        Place(long number) {
            this.number = number;
        }
    }

    private final Scheduler scheduler;
    private final RecentTouches touches;
    private final NavigableMap<Long, Place> waiting = new TreeMap<>();
    private final Map<UUID, Place> reserved = new HashMap<>();

    /** It starts anywhere, so that another line's ticket is none here, even if an old disk has brought that line's term back. */
    private volatile long count = 1 + (UUID.randomUUID().getLeastSignificantBits() & (Long.MAX_VALUE >> 1));

    /** @param mayHoldBytes is told what the memory of keys takes, and says whether it may. It must allow 0 */
    public TicketLine(Scheduler scheduler, LongPredicate mayHoldBytes) {
        this.scheduler = scheduler;
        touches = new RecentTouches(count, mayHoldBytes);
    }

    /** The number for a ticket, as of now. */
    public long count() {
        return count;
    }

    /**
     * Lets a request in, or gives nothing if its sender must look again.
     *
     * @param keys among those of its place, if it has one. A request with none touches all, and needs no ticket
     * @param pass runs in the request's turn, under this line's lock. What it starts must reach the log in the order of those turns
     */
    public synchronized <R> Optional<CompletableFuture<R>> enter(
            UUID id, long ticket, int[] keys, Supplier<CompletableFuture<R>> pass) {
        Place place = reserved.get(id);
        if (keys.length > 0 && (ticket > count || ticket < (place == null ? lastTouch(keys) : place.number))) {
            return Optional.empty();
        }
        return Optional.of(take(id, place == null ? join(keys) : place, pass));
    }

    /** For a sender of wire level 8, which has no ticket. It still takes its turn, and keeps out the failed requests of others. */
    public synchronized <R> CompletableFuture<R> enterUnchecked(
            UUID id, int[] keys, Supplier<CompletableFuture<R>> pass) {
        Optional.ofNullable(reserved.get(id)).ifPresent(place -> lapse(id, place));
        return take(id, join(keys), pass);
    }

    /**
     * Gives a read its turn. A request for its keys that comes afterwards is sent back, unless its sender has looked since.
     *
     * @param keys none stands for all
     */
    public synchronized <R> CompletableFuture<R> enterToRead(int[] keys, Supplier<CompletableFuture<R>> pass) {
        return take(OF_READS, join(keys), pass);
    }

    /** Keeps a place for a request that is being sent back, unless it has one. Any {@link #count} from now on is a ticket for it. */
    public synchronized void reserve(UUID id, int[] keys, long roundTripNanos) {
        if (!reserved.containsKey(id)) {
            Place place = join(keys);
            reserved.put(id, place);
            place.lapse = scheduler.schedule(holdFor(roundTripNanos), () -> lapse(id, place));
        }
    }

    /** To be called now and then, since an idle line's share of memory shrinks as others take theirs. */
    public synchronized void trim() {
        touches.trim();
    }

    private static Duration holdFor(long roundTripNanos) {
        Duration least = Duration.ofMillis(LEAST_HOLD_MILLIS.value());
        Duration needed = Duration.ofNanos(roundTripNanos).multipliedBy(2).plus(least);
        return needed.compareTo(MOST_HOLD) <= 0 ? needed : least;
    }

    private long lastTouch(int[] keys) {
        long last = touches.forgottenThrough();
        for (int key : keys) {
            last = Math.max(last, touches.last(key));
        }
        return last;
    }

    private Place join(int[] keys) {
        assert Thread.holdsLock(this);
        Place place = new Place(count + 1);
        count = place.number;
        if (keys.length == 0) {
            touches.touchAll(place.number);
        }
        for (Place earlier : waitingFor(keys)) {
            earlier.behind.add(place);
            place.ahead++;
        }
        if (keys.length > 0) {
            touches.touch(keys, place.number);
        }
        waiting.put(place.number, place);
        return place;
    }

    /** The last place for each key, which waits for the earlier ones itself, and all whose keys are forgotten. */
    private Set<Place> waitingFor(int[] keys) {
        Set<Place> places = new LinkedHashSet<>(
                waiting.headMap(touches.forgottenThrough(), true).values());
        for (int i = 0; i < keys.length && !waiting.isEmpty(); i++) {
            Optional.ofNullable(waiting.get(touches.last(keys[i]))).ifPresent(places::add);
        }
        return places;
    }

    private <R> CompletableFuture<R> take(UUID id, Place place, Supplier<CompletableFuture<R>> pass) {
        CompletableFuture<R> result = place.turn.thenCompose(_ -> pass.get());
        settle(id, place, State.TAKEN);
        return result;
    }

    private synchronized void lapse(UUID id, Place place) {
        if (place.state == State.RESERVED) {
            settle(id, place, State.LAPSED);
        }
    }

    private void settle(UUID id, Place place, State state) {
        assert place.state == State.RESERVED && state != State.RESERVED;
        place.state = state;
        place.lapse.cancel();
        reserved.remove(id, place);
        Deque<Place> due = new ArrayDeque<>(place.ahead == 0 ? List.of(place) : List.of());
        while (!due.isEmpty()) {
            Place leaving = due.removeFirst();
            waiting.remove(leaving.number);
            leaving.turn.complete(null);
            for (Place next : leaving.behind) {
                next.ahead--;
                if (next.ahead == 0 && next.state != State.RESERVED) {
                    due.addLast(next);
                }
            }
        }
        assert waiting.isEmpty() || !reserved.isEmpty() : "a place waits for none that is reserved";
    }
}
