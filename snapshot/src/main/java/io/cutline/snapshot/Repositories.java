package io.cutline.snapshot;

import io.cutline.cluster.meta.Command;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Repository;
import io.cutline.snapshot.store.BlobStore;
import io.cutline.snapshot.store.RepositorySettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Registers repositories, once every node is seen to reach the same one. Each method blocks. */
public final class Repositories {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String PROBES = "probes";

    /** @param blob what the caller has written there, unless the repository is read-only */
    record Probe(Repository repository, Optional<UUID> blob) {}

    private static final Rpc<Probe, Rpc.Empty> PROBE =
            Rpc.of("snapshot.probe", Rpc.Lane.BULK, Probe.class, Rpc.Empty.class);

    private final Parts parts;

    Repositories(Parts parts) {
        this.parts = parts;
        parts.transport().serve(PROBE, (_, probe) -> Parts.inBackground(() -> answer(probe)));
    }

    public Collection<Repository> all() {
        return parts.currentState().repositories().values();
    }

    public Repository named(String name) {
        return Repository.named(name, parts.currentState());
    }

    public void put(Repository repository, boolean verified) throws IOException {
        parts.stores().open(repository);
        if (verified) {
            verify(repository);
        }
        parts.node().admin().submit(new Command.PutRepository(repository)).join();
    }

    /** Its snapshots stay where they are. */
    public void delete(String name) {
        parts.node().admin().submit(new Command.DeleteRepository(name)).join();
    }

    /** Gives the nodes that are up, all of which reach it. */
    public Set<String> verify(Repository repository) throws IOException {
        if (new RepositorySettings(repository).isReadOnly()) {
            return askAll(new Probe(repository, Optional.empty()));
        }
        BlobStore store = parts.stores().open(repository);
        UUID blob = UUID.randomUUID();
        Probe probe = new Probe(repository, Optional.of(blob));
        // Each node first looks for it in vain, which a mount that caches missing names then repeats.
        call(probe).values().forEach(call -> call.exceptionally(_ -> null).join());
        store.write(keyOf(blob), new byte[1], 1);
        try {
            return askAll(probe);
        } finally {
            store.delete(keyOf(blob));
        }
    }

    private Map<String, CompletableFuture<?>> call(Probe probe) {
        Map<String, CompletableFuture<?>> calls = new TreeMap<>();
        parts.currentState().nodes().values().stream()
                .filter(NodeInfo::up)
                .forEach(node -> calls.put(node.name(), parts.transport().call(node.name(), PROBE, probe, TIMEOUT)));
        return calls;
    }

    private Set<String> askAll(Probe probe) throws IOException {
        Map<String, CompletableFuture<?>> calls = call(probe);
        for (Map.Entry<String, CompletableFuture<?>> call : calls.entrySet()) {
            try {
                call.getValue().join();
            } catch (CompletionException e) {
                throw new IOException("on node " + call.getKey() + ", " + Parts.reasonOf(e), e);
            }
        }
        return calls.keySet();
    }

    private Rpc.Empty answer(Probe probe) throws IOException {
        BlobStore store = parts.stores().open(probe.repository());
        Optional<String> key = probe.blob().map(Repositories::keyOf);
        // By its name first, since a list can refresh a cache.
        boolean isFound = key.isEmpty() || store.read(key.get(), _ -> true).isPresent();
        Set<String> listed = store.list(PROBES).keySet();
        if (!key.stream().allMatch(listed::contains)) {
            throw new IOException("a file that another node wrote is not there, so the location is not shared");
        } else if (!isFound) {
            throw new IOException(
                    "a file that another node wrote is listed, and not found. Turn off the caching of missing names");
        }
        return Rpc.Empty.INSTANCE;
    }

    private static String keyOf(UUID blob) {
        return PROBES + "/" + blob;
    }
}
