package io.cutline.harness.report;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.cutline.harness.history.Verdict;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.Sample;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The result of a benchmark, in the shape of its JSON file.
 *
 * @param aroundFault the time before the first fault, and the 30 seconds around each fault and each return
 * @param aroundSurge the time before a surge of load, the surge, and the time from 5 seconds after it
 * @param errors the commonest reasons for failed requests, warm-up included, and how often each came
 * @param bulkLateness how long after its planned time each bulk of the timed part was sent. Unlike a join, it waits for no connection
 */
public record Report(
        Setup setup,
        Window timed,
        Cost cost,
        List<Step> timeline,
        List<Outage> outages,
        Map<String, Window> aroundFault,
        Map<String, Window> aroundSurge,
        Map<String, Long> errors,
        Spread bulkLateness,
        Verdict verdict) {
    /** A bulk that takes longer breaks a promise, which would then be the generator's doing. */
    private static final int MOST_LATENESS_MILLIS = 4_000;

    private static final int LEAD_SECONDS = 5;
    private static final int TRAIL_SECONDS = 25;
    private static final int SECONDS_TO_RECOVER = 5;
    private static final int ERRORS_SHOWN = 8;
    private static final int ERROR_CHARS = 300;

    /** What the timed part took. */
    public record Cost(double cpuSeconds, double cores, long peakRssMb, double generatorCores) {}

    /** One line of the timeline: the stretch that ends with {@code usage}. */
    public record Step(Window window, double cores, Usage usage) {}

    public static Report of(Recording run, Verdict verdict) {
        return new Report(
                run.setup(),
                Window.of(run),
                cost(run.usage()),
                timeline(run),
                run.outages(),
                aroundFault(run),
                aroundSurge(run),
                errors(run),
                Spread.of(run.bulks().stream()
                        .map(Sample::timing)
                        .filter(timing -> timing.planned() >= 0)
                        .mapToDouble(timing -> (timing.sent() - timing.planned()) / 1e6)),
                verdict);
    }

    /** Whether the generator failed to offer the writes, so that the figures say nothing of the cluster. */
    public boolean starvedItsWriter() {
        return bulkLateness.p99() > MOST_LATENESS_MILLIS;
    }

    public void write(Path file) throws IOException {
        Json.MAPPER
                .copy()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerWithDefaultPrettyPrinter()
                .writeValue(file.toFile(), this);
    }

    private static Cost cost(List<Usage> usage) {
        Usage last = usage.getLast();
        long peak = usage.stream().mapToLong(Usage::peakRssMb).max().orElseThrow();
        return new Cost(
                last.cpuSeconds(), last.cpuSeconds() / last.second(), peak, last.generatorCpuSeconds() / last.second());
    }

    private static List<Step> timeline(Recording run) {
        List<Step> steps = new ArrayList<>();
        int second = 0;
        double cpuSeconds = 0;
        for (Usage usage : run.usage()) {
            double cores = (usage.cpuSeconds() - cpuSeconds) / (usage.second() - second);
            steps.add(new Step(Window.of(run, second, usage.second()), cores, usage));
            second = usage.second();
            cpuSeconds = usage.cpuSeconds();
        }
        return steps;
    }

    private static Map<String, Window> aroundFault(Recording run) {
        Map<String, Window> windows = new LinkedHashMap<>();
        for (Outage outage : run.outages()) {
            double from = outage.from() / 1e9;
            double back = outage.back() / 1e9;
            // Queries planned in the last second before the fault may still be running when it comes.
            windows.computeIfAbsent("healthy", _ -> Window.of(run, 0, from - 1));
            String which = run.outages().size() == 1 ? "" : " " + (run.outages().indexOf(outage) + 1);
            windows.put("fault" + which, Window.of(run, from - LEAD_SECONDS, from + TRAIL_SECONDS));
            windows.put("return" + which, Window.of(run, back - LEAD_SECONDS, back + TRAIL_SECONDS));
        }
        return windows;
    }

    private static Map<String, Window> aroundSurge(Recording run) {
        Map<String, Window> windows = new LinkedHashMap<>();
        Rate rate = run.setup().joinRate().surges()
                ? run.setup().joinRate()
                : run.setup().writeRate();
        if (rate.surges()) {
            windows.put("before", Window.of(run, 0, rate.from() / 1e9 - 1));
            windows.put("surge", Window.of(run, rate.from() / 1e9, rate.to() / 1e9));
            windows.put(
                    "after",
                    Window.of(
                            run,
                            rate.to() / 1e9 + SECONDS_TO_RECOVER,
                            run.setup().seconds()));
        }
        return windows;
    }

    private static Map<String, Long> errors(Recording run) {
        Map<String, Long> counts = Stream.<Sample>concat(run.joins().stream(), run.bulks().stream())
                .filter(sample -> !sample.ok())
                .map(Sample::error)
                .collect(Collectors.groupingBy(
                        error -> error.substring(0, Math.min(error.length(), ERROR_CHARS)), Collectors.counting()));
        return counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(ERRORS_SHOWN)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, LinkedHashMap::new));
    }
}
