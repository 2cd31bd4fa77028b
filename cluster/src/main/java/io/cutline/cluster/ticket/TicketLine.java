package io.cutline.cluster.ticket;

import io.cutline.core.knob.Knob;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Lets requests on to a leader's log, so that none follows a request for the same key that was sent after it had failed. Thread-safe.
 *
 * <p>Each request that joins the line gets the next number, and writes that share a key pass in the order of their numbers. A write joins
 * only if its {@link Ticket} is at least the number of every read of its keys, and of every write that has passed with one or has a place
 * for one. One that was sent after its sender gave up, or saw the client go, was sent after the ticket was issued, so it has a higher
 * number. It then comes second, or keeps the failed one out.
 *
 * <p>On a hot key every ticket is too old by the time it arrives. So a write that is sent back gets a place, and a ticket for it. Later
 * requests for its keys wait behind it, for a bounded time, and make their own round trips meanwhile. No write waits for a read.
 *
 * <p>A place is {@code RESERVED} until its request comes again, which makes it {@code TAKEN}, and it then passes once it is first for all its
 * keys. Or it is {@code LAPSED}, and leaves at once with no trace.
 */
public final class TicketLine {
    /** What a sender that has died or hangs costs the requests behind its own. */
    private static final Knob LEAST_HOLD_MILLIS = new Knob("tickets.least_hold_millis", 100, 1);

    /** A sender that needs longer would stall a hot key. Its writes get in only when no other comes for their keys for a round trip. */
    private static final Duration MOST_HOLD_FOR_WRITES = Duration.ofSeconds(2);

    /** Reads wait longer, since they hold up nobody else, and a count would otherwise keep out all of a slow sender's writes. */
    private static final Duration MOST_HOLD_FOR_READS = Duration.ofSeconds(4);

    private enum State {
        RESERVED,
        TAKEN,
        LAPSED
    }

    private static final class Place {
        final UUID id;
        final long number;
        final int[] keys;
        final CompletableFuture<Void> turn = new CompletableFuture<>();
        State state = State.RESERVED;
        List<WaitingKeys<Place>.Link> links = List.of();

        /** For how many of its keys it is not first. */
        int keysBehind;

        /** Whether it is held against reads alone. */
        boolean yieldsToWrites;

        /** Whether a write has come to wait for it. That then goes for all the places ahead of it. */
        boolean isAwaited;

        Scheduler.Timer lapse = () -> {};

        Place(UUID id, long number, int[] keys) {
            this.id = id;
            this.number = number;
            this.keys = keys;
        }
    }

    private final Scheduler scheduler;
    private final RecentTouches touches;
    private final WaitingKeys<Place> waitingKeys = new WaitingKeys<>();
    private final Map<UUID, Place> reserved = new HashMap<>();

    /** The numbers of all places. */
    private final NavigableSet<Long> waiting = new TreeSet<>();

    /** The turns of the requests for all keys, by their numbers. */
    private final NavigableMap<Long, CompletableFuture<Void>> forAllKeys = new TreeMap<>();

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
     * Lets a write in, or gives nothing if its sender must look again.
     *
     * @param keys among those of its place, if it has one. With none it writes no document, and is taken like a read of all
     * @param pass runs in the request's turn, under this line's lock. What it starts must reach the log in the order of those turns
     */
    public synchronized <R> Optional<CompletableFuture<R>> enter(
            UUID id, long ticket, int[] keys, Supplier<CompletableFuture<R>> pass) {
        Place place = reserved.get(id);
        if (keys.length > 0 && (ticket > count || ticket < (place == null ? oldestTicketFor(keys) : place.number))) {
            return Optional.empty();
        }
        return Optional.of(place == null ? enterLast(id, keys, pass) : take(place, pass));
    }

    /** For a sender of wire level 8, which has no ticket. It still takes its turn, and keeps out the failed requests of others. */
    public synchronized <R> CompletableFuture<R> enterUnchecked(
            UUID id, int[] keys, Supplier<CompletableFuture<R>> pass) {
        Optional.ofNullable(reserved.get(id)).ifPresent(this::lapse);
        return enterLast(id, keys, pass);
    }

    /**
     * Gives a read its turn, once the places for its keys have gone. A write that comes afterwards without a place is sent back, unless its
     * sender has looked since.
     *
     * @param keys none stands for all
     */
    public synchronized <R> CompletableFuture<R> enterToRead(int[] keys, Supplier<CompletableFuture<R>> pass) {
        long number = nextNumber();
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<R> result = turn.thenCompose(_ -> pass.get());
        if (keys.length > 0) {
            touches.touch(keys, number);
            int[] keysLeft = {keys.length};
            for (int key : keys) {
                waitingKeys.after(key, () -> {
                    if (--keysLeft[0] == 0) {
                        turn.complete(null);
                    }
                });
            }
        } else {
            touches.touchAll(number);
            forAllKeys.put(number, turn);
            passThoseForAllKeys();
        }
        return result;
    }

