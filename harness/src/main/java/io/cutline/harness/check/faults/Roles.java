package io.cutline.harness.check.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.local.LocalCluster;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Who does what in the cluster just now, as one node tells it. */
public record Roles(LocalCluster cluster) {
    public enum Aim {
        SHARD_LEADER,
        METADATA_LEADER,
        ASSEMBLER,
        ANY_NODE,
        /** Of the nodes that do not assemble cuts, the one that leads the most shards. */
        LEADER,
        /** The last node by name. Above 16 nodes it relays cuts to a branch, and writes to its row. */
        RELAY;

        static Aim byLot(RandomGenerator random) {
            List<Aim> drawn = List.of(SHARD_LEADER, METADATA_LEADER, ASSEMBLER, ANY_NODE);
            return drawn.get(random.nextInt(drawn.size()));
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    int choose(Aim aim, RandomGenerator random) {
        int any = random.nextInt(cluster.nodes().size());
        return switch (aim) {
            case SHARD_LEADER -> copies(new Shard(Probes.LEFT, any)).getFirst();
            case METADATA_LEADER -> cluster.holderOf("metadata_leader").orElse(any);
            case ASSEMBLER -> cluster.holderOf("cut_assembler").orElse(any);
            case ANY_NODE -> any;
            case LEADER -> busiestLeaderBut(cluster.holderOf("cut_assembler").orElse(any));
            case RELAY ->
                IntStream.range(0, cluster.nodes().size())
                        .boxed()
                        .max(Comparator.comparing(node -> cluster.node(node).name()))
                        .orElseThrow();
        };
    }

    /** Only the probes' shards count, since those are what the judge watches most closely. */
    int busiestLeaderBut(int excluded) {
        List<Integer> leaders = allCopies()
                .filter(row -> Probes.INDICES.contains(row.path("index").asText())
                        && row.path("prirep").asText().equals("p"))
                .map(row -> cluster.numberOf(row.path("node").asText()))
                .toList();
        return IntStream.range(0, cluster.nodes().size())
                .filter(node -> node != excluded)
                .boxed()
                .max(Comparator.comparingInt(node -> Collections.frequency(leaders, node)))
                .orElseThrow();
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
