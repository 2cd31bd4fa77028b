package io.cutline.harness.check.seen;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cut's sequence numbers: for each index, the last one included from each shard. */
public record Position(SortedMap<String, List<Long>> seqNos) {
    /** Reads {@link Cut#seqNos}. */
    public static Position parse(String json) {
        SortedMap<String, List<Long>> seqNos = new TreeMap<>();
        Json.parse(json)
                .forEachEntry((index, shards) -> seqNos.put(
                        index, shards.valueStream().map(JsonNode::asLong).toList()));
        return new Position(seqNos);
    }

    public Set<String> indices() {
        return seqNos.keySet();
    }

    public long of(Shard shard) {
        return seqNos.get(shard.index()).get(shard.number());
    }

    public Stream<Shard> shards() {
        return indices().stream()
                .flatMap(index ->
                        IntStream.range(0, seqNos.get(index).size()).mapToObj(number -> new Shard(index, number)));
    }

    public Position on(Set<String> indices) {
        SortedMap<String, List<Long>> kept = new TreeMap<>(seqNos);
        kept.keySet().retainAll(indices);
        return new Position(kept);
    }

    /** A shard on which this cut has less than the other, among the indices that they share. */
    public Optional<Shard> behind(Position other) {
        return on(other.indices())
                .shards()
                .filter(shard -> of(shard) < other.of(shard))
                .findFirst();
    }

    /** Of two cuts over the same indices, one that contains the other has the greater total. */
    public long total() {
        return shards().mapToLong(this::of).sum();
    }
}
