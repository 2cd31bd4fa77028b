package io.cutline.harness.bench;

import io.cutline.harness.load.Schedule;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.report.Outage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Option;

/** A node's failure and return during the timed part. */
final class FaultOptions {
    @Option(
            names = "--fault",
            paramLabel = "kill|pause",
            description = "Does this to one node in the timed part, and brings it back.")
    Optional<Outage.Kind> kind = Optional.empty();

    @Option(names = "--fault-node", paramLabel = "N", description = "Its number, from 0 (default: drawn at random).")
    Optional<Integer> node = Optional.empty();

    @Option(
            names = "--fault-at",
            paramLabel = "SECOND",
            description = "When (default: after a quarter of the timed part).")
    Optional<Integer> at = Optional.empty();

    @Option(
            names = "--fault-seconds",
            paramLabel = "SECONDS",
            description = "For how long (default: a third of the timed part).")
    Optional<Integer> seconds = Optional.empty();

    /** Blocks until the node is back. Gives no outage if none was asked for. */
    List<Outage> inject(Target target, Schedule schedule, RandomGenerator random) {
        if (kind.isEmpty() || !(target instanceof Target.Own(LocalCluster cluster))) {
            return List.of();
        }
        boolean kill = kind.get() == Outage.Kind.KILL;
        int victim = node.orElse(random.nextInt(cluster.nodes().size()));
        schedule.sleepUntil(at.map(TimeUnit.SECONDS::toNanos).orElse(schedule.end() / 4));
        long from = schedule.now();
        if (kill) {
            cluster.kill(victim);
        } else {
            cluster.pause(victim);
        }
        schedule.sleepUntil(from + seconds.map(TimeUnit.SECONDS::toNanos).orElse(schedule.end() / 3));
        long back = schedule.now();
        if (kill) {
            cluster.startNode(victim);
        } else {
            cluster.resume(victim);
        }
        return List.of(new Outage(kind.get(), victim, from, back));
    }
}
