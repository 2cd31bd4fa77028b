package io.cutline.exec.coordinator;

import com.google.common.collect.MapMaker;
import io.cutline.plan.logical.Plan;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Decides which of a node's queries try numbers. A join that is declined does much of its work twice, just when the cores are needed
 * to build its index. So of the statements whose last try was declined, only one query at a time tries again. Thread-safe.
 */
final class NumberTries {
    /** By identity, and for as long as the plan is cached. */
    private final Set<Plan> declined =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    private final AtomicReference<Object> trying = new AtomicReference<>();

    private final ClassTries classes = new ClassTries(System::nanoTime);

    ClassTries classes() {
        return classes;
    }

    /** If so, the query must {@link #leave} later. */
    boolean mayTry(Plan statement, Object query) {
        return !declined.contains(statement) || trying.compareAndSet(null, query);
    }

    /** Doing so again does nothing. */
    void leave(Object query) {
        trying.compareAndSet(query, null);
    }

    void noteDeclined(Plan statement) {
        declined.add(statement);
    }

    void noteServed(Plan statement) {
        declined.remove(statement);
    }
}
