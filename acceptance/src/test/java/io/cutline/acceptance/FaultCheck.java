package io.cutline.acceptance;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.Processes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A short run of {@code bin/cutline check} under a light load. {@code -Dcheck.seed} gives it another seed. */
final class FaultCheck {
    private static final String LIGHT_LOAD =
            "check --heap 768m --warmup 0 --fault-seconds 3 --write-rate 500 --join-rate 5 --connections 6";

    private FaultCheck() {}

    /** Gives the report, having seen that every fault was dealt. */
    static String run(Path dir, String options, int exitCode, Map<String, String> environment)
            throws IOException, InterruptedException {
        List<String> command = Processes.cutline((LIGHT_LOAD + " " + options).split(" "));
        command.add("--seed=" + Long.getLong("check.seed", 1));
        command.add("--dir=" + dir.resolve("nodes"));
        try (var check = new Program(command, dir, environment)) {
            assertThat(check.awaitExit()).as(check::output).isEqualTo(exitCode);
            List<String> skipped = check.output()
                    .lines()
                    .filter(line -> line.startsWith("Skipping"))
                    .toList();
            needs(skipped.isEmpty(), "more of the machine: " + skipped);
            return check.output();
        }
    }
}
