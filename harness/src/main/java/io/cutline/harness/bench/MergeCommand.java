package io.cutline.harness.bench;

import io.cutline.harness.history.Totals;
import io.cutline.harness.report.Recording;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reports on generators that ran side by side. */
@Command(name = "merge", description = "Checks and reports the runs of several generators as one.")
final class MergeCommand implements Callable<Integer> {
    @Option(
            names = "--records",
            required = true,
            paramLabel = "DIR",
            description = "Holds the files of all the generators.")
    Path folder;

    @Option(names = "--generators", required = true, paramLabel = "N", description = "How many there were.")
    int generators;

    @Mixin
    ReportOptions reporting;

    @Override
    public Integer call() throws IOException, SQLException {
        var records = new Records(folder);
        List<Recording> parts = new ArrayList<>();
        for (int generator = 0; generator < generators; generator++) {
            parts.add(records.recording(generator));
        }
        Recording merged = Recording.merge(parts);
        return reporting.conclude(merged, merged.answers(), Totals.NONE, records);
    }
}
