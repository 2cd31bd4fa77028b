package io.cutline.sql.session;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One node's vote on the cut of each key. While a window lasts, a vote never changes, so no two cuts can each have a majority. Votes are
 * kept in memory. So a keeper that has just started, or whose fellows have changed, casts none until those that it may have missed have
 * run out.
 *
 * <p>A leap of the clock may be a pause or a jump. So a window that has closed only by a leap is in doubt: its vote is no longer shown, and
 * no other is cast. Thread-safe.
 */
final class CutKeyKeeper {
    /** How long a statement waits for a keeper. */
    static final Duration PATIENCE = Duration.ofMillis(1500);

    /** The pause that shows a dashboard to have loaded. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    /** How long a key that never pauses may outlast its window. */
    private static final Duration MOST_OVERTIME = Duration.ofSeconds(10);

    /** Leaves the cut within the default {@code max_staleness}. */
    private static final Duration LONGEST_LIFE = Duration.ofSeconds(28);

    /** A key that has been idle for longer had a cut that is older than the default {@code max_staleness} allows a proposal to be. */
    private static final Duration LAST_CUT_KEPT = Duration.ofMinutes(1);

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final int MOST_KEYS = 100_000;

    @Since(9)
    record Vote(long cutId, long windowMillis, long openForMillis) {}

    /** @param answeredNanos from this keeper's last answer. It shows a proposal that has lain in a socket, and whose cut is old */
    @Since(9)
    record Proposal(Vote vote, long answeredNanos) {}

    @Since(9)
    record Question(long key, Optional<Proposal> proposal) {}

    /** @param keeperForMillis it takes no proposal for a longer window */
    @Since(9)
    record Answer(Optional<Vote> vote, long keeperForMillis, long nanos) {}

    static final Rpc<Question, Answer> ASK = Rpc.of("sql.cut_key", Rpc.Lane.QUERY, Question.class, Answer.class);

    /** @param openedAwakeNanos by the {@link AwakeClock} */
    private record Window(long cutId, long openedNanos, long openedAwakeNanos, Duration length, long usedNanos) {
        boolean mayLastAt(long awakeNanos) {
            return awakeNanos - openedAwakeNanos < length.toNanos();
        }

        long overtimeAt(long now) {
            return now - openedNanos - length.toNanos();
        }

        /** After its time it closes at a pause. The pause that it waits for shrinks, so that it tends to find the longest. */
        boolean isOpenAt(long now) {
            double overtime = overtimeAt(now);
            double mostOvertime = (double) lifeOf(length).minus(length).toNanos();
            return overtime < 0 || now - usedNanos < QUIET.toNanos() * (1 - overtime / mostOvertime);
        }

        Window usedAt(long now) {
            return new Window(cutId, openedNanos, openedAwakeNanos, length, now);
        }

        Vote voteAt(long awakeNanos) {
            return new Vote(
                    cutId,
                    length.toMillis(),
                    Duration.ofNanos(awakeNanos - openedAwakeNanos).toMillis());
        }
    }

    private final Transport transport;
    private final Scheduler scheduler;
    private final AwakeClock awakeClock;
    private final Supplier<List<String>> keepers;
    private final Map<Long, Window> windows = new HashMap<>();

    /** By key. A node that wakes from a pause would propose an older one. */
    private final Map<Long, Long> lastCuts;

    private Set<String> fellows = Set.of();
    private long fellowsSinceNanos;

    CutKeyKeeper(Transport transport, Scheduler scheduler, Supplier<List<String>> keepers) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.keepers = keepers;
        awakeClock = new AwakeClock(scheduler);
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return awakeClock.nanoTime();
            }
        };
        lastCuts = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(LAST_CUT_KEPT)
                .maximumSize(MOST_KEYS)
                .<Long, Long>build()
                .asMap();
    }

    void start() {
        transport.serve(ASK, (_, question) -> CompletableFuture.completedFuture(answer(question)));
        scheduler.repeat(LOOK_EVERY, this::tidy);
    }

    /** The longest that a window of this length stays open. */
    static Duration lifeOf(Duration window) {
        return Duration.ofNanos(Math.min(
                Math.min(3 * window.toNanos(), window.plus(MOST_OVERTIME).toNanos()), LONGEST_LIFE.toNanos()));
    }

    private synchronized void tidy() {
        long now = scheduler.nanoTime();
        long awakeNanos = awakeClock.nanoTime();
        keeperFor(awakeNanos);
        windows.values().removeIf(window -> !window.isOpenAt(now) && !window.mayLastAt(awakeNanos));
    }

    /** Negative on a node that is no keeper. */
    private Duration keeperFor(long awakeNanos) {
        Set<String> present = Set.copyOf(keepers.get());
        if (!present.equals(fellows)) {
            fellows = present;
            fellowsSinceNanos = awakeNanos;
        }
        return fellows.contains(transport.self())
                ? Duration.ofNanos(awakeNanos - fellowsSinceNanos)
                : Duration.ofMillis(-1);
    }

    private synchronized Answer answer(Question question) {
        long now = scheduler.nanoTime();
        long awakeNanos = awakeClock.nanoTime();
        long keeperForMillis = keeperFor(awakeNanos).toMillis();
        Optional<Window> last = Optional.ofNullable(windows.get(question.key()));
        Optional<Window> open = last.filter(each -> each.isOpenAt(now));
        Optional<Window> binding = last.filter(each -> each.mayLastAt(awakeNanos));
        Optional<Window> window = question.proposal()
                .filter(proposal -> now - proposal.answeredNanos() < 2 * PATIENCE.toNanos())
                .map(Proposal::vote)
                .filter(vote -> vote.windowMillis() <= keeperForMillis)
                .filter(vote -> vote.cutId() >= lastCuts.getOrDefault(question.key(), 0L))
                .filter(vote -> binding.isEmpty() || binding.get().cutId() == vote.cutId())
                .filter(vote -> open.isEmpty() || open.get().cutId() < vote.cutId())
                .map(vote -> new Window(
                        vote.cutId(),
                        now - Duration.ofMillis(vote.openForMillis()).toNanos(),
                        awakeNanos - Duration.ofMillis(vote.openForMillis()).toNanos(),
                        Duration.ofMillis(vote.windowMillis()),
                        now))
                .or(() -> open);
        if (window.isPresent()) {
            if (windows.size() >= MOST_KEYS && !windows.containsKey(question.key())) {
                throw ErrorCode.OVERLOADED.error("a cluster keeps at most ", MOST_KEYS, " cut keys at once");
            }
            windows.put(question.key(), window.get().usedAt(now));
            lastCuts.put(question.key(), window.get().cutId());
        }
        boolean isInDoubt = window.isEmpty() && binding.isPresent();
        return new Answer(window.map(each -> each.voteAt(awakeNanos)), isInDoubt ? 0 : keeperForMillis, now);
    }
}
