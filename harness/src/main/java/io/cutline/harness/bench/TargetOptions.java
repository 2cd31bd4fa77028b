package io.cutline.harness.bench;

import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import io.cutline.harness.workload.Profile;
import io.cutline.tools.client.Addresses;
import io.cutline.tools.util.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cluster to run against. */
final class TargetOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start (default: 3 for small, otherwise 6).")
    Optional<Integer> nodes;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Each node's heap, such as 2g.")
    Optional<String> heap;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "The nodes' folder, which is kept (default: a temporary one).")
    Optional<Path> dir;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the nodes' ports (default: a free range).")
    Optional<Integer> basePort;

    @Option(names = "--node-cores", paramLabel = "LIST", description = "Pins the nodes with taskset, as in 0-23.")
    Optional<String> nodeCores;

    @Option(names = "-D", paramLabel = "NAME=VALUE", description = "A system property for the nodes.")
    Map<String, String> properties = new LinkedHashMap<>();

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Uses the running cluster of this cluster.json, or of this folder.")
    Optional<Path> cluster;

    @Mixin
    Addresses addresses;

    boolean startsCluster() {
        return cluster.isEmpty() && addresses.nodes().isEmpty();
    }

    /** @param relayed whether the nodes must reach each other through links that can be cut */
    Target open(Profile profile, boolean relayed) {
        if (cluster.isPresent()) {
            return new Target.Described(
                    Files.isDirectory(cluster.get()) ? cluster.get().resolve("cluster.json") : cluster.get());
        }
        if (!addresses.nodes().isEmpty()) {
            return new Target.Addressed(addresses.nodes());
        }
        int count = nodes.orElse(profile.equals(Profile.SMALL) ? 3 : 6);
        return relayed ? startRig(count) : start(count);
    }

    private Target startRig(int count) {
        Path folder = dir.orElseGet(Folders::temporary).toAbsolutePath();
        var rig = new Rig(new Rig.Settings(
                count, folder, basePort, heap.orElse("3g"), nodeCores, properties, Set.of(Rig.Part.LINKS)));
        rig.cluster().awaitGreen();
        return new Target.Own(rig.cluster(), Optional.of(rig.links()), () -> {
            rig.close();
            if (dir.isEmpty()) {
                Folders.delete(folder);
            }
        });
    }

    private Target start(int count) {
        LocalCluster.Builder builder = LocalCluster.ofNodes(count);
        heap.ifPresent(builder::heap);
        dir.ifPresent(builder::dir);
        basePort.ifPresent(builder::basePort);
        nodeCores.ifPresent(builder::cores);
        properties.forEach(builder::property);
        LocalCluster started = builder.start();
        return new Target.Own(started, Optional.empty(), started::close);
    }
}