    /**
     * Keeps a place for a request that is being sent back, unless it has one. Any {@link #count} from now on is a ticket for it.
     *
     * @return for how long at most other writes give way to this one
     */
    public synchronized Duration reserve(UUID id, int[] keys, long roundTripNanos) {
        Duration least = Duration.ofMillis(LEAST_HOLD_MILLIS.value());
        Duration needed = least.plusNanos(roundTripNanos);
        boolean isNear = needed.compareTo(MOST_HOLD_FOR_WRITES) <= 0;
        boolean isFar = !isNear && needed.compareTo(MOST_HOLD_FOR_READS) <= 0;
        Duration forWrites =
                isNear ? Collections.min(List.of(needed.plusNanos(roundTripNanos), MOST_HOLD_FOR_WRITES)) : least;
        if (keys.length > 0 && !reserved.containsKey(id)) {
            Place place = join(id, keys);
            reserved.put(id, place);
            place.yieldsToWrites = isFar;
            place.lapse = scheduler.schedule(isFar ? MOST_HOLD_FOR_READS : forWrites, () -> lapse(place));
        }
        return forWrites;
    }

    /** To be called now and then, since an idle line's share of memory shrinks as others take theirs. */
    public synchronized void trim() {
        touches.trim();
    }

    /** A place that is only reserved counts too, or a failed write could queue behind a later one, and replace it. */
    private long oldestTicketFor(int[] keys) {
        long oldest = 0;
        for (int key : keys) {
            Optional<Place> last = waitingKeys.last(key);
            oldest = Math.max(oldest, Math.max(touches.last(key), last.isPresent() ? last.get().number : 0));
        }
        return oldest;
    }

    private long nextNumber() {
        assert Thread.holdsLock(this);
        long number = count + 1;
        count = number;
        return number;
    }

    private <R> CompletableFuture<R> enterLast(UUID id, int[] keys, Supplier<CompletableFuture<R>> pass) {
        if (keys.length == 0) {
            return enterToRead(keys, pass);
        }
        for (int key : keys) {
            if (waitingKeys.last(key).isPresent()) {
                return take(join(id, keys), pass);
            }
        }
        touches.touch(keys, nextNumber());
        return CompletableFuture.completedFuture(null).thenCompose(_ -> pass.get());
    }

    private Place join(UUID id, int[] keys) {
        Place place = new Place(id, nextNumber(), keys);
        place.links = waitingKeys.add(place, keys);
        place.links.forEach(link -> place.keysBehind += link.ahead().isPresent() ? 1 : 0);
        waiting.add(place.number);
        return place;
    }

    private <R> CompletableFuture<R> take(Place place, Supplier<CompletableFuture<R>> pass) {
        CompletableFuture<R> result = place.turn.thenCompose(_ -> pass.get());
        settle(place, State.TAKEN);
        if (place.keysBehind == 0) {
            leave(place);
        } else {
            thoseThatYieldTo(place).forEach(this::lapse);
        }
        return result;
    }

    /** It visits each place once in its life. */
    private static List<Place> thoseThatYieldTo(Place write) {
        List<Place> yielding = new ArrayList<>();
        Deque<Place> toVisit = new ArrayDeque<>(List.of(write));
        while (!toVisit.isEmpty()) {
            Place place = toVisit.removeFirst();
            if (!place.isAwaited) {
                place.isAwaited = true;
                if (place.yieldsToWrites) {
                    yielding.add(place);
                }
                place.links.forEach(link -> link.ahead().ifPresent(toVisit::addLast));
            }
        }
        return yielding;
    }

    private synchronized void lapse(Place place) {
        if (place.state == State.RESERVED) {
            settle(place, State.LAPSED);
            leave(place);
        }
    }

    private void settle(Place place, State state) {
        assert place.state == State.RESERVED && state != State.RESERVED;
        place.state = state;
        place.lapse.cancel();
        reserved.remove(place.id, place);
    }

    /** Takes the place out, and then all that were taken and waited only for it. A write passes before the reads behind it do. */
    private void leave(Place first) {
        Deque<Place> due = new ArrayDeque<>(List.of(first));
        while (!due.isEmpty()) {
            Place leaving = due.removeFirst();
            if (leaving.state == State.TAKEN) {
                touches.touch(leaving.keys, leaving.number);
                leaving.turn.complete(null);
            }
            waiting.remove(leaving.number);
            for (WaitingKeys<Place>.Link link : leaving.links) {
                link.remove().ifPresent(next -> {
                    next.keysBehind--;
                    if (next.keysBehind == 0 && next.state == State.TAKEN) {
                        due.addLast(next);
                    }
                });
            }
        }
        passThoseForAllKeys();
    }

    private void passThoseForAllKeys() {
        while (!forAllKeys.isEmpty() && (waiting.isEmpty() || forAllKeys.firstKey() < waiting.first())) {
            forAllKeys.pollFirstEntry().getValue().complete(null);
        }
    }
}
