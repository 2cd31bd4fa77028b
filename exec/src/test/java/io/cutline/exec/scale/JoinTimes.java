package io.cutline.exec.scale;

import io.cutline.exec.scale.ScanTrace.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the time of the replayed joins of one phase went. */
final class JoinTimes {
    /** One join's. */
    static final class Sheet {
        private final String kind;
        private final Map<Part, Long> nanos = new EnumMap<>(Part.class);

        /** In its last scan of orders, after how long half of the workers had replied, nine in ten, and all. */
        private final long[] workersNanos = new long[3];

        private boolean endedOnASlowMachine;
        private long accountedUntilNanos;
        private long totalNanos;
        private long requestBytes;
        private int calls;

        Sheet(String kind) {
            this.kind = kind;
        }

        /** Of scans that ran side by side, the chain of the first to end is counted, and the rest falls to the coordinator. */
        void add(ScanTrace scan, long nowNanos, Predicate<String> isSlow) {
            calls += scan.calls.size();
            requestBytes += (long) scan.calls.size() * scan.recorded.requestBytes() / scan.recorded.pages();
            if (scan.beganNanos < accountedUntilNanos) {
                return;
            }
            accountedUntilNanos = nowNanos;
            String last = scan.addLastChainTo(nanos);
            long[] replies = scan.workersNanos();
            if (scan.recorded.index().equals("orders") && replies.length > 0) {
                endedOnASlowMachine = isSlow.test(last);
                workersNanos[0] = replies[replies.length / 2];
                workersNanos[1] = replies[replies.length * 9 / 10];
                workersNanos[2] = replies[replies.length - 1];
            }
        }
    }

    private final List<Sheet> sheets = new ArrayList<>();

    void add(Sheet sheet, long totalNanos) {
        sheet.totalNanos = totalNanos;
        sheet.nanos.put(
                Part.COORDINATOR,
                totalNanos
                        - sheet.nanos.values().stream().mapToLong(each -> each).sum());
        sheets.add(sheet);
    }

    Stream<String> lines() {
        if (sheets.size() < 100) {
            return Stream.of();
        }
        sheets.sort(Comparator.comparingLong(sheet -> sheet.totalNanos));
        int count = sheets.size();
        String kinds = byKind(sheets).entrySet().stream()
                .map(each -> "%s %.0f, %.0f"
                        .formatted(each.getKey(), millisAt(0.5, each.getValue()), millisAt(0.99, each.getValue())))
                .collect(Collectors.joining("; "));
        return Stream.of(
                "p50, p99 by kind: " + kinds,
                "typical: " + describe(sheets.subList(count * 45 / 100, count * 55 / 100)),
                "slowest 1%: " + describe(sheets.subList(count * 99 / 100, count)));
    }

    private static Map<String, List<Sheet>> byKind(List<Sheet> some) {
        return some.stream().collect(Collectors.groupingBy(sheet -> sheet.kind, TreeMap::new, Collectors.toList()));
    }

    private static double millisAt(double share, List<Sheet> inOrder) {
        return (double) inOrder.get((int) (inOrder.size() * share)).totalNanos / 1e6;
    }

    private static double mean(List<Sheet> some, ToDoubleFunction<Sheet> figure) {
        return some.stream().mapToDouble(figure).average().orElseThrow();
    }

    private static String describe(List<Sheet> some) {
        String parts = Stream.of(Part.values())
                .map(part -> "%s %.0f"
                        .formatted(
                                part.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                                mean(some, sheet -> (double) sheet.nanos.getOrDefault(part, 0L) / 1e6)))
                .collect(Collectors.joining(", "));
        String kinds = byKind(some).entrySet().stream()
                .map(each -> each.getKey() + " " + 100 * each.getValue().size() / some.size() + "%")
                .collect(Collectors.joining(", "));
        return ("%.0f ms: %s%n    %.0f calls, %.1f MB of requests; orders' workers had replied: half %.0f, 90%% %.0f, last %.0f ms;"
                        + " the last was a slow machine in %.0f%%; %s")
                .formatted(
                        mean(some, sheet -> (double) sheet.totalNanos / 1e6),
                        parts,
                        mean(some, sheet -> sheet.calls),
                        mean(some, sheet -> (double) sheet.requestBytes / 1e6),
                        mean(some, sheet -> (double) sheet.workersNanos[0] / 1e6),
                        mean(some, sheet -> (double) sheet.workersNanos[1] / 1e6),
                        mean(some, sheet -> (double) sheet.workersNanos[2] / 1e6),
                        mean(some, sheet -> sheet.endedOnASlowMachine ? 100 : 0),
                        kinds);
    }
}
