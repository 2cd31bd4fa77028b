package io.cutline.cluster.ticket;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The keys of the requests that have left a {@link TicketLine} and are not decided yet. Their senders may give up at any time. Thread-safe. */
public final class KeysInTheLog {
    /** Known by its identity. */
    private static final class Passed {
        final long term;
        final int[] keys;
        final CompletableFuture<?> outcome;

        Passed(long term, int[] keys, CompletableFuture<?> outcome) {
            this.term = term;
            this.keys = keys;
            this.outcome = outcome;
        }
    }

    private final Set<Passed> undecided = ConcurrentHashMap.newKeySet();

    /** Call it in the request's turn. */
    public void add(long term, int[] keys, CompletableFuture<?> outcome) {
        Passed passed = new Passed(term, keys, outcome);
        undecided.add(passed);
        outcome.whenComplete((_, _) -> undecided.remove(passed));
    }

    /**
     * Completes once every request of the term that has passed by now with one of these keys has ended, in whatever way. Earlier terms are settled.
     *
     * @param keys none stands for all
     */
    public CompletableFuture<Void> decided(long term, int[] keys) {
        List<CompletableFuture<?>> awaited = new ArrayList<>();
        for (Passed passed : undecided) {
            if (passed.term == term
                    && (keys.length == 0 || Arrays.stream(keys).anyMatch(key -> Ints.contains(passed.keys, key)))) {
                awaited.add(passed.outcome);
            }
        }
        return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }
}
