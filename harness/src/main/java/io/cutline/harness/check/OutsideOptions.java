package io.cutline.harness.check;

import io.cutline.harness.check.faults.FaultLog;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.tools.client.Addresses;
import io.cutline.tools.client.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A cluster that is already running, on any machines, and whose faults somebody else deals. */
final class OutsideOptions {
    @Mixin
    Addresses addresses;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "With --http: how long the load runs after the warm-up.")
    int seconds = 300;

    @Option(
            names = "--fault-log",
            paramLabel = "FILE",
            description =
                    "With --http: lines of 'EPOCH_MILLIS FAULT [NODE]' and 'EPOCH_MILLIS healthy', read when the load ends.")
    Optional<Path> faultLog;

    List<Node> nodes() {
        return addresses.nodes();
    }

    void await(Notebook notebook, Runnable awaitRecovery) throws IOException {
        notebook.sleep(Duration.ofSeconds(seconds));
        // The clients run until the cluster has recovered, so a fault that is still open lasts until then.
        try {
            awaitRecovery.run();
        } finally {
            if (faultLog.isPresent()) {
                FaultLog.read(faultLog.get(), notebook).forEach(period -> notebook.add(new Event.Fault(period)));
            }
        }
        notebook.add(new Event.Trial(Promise.RECOVERS, "runs", 1, List.of()));
    }
}
