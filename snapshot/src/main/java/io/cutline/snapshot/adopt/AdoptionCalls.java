package io.cutline.snapshot.adopt;

import io.cutline.cluster.data.PreparedReplica;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Since;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The calls to a node about the replicas that it has set aside. Each may be repeated. */
public final class AdoptionCalls {
    /** Sooner than this, a node says that it is still preparing, and is asked again. */
    static final Duration ANSWER_WITHIN = Duration.ofSeconds(1);

    static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Since(9)
    record Listing() {}

    /**
     * @param name of its index, or {@link #UNKNOWN}
     * @param folder within the data folder
     * @param millis when it was set aside
     */
    @Since(9)
    public record Kept(String name, UUID index, String folder, long millis) {
        static final String UNKNOWN = "_unknown";
    }

    @Since(9)
    record AllKept(List<Kept> replicas) {}

    /**
     * @param index the new one
     * @param from patterns of {@code NODE:FOLDER}, with commas between them
     */
    @Since(9)
    record Prepare(UUID source, UUID index, String from) {}

    /** By folder. */
    @Since(9)
    record Prepared(Map<String, PreparedReplica> replicas, Map<String, String> unreadable) {}

    /** @param prepared empty while it is under way */
    @Since(9)
    record Progress(Optional<Prepared> prepared) {}

    @Since(9)
    record PreparedShard(UUID source, UUID index, String folder, int shard) {}

    @Since(9)
    record Sizes(Map<String, Long> byFile) {}

    @Since(9)
    record Read(PreparedShard shard, String file, long offset) {}

    @Since(9)
    record Chunk(byte[] bytes) {}

    static final Rpc<Listing, AllKept> LIST = Rpc.of("adopt.list", Rpc.Lane.BULK, Listing.class, AllKept.class);
    static final Rpc<Prepare, Progress> PREPARE = Rpc.of("adopt.prepare", Rpc.Lane.BULK, Prepare.class, Progress.class);
    static final Rpc<PreparedShard, Sizes> FILES =
            Rpc.of("adopt.files", Rpc.Lane.BULK, PreparedShard.class, Sizes.class);
    static final Rpc<Read, Chunk> READ = Rpc.of("adopt.read", Rpc.Lane.BULK, Read.class, Chunk.class);

    private AdoptionCalls() {}
}
