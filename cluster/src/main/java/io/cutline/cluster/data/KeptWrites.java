package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The writes that this node's leaders have sent back, with their room. Their senders need not send them twice, nor wait again. Thread-safe.
 *
 * <p>They are sure of that room only while their place in the line is held, since two requests could otherwise take turns at robbing each
 * other. After that they are a cache: whoever lacks room takes theirs, and their senders send them again. A wide document that another
 * waits for gives up only its turn. It stays, since a slow sender would lose its place while it sent that again.
 */
final class KeptWrites {
    /** A sender that needs longer for one round trip has no time for another. */
    private static final Duration KEEP_FOR = Duration.ofSeconds(10);

    /** Beyond what a sender is known to take, since a wide document's turn is room in the memtables. */
    private static final Duration KEEP_TURN_FOR = Duration.ofSeconds(2);

    /**
     * A sender whose place is held for longer is slow. A wide document is sure of its turn for this long in any case, since it may have
     * waited many seconds for that, and even a sound sender misses its first place on busy cores.
     */
    private static final Duration BRIEF_HOLD = Duration.ofMillis(500);

    record Kept(Operation.Apply apply, WriteGate.Verdict.Admitted room) {}

    /** @param room empty if it has given up its turn, and must be admitted again */
    record Returned(Operation.Apply apply, Optional<WriteGate.Verdict.Admitted> room) {}

    private record Key(GroupMachine group, UUID id) {}

    /** @param slowBytes its size, if it is sure of its room for more than a brief hold, and otherwise 0 */
    private record Entry(
            Key key,
            Kept kept,
            long bytes,
            long slowBytes,
            long sureUntilNanos,
            long serial,
            Scheduler clock,
            List<Scheduler.Timer> timers) {
        boolean isSure() {
            return clock.nanoTime() - sureUntilNanos < 0;
        }
    }

    private static final Comparator<Entry> LEAST_SURE_FIRST =
            Comparator.comparingLong(Entry::sureUntilNanos).thenComparingLong(Entry::serial);

    private final LongSupplier mostSlowBytes;
    private final BooleanSupplier doesAWideOneWait;
    private final Map<Key, Entry> byKey = new HashMap<>();
    private final NavigableSet<Entry> all = new TreeSet<>(LEAST_SURE_FIRST);

    /** Those with a wide document that still has its turn. */
    private final NavigableSet<Entry> wide = new TreeSet<>(LEAST_SURE_FIRST);

    private long serials;
    private long bytes;
    private long slowBytes;

    /**
     * @param mostSlowBytes gives how much room slow senders may be sure of, beside one request of any size
     * @param doesAWideOneWait tells whether a wide document waits for its turn
     */
    KeptWrites(LongSupplier mostSlowBytes, BooleanSupplier doesAWideOneWait) {
        this.mostSlowBytes = mostSlowBytes;
        this.doesAWideOneWait = doesAWideOneWait;
    }

    /**
     * @param hold for how long its place is held
     * @param delayNanos how long its sender is known to take
     */
    synchronized void keep(GroupMachine group, Kept kept, Scheduler clock, Duration hold, long delayNanos) {
        Key key = new Key(group, kept.apply().id());
        Optional.ofNullable(byKey.get(key)).ifPresent(this::drop);
        long size = kept.apply().bytes();
        boolean isWide = WriteEntry.wideAmong(kept.apply().shards()).isPresent();
        boolean isSlow = hold.compareTo(BRIEF_HOLD) > 0;
        boolean isSureForLong = isSlow && (slowBytes == 0 || slowBytes + size <= mostSlowBytes.getAsLong());
        Duration sureFor = isSureForLong ? hold : isWide ? BRIEF_HOLD : isSlow ? Duration.ZERO : hold;
        long sureUntilNanos = clock.nanoTime() + sureFor.toNanos();
        Entry entry = new Entry(
                key, kept, size, isSureForLong ? size : 0, sureUntilNanos, serials++, clock, new ArrayList<>(2));
        byKey.put(key, entry);
        all.add(entry);
        bytes += entry.bytes();
        slowBytes += entry.slowBytes();
        entry.timers().add(clock.schedule(KEEP_FOR, () -> drop(entry)));
        if (isWide) {
            wide.add(entry);
            entry.timers().add(clock.schedule(KEEP_TURN_FOR.plusNanos(2 * delayNanos), () -> endTurn(entry)));
            entry.timers().add(clock.schedule(sureFor, () -> {
                if (doesAWideOneWait.getAsBoolean()) {
                    endTurn(entry);
                }
            }));
        }
    }

    /** The caller must give the room back. */
    synchronized Optional<Returned> take(GroupMachine group, UUID id) {
        return Optional.ofNullable(byKey.get(new Key(group, id))).map(entry -> {
            Kept kept = entry.kept();
            if (!wide.contains(entry)
                    && WriteEntry.wideAmong(kept.apply().shards()).isPresent()) {
                drop(entry);
                return new Returned(kept.apply(), Optional.empty());
            }
            remove(entry);
            return new Returned(kept.apply(), Optional.of(kept.room()));
        });
    }

    synchronized long bytes() {
        return bytes;
    }

    /** Gives back the room of one request that is no longer sure of it. False if there is none. */
    synchronized boolean dropOne() {
        if (all.isEmpty() || all.first().isSure()) {
            return false;
        }
        drop(all.first());
        return true;
    }

    /** Of all the wide documents that are no longer sure of theirs. */
    synchronized void endTurns() {
        while (!wide.isEmpty() && !wide.first().isSure()) {
            endTurn(wide.first());
        }
    }

    private synchronized void endTurn(Entry entry) {
        if (wide.remove(entry)) {
            entry.kept().room().endTurn().run();
        }
    }

    private synchronized void drop(Entry entry) {
        if (remove(entry)) {
            entry.kept().room().leave().run();
        }
    }

    private boolean remove(Entry entry) {
        if (!all.remove(entry)) {
            return false;
        }
        byKey.remove(entry.key());
        wide.remove(entry);
        bytes -= entry.bytes();
        slowBytes -= entry.slowBytes();
        entry.timers().forEach(Scheduler.Timer::cancel);
        return true;
    }
}
