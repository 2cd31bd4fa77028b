package io.cutline.cluster.disk;

import io.cutline.core.wire.Since;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/**
 * What a node's disk could take of further replicas.
 *
 * @param spareBytes counts the saved join indices and the deleted indices, which go when the disk fills
 * @param replicaBytes by group, for those of its replicas that are large
 */
@Since(7)
public record DiskRoom(long spareBytes, Map<UUID, Long> replicaBytes) {
    public static final Duration MEASURE_EVERY = Duration.ofSeconds(10);

    /** A node with less than this free is short of space, and hands its leads over. */
    private static final long MOST_KEPT_FREE = 512 << 20;

    private static final long LARGE_REPLICA_BYTES = 16 << 20;

    /** It looks at every file. Empty if the disk fails. */
    public static Optional<DiskRoom> of(DataFolder folder) {
        Map<UUID, Long> replicaBytes = new TreeMap<>();
        try {
            for (UUID group : folder.groups()) {
                replicaBytes.put(group, bytesOf(folder.replica(group).path().toFile()));
            }
        } catch (IOException _) {
            return Optional.empty();
        }
        replicaBytes.values().removeIf(bytes -> bytes < LARGE_REPLICA_BYTES);
        File joins = folder.joinIndices().toFile();
        File root = joins.getParentFile();
        long keptFree = Math.min(MOST_KEPT_FREE, root.getTotalSpace() / 10);
        return Optional.of(new DiskRoom(
                root.getUsableSpace()
                        + bytesOf(joins)
                        + bytesOf(folder.deleted().path().toFile())
                        - keptFree,
                replicaBytes));
    }

    /** Files come and go meanwhile, and one that has gone counts as empty. */
    private static long bytesOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DiskRoom::bytesOf).sum();
    }
}
