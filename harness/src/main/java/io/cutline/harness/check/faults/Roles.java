package io.cutline.harness.check.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.local.LocalCluster;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Who does what in the cluster just now, as one node tells it. */
record Roles(LocalCluster cluster) {
    enum Aim {
        SHARD_LEADER,
        METADATA_LEADER,
        ASSEMBLER,
        ANY_NODE
    }

    int choose(Aim aim, RandomGenerator random) {
        int any = random.nextInt(cluster.nodes().size());
        return switch (aim) {
            case SHARD_LEADER -> copies(new Shard(Probes.LEFT, any)).getFirst();
            case METADATA_LEADER -> cluster.holderOf("metadata_leader").orElse(any);
            case ASSEMBLER -> cluster.holderOf("cut_assembler").orElse(any);
            case ANY_NODE -> any;
        };
    }

    boolean hasCopies(int node) {
        return allCopies().anyMatch(row -> cluster.numberOf(row.path("node").asText()) == node);
    }

    private Stream<JsonNode> allCopies() {
        return cluster.rest(0).get("/_cat/shards?format=json").require().valueStream();
    }

    /** The nodes that hold a shard, its leader first. */
    List<Integer> copies(Shard shard) {
        return allCopies()
                .filter(row -> row.path("index").asText().equals(shard.index())
                        && row.path("shard").asInt() == shard.number())
                .sorted(Comparator.comparing(row -> row.path("prirep").asText()))
                .map(row -> cluster.numberOf(row.path("node").asText()))
                .toList();
    }
}
