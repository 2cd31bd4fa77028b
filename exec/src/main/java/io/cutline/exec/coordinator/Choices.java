package io.cutline.exec.coordinator;

import io.cutline.plan.physical.PhysicalPlan;
import java.util.Arrays;
import java.util.function.Supplier;

/** What has been chosen for the parts of one kept plan, such as the ways to run a pipeline. Thread-safe. */
final class Choices {
    private static final int MOST_KEPT = 64;

    private final PhysicalPlan plan;

    /** Parts and their choices in turn. It is replaced, and never changed. */
    private volatile Object[] made = {};

    Choices(PhysicalPlan plan) {
        this.plan = plan;
    }

    /**
     * @param part of that plan, by identity. Each has one kind of choice
     * @param choose may depend on the plan and on sizes, but on no run's constants or rows
     */
    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    <T> T of(PhysicalPlan whole, Object part, Supplier<T> choose) {
        if (whole != plan) {
            return choose.get();
        }
        Object[] known = made;
        for (int at = 0; at < known.length; at += 2) {
            if (known[at] == part) {
                return (T) known[at + 1];
            }
        }
        T choice = choose.get();
        if (known.length < 2 * MOST_KEPT) {
            Object[] more = Arrays.copyOf(known, known.length + 2);
            more[known.length] = part;
            more[known.length + 1] = choice;
            made = more;
        }
        return choice;
    }
}
