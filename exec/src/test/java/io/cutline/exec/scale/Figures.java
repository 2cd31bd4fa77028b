package io.cutline.exec.scale;

import io.cutline.simulation.SimNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the clients saw in one phase, and what it cost. */
final class Figures {
    /** One that fails or never ends is infinitely slow. */
    final class Request {
        private final SimNode coordinator;
        private final long beganNanos = cluster.sim.nowNanos();
        private double millis = Double.POSITIVE_INFINITY;
        private Optional<String> failure = Optional.of("it never ended");

        Request(SimNode coordinator) {
            this.coordinator = coordinator;
        }

        void end(Optional<String> outcome) {
            failure = outcome;
            millis = failure.isEmpty() ? (double) (cluster.sim.nowNanos() - beganNanos) / 1e6 : millis;
        }
    }

    /** Those that died with their coordinator do not count. */
    final class Requests {
        private final List<Request> all = new ArrayList<>();

        Request begin(SimNode coordinator) {
            all.add(new Request(coordinator));
            return all.getLast();
        }

        void include(Request request) {
            all.add(request);
        }

        private Stream<Request> counted() {
            return all.stream().filter(request -> request.failure.isEmpty() || !request.coordinator.hasCrashed());
        }

        double millis(double share) {
            return percentile(counted().map(request -> request.millis).toList(), share);
        }

        List<String> failures() {
            return counted().flatMap(request -> request.failure.stream()).toList();
        }

        @Override
        public String toString() {
            return "%6d, p50 %4.0f p90 %4.0f p99 %5.0f max %5.0f ms, %d failed%s"
                    .formatted(
                            counted().count(),
                            millis(0.5),
                            millis(0.9),
                            millis(0.99),
                            millis(1),
                            failures().size(),
                            failures().stream()
                                    .findFirst()
                                    .map(first -> ", as: " + first)
                                    .orElse(""));
        }
    }

    final Requests joins = new Requests();

    /** Those of the joins that have few rows, and so take their coordinator little time. */
    final Requests lightJoins = new Requests();

    final JoinTimes times = new JoinTimes();
    final Requests bulks = new Requests();
    final List<Double> cutAges = new ArrayList<>();
    private final String phase;
    private final SmallCluster cluster;
    private final long beganNanos;
    private final long[] busyNanos;
    private final List<Map<String, Long>> endsBefore;
    private String busiest = "";
    private double seconds;
    private Map<String, Long> calls;

    Figures(String phase, SmallCluster cluster) {
        this.phase = phase;
        this.cluster = cluster;
        beganNanos = cluster.sim.nowNanos();
        busyNanos = cluster.machines.stream().mapToLong(SmallMachine::busyNanos).toArray();
        calls = cluster.sim.callCounts();
        endsBefore = cluster.machines.stream().map(SmallMachine::callsByName).toList();
    }

    void end() {
        seconds = (double) (cluster.sim.nowNanos() - beganNanos) / 1e9;
        Arrays.setAll(busyNanos, number -> cluster.machines.get(number).busyNanos() - busyNanos[number]);
        Map<String, Long> before = calls;
        calls = cluster.sim.callCounts();
        calls.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
        int most = Collections.max(
                IntStream.range(0, busyNanos.length).boxed().toList(),
                Comparator.comparingLong(number -> busyNanos[number]));
        Map<String, Long> ends = cluster.machines.get(most).callsByName();
        ends.replaceAll((name, count) -> count - endsBefore.get(most).getOrDefault(name, 0L));
        busiest = cluster.machines.get(most).name + ": " + rates(ends, seconds, 6);
    }

    private static double percentile(List<Double> values, double share) {
        return values.stream()
                .sorted()
                .skip(Math.max(0, (long) Math.ceil(values.size() * share) - 1))
                .findFirst()
                .orElse(Double.NaN);
    }

    double cutAgeMillis(double share) {
        return percentile(cutAges, share);
    }

    double busyPercent(double share) {
        return busyPercent(0, busyNanos.length, share);
    }

    private double busyPercent(int from, int to, double share) {
        return percentile(
                Arrays.stream(busyNanos, from, to)
                        .mapToObj(nanos -> (double) nanos / 1e7 / seconds)
                        .toList(),
                share);
    }

    String machines() {
        return "machine median %.0f%% p90 %.0f%% most %.0f%%; busiest voter %.0f%%, coordinator %.0f%%; %s"
                .formatted(
                        busyPercent(0.5),
                        busyPercent(0.9),
                        busyPercent(1),
                        busyPercent(0, SmallCluster.VOTERS, 1),
                        busyPercent(SmallCluster.VOTERS, SmallCluster.VOTERS + cluster.shape.coordinators(), 1),
                        busiest);
    }

    /** A second. */
    double callsOfEach(String name) {
        return (double) calls.getOrDefault(name, 0L) / seconds / busyNanos.length;
    }

    /** Each second, for each node. */
    String calls() {
        return rates(calls, seconds * busyNanos.length, 12);
    }

    /** A node takes its own pulse, with no message. */
    private static String rates(Map<String, Long> counts, double nodeSeconds, int most) {
        return counts.entrySet().stream()
                .filter(count -> !count.getKey().endsWith("peer.pulse"))
                .filter(count -> count.getValue() > 0.2 * nodeSeconds)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(most)
                .map(count -> "%s %.1f".formatted(count.getKey(), (double) count.getValue() / nodeSeconds))
                .collect(Collectors.joining(", "));
    }

    @Override
    public String toString() {
        return String.join(
                        "\n  ",
                        "%s, %.0f s".formatted(phase, seconds),
                        "joins " + joins,
                        "light " + lightJoins,
                        "bulks " + bulks,
                        "cut age p50 %.0f p99 %.0f max %.0f ms"
                                .formatted(cutAgeMillis(0.5), cutAgeMillis(0.99), cutAgeMillis(1)),
                        machines(),
                        "calls: " + calls())
                + times.lines().map(line -> "\n  " + line).collect(Collectors.joining());
    }
}
