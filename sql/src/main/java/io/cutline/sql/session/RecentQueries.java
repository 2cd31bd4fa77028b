package io.cutline.sql.session;

import io.cutline.core.expr.Expr;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.Added;
import io.cutline.sql.parse.Token;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The last queries that this node started, for a node that wants to rehearse. Thread-safe. */
public final class RecentQueries {
    private static final int MOST_KEPT = 64;
    private static final long MOST_BYTES_EACH = 16_000;
    private static final long FORGET_AFTER_NANOS = Duration.ofSeconds(10).toNanos();

    /** A query as it was run. */
    public record Sample(
            List<Token> tokens,
            List<Expr.Literal> parameters,
            @Added(tag = 0, skippable = true) Optional<String> timeZone) {
        private long size() {
            return tokens.stream().mapToLong(token -> token.text().length() + 1).sum()
                    + parameters.stream()
                            .mapToLong(value -> value.single().sizeInBytes())
                            .sum();
        }
    }

    public record Samples(List<Sample> all) {}

    private record Noted(Sample sample, long nanos) {}

    private final Scheduler clock;
    private final Deque<Noted> noted = new ArrayDeque<>();

    RecentQueries(Scheduler clock) {
        this.clock = clock;
    }

    void note(Sample sample) {
        if (sample.size() <= MOST_BYTES_EACH) {
            add(new Noted(sample, clock.nanoTime()));
        }
    }

    private synchronized void add(Noted query) {
        if (noted.size() == MOST_KEPT) {
            noted.removeFirst();
        }
        noted.addLast(query);
    }

    synchronized Samples samples() {
        long now = clock.nanoTime();
        noted.removeIf(query -> now - query.nanos() > FORGET_AFTER_NANOS);
        return new Samples(noted.stream().map(Noted::sample).toList());
    }
}
