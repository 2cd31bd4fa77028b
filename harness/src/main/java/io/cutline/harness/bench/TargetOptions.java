package io.cutline.harness.bench;

import io.cutline.harness.client.Addresses;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.workload.Profile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cluster to run against. */
final class TargetOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start (default: 3 for small, otherwise 6).")
    Optional<Integer> nodes = Optional.empty();

    @Option(names = "--heap", paramLabel = "SIZE", description = "Each node's heap, such as 2g.")
    Optional<String> heap = Optional.empty();

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "The nodes' folder, which is kept (default: a temporary one).")
    Optional<Path> dir = Optional.empty();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the nodes' ports (default: a free range).")
    Optional<Integer> basePort = Optional.empty();

    @Option(names = "--node-cores", paramLabel = "LIST", description = "Pins the nodes with taskset, as in 0-23.")
    Optional<String> nodeCores = Optional.empty();

    @Option(names = "-D", paramLabel = "NAME=VALUE", description = "A system property for the nodes.")
    Map<String, String> properties = new LinkedHashMap<>();

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Uses the running cluster of this cluster.json, or of this folder.")
    Optional<Path> cluster = Optional.empty();

    @Mixin
    Addresses addresses;

    boolean startsCluster() {
        return cluster.isEmpty() && addresses.nodes().isEmpty();
    }

    Target open(Profile profile) {
        if (cluster.isPresent()) {
            return new Target.Described(
                    Files.isDirectory(cluster.get()) ? cluster.get().resolve("cluster.json") : cluster.get());
        }
        if (!addresses.nodes().isEmpty()) {
            return new Target.Addressed(addresses.nodes());
        }
        LocalCluster.Builder builder = LocalCluster.ofNodes(nodes.orElse(profile == Profile.SMALL ? 3 : 6));
        heap.ifPresent(builder::heap);
        dir.ifPresent(builder::dir);
        basePort.ifPresent(builder::basePort);
        nodeCores.ifPresent(builder::cores);
        properties.forEach(builder::property);
        return new Target.Own(builder.start());
    }
}
