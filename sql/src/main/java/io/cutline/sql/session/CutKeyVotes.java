package io.cutline.sql.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.sql.session.CutKeyKeeper.Vote;
import io.cutline.sql.session.SlowestClock.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The votes of one keeper. While a window lasts its vote never changes, and no later vote of that key is for an older cut.
 *
 * <p>A window that has closed only by this node's clock is in doubt: its vote is no longer shown, and no other is cast. So is one for
 * which the keepers that this one follows had different votes. Not thread-safe.
 */
final class CutKeyVotes {
    /** The pause that shows a dashboard to have loaded. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    /** How long a key that never pauses may outlast its window. */
    private static final Duration MOST_OVERTIME = Duration.ofSeconds(10);

    /** Leaves the cut within the default {@code max_staleness}. */
    private static final Duration LONGEST_LIFE = Duration.ofSeconds(28);

    /** A user gets no more than are left for the others, so one alone has half of these. */
    static final int MOST_WINDOWS = 200_000;

    private static final int LAST_CUTS_KEPT = 100_000;

    /** A window, in spans that mean the same on another node. */
    @Since(10)
    record Passed(
            long key,
            long user,
            long cutId,
            long lengthNanos,
            long openForNanos,
            long idleForNanos,
            long bindsForNanos,
            long doubtForNanos) {}

    /** @param leastCut no vote is for an older one, whatever its key */
    @Since(10)
    record Copy(List<Passed> windows, Map<Long, Long> lastCuts, long leastCut) {}

    /**
     * @param endNanos by {@link Time#awakeNanos}, as is the next
     * @param lifeEndNanos by {@link Time#ownNanos}. A peer's slow clock can hold a window open no longer than a busy key can
     */
    private record Window(
            long user,
            long cutId,
            Duration length,
            long openedNanos,
            long usedNanos,
            long endNanos,
            long doubtEndNanos,
            long lifeEndNanos) {
        boolean bindsAt(Time now) {
            return (now.sureNanos() < endNanos && now.ownNanos() < lifeEndNanos) || isDisputedAt(now);
        }

        boolean isDisputedAt(Time now) {
            return now.sureNanos() < doubtEndNanos && now.ownNanos() < lifeEndNanos;
        }

        /** After its time it closes at a pause. The pause that it waits for shrinks, so that it tends to find the longest. */
        boolean isOpenAt(Time now) {
            double overtime = (double) (now.nanos() - openedNanos - length.toNanos());
            double mostOvertime = (double) lifeOf(length).minus(length).toNanos();
            return !isDisputedAt(now)
                    && now.ownNanos() < lifeEndNanos
                    && (overtime < 0 || now.nanos() - usedNanos < QUIET.toNanos() * (1 - overtime / mostOvertime));
        }

        Window usedAt(Time now) {
            return new Window(user, cutId, length, openedNanos, now.nanos(), endNanos, doubtEndNanos, lifeEndNanos);
        }

        Vote voteAt(Time now) {
            Duration openFor = length.minusNanos(endNanos - now.awakeNanos());
            return new Vote(cutId, length.toMillis(), Math.max(0, openFor.toMillis()));
        }

        /** Either may have had a majority, so the newer cut is in doubt for as long as the older one binds. */
        Window with(Window other) {
            if (other.cutId > cutId || (other.cutId == cutId && other.endNanos > endNanos)) {
                return other.with(this);
            }
            long disputedNanos = other.cutId == cutId ? Long.MIN_VALUE : other.endNanos;
            return new Window(
                    user,
                    cutId,
                    length,
                    openedNanos,
                    other.cutId == cutId ? Math.max(usedNanos, other.usedNanos) : usedNanos,
                    endNanos,
                    Math.max(disputedNanos, Math.max(doubtEndNanos, other.doubtEndNanos)),
                    Math.max(lifeEndNanos, other.lifeEndNanos));
        }
    }

    private final Map<Long, Window> windows = new HashMap<>();
    private final Multiset<Long> users = HashMultiset.create();

    /** By key, the oldest first. A node that wakes from a pause would propose an older one. */
    private final SequencedMap<Long, Long> lastCuts = new LinkedHashMap<>();

    private long leastCut;

    /** The longest that a window of this length stays open. */
    static Duration lifeOf(Duration window) {
        return Duration.ofNanos(Math.min(
                Math.min(3 * window.toNanos(), window.plus(MOST_OVERTIME).toNanos()), LONGEST_LIFE.toNanos()));
    }

