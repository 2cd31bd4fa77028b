package io.cutline.snapshot.adopt;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.snapshot.adopt.AdoptionCalls.AllKept;
import io.cutline.snapshot.adopt.AdoptionCalls.Kept;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/**
 * The indices of which nodes have set replicas aside.
 *
 * @param indices oldest first
 * @param silent the nodes that did not answer, and may have more
 */
public record Adoptable(List<Index> indices, List<String> silent) {
    /** @param millis when the last of its replicas was set aside, by its node's clock */
    public record Index(String name, UUID uuid, long millis, List<Adoption.Source> replicas) {
        /** What an operator names it by. */
        public String source() {
            return name + "-" + uuid;
        }

        private Index with(Index other) {
            return new Index(
                    name.equals(Kept.UNKNOWN) ? other.name : name,
                    uuid,
                    Math.max(millis, other.millis),
                    Stream.concat(replicas.stream(), other.replicas.stream()).toList());
        }
    }

    /** Only the uuid of {@code NAME-UUID} counts, since nodes may know one index by different names. */
    public static UUID uuidIn(String source) {
        Matcher parts = KeptReplicas.INDEX.matcher(source);
        if (!parts.matches()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[", source, "] is not of the form NAME-UUID. To list those, run: cutline admin adopt");
        }
        return UUID.fromString(parts.group(2));
    }

    /** Asks every node, and blocks. */
    public static Adoptable among(Transport transport, ClusterState state) {
        Map<String, CompletableFuture<AllKept>> calls = new TreeMap<>();
        state.nodes()
                .keySet()
                .forEach(node -> calls.put(
                        node,
                        transport.call(node, AdoptionCalls.LIST, new AdoptionCalls.Listing(), AdoptionCalls.TIMEOUT)));
        Map<UUID, Index> indices = new HashMap<>();
        List<String> silent = new ArrayList<>();
        calls.forEach((node, call) -> {
            try {
                call.join()
                        .replicas()
                        .forEach(kept -> indices.merge(kept.index(), indexOf(node, kept, state), Index::with));
            } catch (CompletionException _) {
                silent.add(node);
            }
        });
        return new Adoptable(
                indices.values().stream()
                        .sorted(Comparator.comparingLong(Index::millis))
                        .toList(),
                silent);
    }

    /** An index may live on without some of its replicas. */
    private static Index indexOf(String node, Kept kept, ClusterState state) {
        String name = state.indices().values().stream()
                .filter(index -> index.uuid().equals(kept.index()))
                .map(IndexInfo::name)
                .findAny()
                .orElse(kept.name());
        return new Index(name, kept.index(), kept.millis(), List.of(new Adoption.Source(node, kept.folder())));
    }
}
