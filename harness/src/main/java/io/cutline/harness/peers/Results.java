package io.cutline.harness.peers;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The lines of any number of races on the same data. Each has a contender, a name and a value, with tabs between. */
final class Results {
    /** Begins the name of an answer's digest. */
    static final String ANSWER = "answer";

    private final Set<String> contenders = new LinkedHashSet<>();

    /** By name and contender, the value of each run. */
    private final Map<String, Map<String, List<String>>> values = new LinkedHashMap<>();

    Results(List<String> lines) {
        for (String line : lines) {
            String[] fields = line.split("\t", -1);
            contenders.add(fields[0]);
            values.computeIfAbsent(fields[1], _ -> new LinkedHashMap<>())
                    .computeIfAbsent(fields[0], _ -> new ArrayList<>())
                    .add(fields[2]);
        }
    }

    static String spell(double value) {
        return String.format(Locale.ROOT, value < 20 ? "%.1f" : "%.0f", value);
    }

    /** Every run's figure, in Markdown. */
    String table() {
        var text = new StringBuilder("| | " + String.join(" | ", contenders) + " |\n");
        text.append("| --- ".repeat(contenders.size() + 1)).append("|\n");
        values.forEach((name, runs) -> {
            if (!name.startsWith(ANSWER)) {
                text.append(contenders.stream()
                        .map(contender -> String.join(", ", runs.getOrDefault(contender, List.of())))
                        .collect(Collectors.joining(" | ", "| " + name + " | ", " |\n")));
            }
        });
        return text.toString();
    }

    /** How many answers more than one contender gave. */
    long compared() {
        return values.entrySet().stream()
                .filter(each ->
                        each.getKey().startsWith(ANSWER) && each.getValue().size() > 1)
                .count();
    }

    /** The answers on which any two runs differ. */
    List<String> differences() {
        List<String> found = new ArrayList<>();
        values.forEach((name, runs) -> {
            Set<String> digests = new HashSet<>();
            runs.values().forEach(digests::addAll);
            if (name.startsWith(ANSWER) && digests.size() > 1) {
                found.add(name + " " + runs);
            }
        });
        return found;
    }
}