    /** Casts that vote, unless an earlier one forbids it. */
    void cast(long key, long user, Vote vote, Time now) {
        Window last = windows.get(key);
        boolean isFree = last == null
                || (last.cutId() < vote.cutId()
                        ? !last.bindsAt(now)
                        : last.cutId() == vote.cutId() && !last.isOpenAt(now) && !last.isDisputedAt(now));
        if (!isFree
                || wouldRevive(key, vote, now)
                || vote.cutId() < Math.max(leastCut, lastCuts.getOrDefault(key, 0L))) {
            return;
        } else if (last == null && users.count(user) >= MOST_WINDOWS - windows.size()) {
            throw ErrorCode.OVERLOADED.error(
                    "this user has ", users.count(user), " cut keys open, which is its share of the cluster's");
        }
        Duration length = Duration.ofMillis(vote.windowMillis());
        long openForNanos = Duration.ofMillis(vote.openForMillis()).toNanos();
        long endNanos = now.awakeNanos() - openForNanos + length.toNanos();
        put(
                key,
                new Window(
                        user,
                        vote.cutId(),
                        length,
                        now.nanos() - openForNanos,
                        now.nanos(),
                        last == null ? endNanos : Math.max(endNanos, last.endNanos()),
                        Long.MIN_VALUE,
                        Math.max(
                                now.ownNanos() - openForNanos + lifeOf(length).toNanos(),
                                last == null ? Long.MIN_VALUE : last.lifeEndNanos())));
    }

    /** Whether it is another keeper's vote for a window that has run out here. Statements of earlier builds would insist on it. */
    private boolean wouldRevive(long key, Vote vote, Time now) {
        long lastCut = windows.containsKey(key) ? windows.get(key).cutId() : lastCuts.getOrDefault(key, Long.MIN_VALUE);
        return vote.openForMillis() > 0 && vote.cutId() == lastCut && !isBound(key, now) && WireLevel.allows(10);
    }

    /** The vote of the key's open window, which this use keeps open. */
    Optional<Vote> use(long key, Time now) {
        Optional<Window> open = Optional.ofNullable(windows.get(key)).filter(window -> window.isOpenAt(now));
        open.ifPresent(window -> windows.put(key, window.usedAt(now)));
        return open.map(window -> window.voteAt(now));
    }

    boolean isBound(long key, Time now) {
        return windows.containsKey(key) && windows.get(key).bindsAt(now);
    }

    void requireAtLeast(long cutId) {
        leastCut = Math.max(leastCut, cutId);
    }

    void dropClosed(Time now) {
        windows.entrySet().removeIf(entry -> {
            Window window = entry.getValue();
            boolean isOver = !window.isOpenAt(now) && !window.bindsAt(now);
            if (isOver) {
                users.remove(window.user());
                remember(entry.getKey(), window.cutId());
            }
            return isOver;
        });
    }

    private void remember(long key, long cutId) {
        lastCuts.putLast(key, Math.max(cutId, lastCuts.getOrDefault(key, 0L)));
        if (lastCuts.size() > LAST_CUTS_KEPT) {
            requireAtLeast(lastCuts.pollFirstEntry().getValue());
        }
    }

    private void put(long key, Window window) {
        Window last = windows.put(key, window);
        users.add(window.user());
        if (last != null) {
            users.remove(last.user());
        }
    }

    Copy copy(Time now) {
        List<Passed> passed = windows.entrySet().stream()
                .map(entry -> {
                    Window window = entry.getValue();
                    return new Passed(
                            entry.getKey(),
                            window.user(),
                            window.cutId(),
                            window.length().toNanos(),
                            now.nanos() - window.openedNanos(),
                            now.nanos() - window.usedNanos(),
                            window.endNanos() - now.sureNanos(),
                            window.isDisputedAt(now) ? window.doubtEndNanos() - now.sureNanos() : 0);
                })
                .toList();
        return new Copy(passed, new LinkedHashMap<>(lastCuts), leastCut);
    }

    /** Takes in the votes of another keeper, as they were at that time or earlier. */
    void merge(Copy copy, Time then) {
        requireAtLeast(copy.leastCut());
        copy.lastCuts().forEach(this::remember);
        for (Passed passed : copy.windows()) {
            Window theirs = new Window(
                    passed.user(),
                    passed.cutId(),
                    Duration.ofNanos(passed.lengthNanos()),
                    then.nanos() - passed.openForNanos(),
                    then.nanos() - passed.idleForNanos(),
                    then.awakeNanos() + passed.bindsForNanos(),
                    passed.doubtForNanos() > 0 ? then.awakeNanos() + passed.doubtForNanos() : Long.MIN_VALUE,
                    then.ownNanos()
                            - passed.openForNanos()
                            + lifeOf(Duration.ofNanos(passed.lengthNanos())).toNanos());
            Window own = windows.get(passed.key());
            put(passed.key(), own == null ? theirs : own.with(theirs));
        }
        // A keeper that was paused may still have a window that others have closed and followed by another.
        windows.replaceAll((key, window) -> window.cutId() < lastCuts.getOrDefault(key, 0L)
                ? window.with(new Window(
                        window.user(),
                        lastCuts.get(key),
                        Duration.ZERO,
                        then.nanos(),
                        then.nanos(),
                        then.sureNanos(),
                        Long.MIN_VALUE,
                        then.ownNanos()))
                : window);
    }
}
