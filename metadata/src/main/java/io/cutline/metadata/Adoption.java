package io.cutline.metadata;

import io.cutline.core.wire.Since;
import java.util.List;
import java.util.Optional;

/**
 * Where the shards of an adopted index come from.
 *
 * @param parts a shard that is in none begins empty
 * @param doubts why it may lack acknowledged writes, which an operator has accepted
 */
@Since(9)
public record Adoption(List<Part> parts, List<String> doubts) {
    /**
     * The shards of one group of the earlier index.
     *
     * @param seqNos the last of each
     * @param sources replicas with the same writes, any of which will do
     */
    @Since(9)
    public record Part(int firstShard, List<Long> seqNos, List<Source> sources) {}

    /** @param folder within the node's data folder */
    @Since(9)
    public record Source(String node, String folder) {
        @Override
        public String toString() {
            return node + ":" + folder;
        }
    }

    public Optional<Part> partOf(int shard) {
        return parts.stream()
                .filter(part -> shard >= part.firstShard()
                        && shard < part.firstShard() + part.seqNos().size())
                .findAny();
    }

    List<String> nodes() {
        return parts.stream()
                .flatMap(part -> part.sources().stream())
                .map(Source::node)
                .distinct()
                .sorted()
                .toList();
    }

    public long seqNoOf(int shard) {
        return partOf(shard)
                .map(part -> part.seqNos().get(shard - part.firstShard()))
                .orElse(-1L);
    }
}
