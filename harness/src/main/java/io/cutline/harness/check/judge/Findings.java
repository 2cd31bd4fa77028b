package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Promise;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** For each promise, how much was checked and what broke it. */
public final class Findings {
    private static final int SHOWN = 6;

    private final Map<Promise, Map<String, Long>> checked = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
    private final List<String> measurements = new ArrayList<>();

    /** Counts one more {@code unit} as checked. */
    void check(Promise promise, String unit, boolean kept, Supplier<String> violation) {
        add(promise, unit, 1, kept ? List.of() : List.of(violation.get()));
    }

    void check(Promise promise, String unit, Optional<String> violation) {
        add(promise, unit, 1, violation.stream().toList());
    }

    void add(Promise promise, String unit, long count, List<String> found) {
        checked.computeIfAbsent(promise, _ -> new LinkedHashMap<>()).merge(unit, count, Long::sum);
        if (!found.isEmpty()) {
            violations.computeIfAbsent(promise, _ -> new ArrayList<>()).addAll(found);
        }
    }

    void measured(String line) {
        measurements.add(line);
    }

    public Set<Promise> judged() {
        return checked.keySet();
    }

    public Set<Promise> broken() {
        return violations.keySet();
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>(measurements);
        lines.add("");
        for (Promise promise : Promise.values()) {
            List<String> found = violations.getOrDefault(promise, List.of());
            String verdict = found.isEmpty() ? "kept" : "BROKEN " + found.size();
            lines.add("%-22s %-12s %s"
                    .formatted(promise.title(), judged().contains(promise) ? verdict : "not judged", amounts(promise)));
            // Spread over the run, since one fault's violations tend to be alike.
            int step = Math.max(1, Math.ceilDiv(found.size(), SHOWN));
            for (int i = 0; i < found.size(); i += step) {
                lines.add("    " + found.get(i));
            }
        }
        return String.join("\n", lines);
    }

    private String amounts(Promise promise) {
        return checked.getOrDefault(promise, Map.of()).entrySet().stream()
                .map(amount -> "%,d %s".formatted(amount.getValue(), amount.getKey()))
                .collect(Collectors.joining("; "));
    }
}
