package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Stream;

/** Every request of a run as a line of CSV, for finding out when the slow ones came and where they went. */
public final class SampleFile {
    private static final String HEADER = "planned_ms,node,took_ms,ok,kind,count,cut_age_ms,sent_late_ms";

    private SampleFile() {}

    /** Times count from the start of the timed part. {@code count} is of rows read, or of writes saved. */
    public static void write(Recording run, Path file) throws IOException {
        Stream<String> lines = Stream.<Sample>concat(run.joins().stream(), run.bulks().stream())
                .sorted(Comparator.comparingLong(sample -> sample.timing().planned()))
                .map(SampleFile::line);
        Files.write(file, Stream.concat(Stream.of(HEADER), lines).toList());
    }

    private static String line(Sample sample) {
        Sample.Timing timing = sample.timing();
        String rest = switch (sample) {
            case Sample.Join join -> join.kind() + "," + join.rows() + "," + join.cutAgeMillis();
            case Sample.Bulk bulk -> "bulk," + bulk.acknowledged() + ",";
        };
        double tookMillis = (timing.done() - timing.planned()) / 1e6;
        return String.format(
                Locale.ROOT,
                "%.1f,%d,%.1f,%b,%s,%.1f",
                timing.planned() / 1e6,
                timing.node(),
                tookMillis,
                sample.ok(),
                rest,
                (timing.sent() - timing.planned()) / 1e6);
    }
}
