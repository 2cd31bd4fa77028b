package io.cutline.core.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Syncs whose failure is never taken for success. */
public final class Durable {
    /** Marks that look as they should, though their sync has failed. */
    private static final Set<Path> UNSYNCED = ConcurrentHashMap.newKeySet();

    private Durable() {}

    /** Makes an empty file exist, or not. That costs no sync if an earlier call has done it. */
    public static void mark(Path file, boolean present) throws IOException {
        if (Files.exists(file) == present && !UNSYNCED.contains(file)) {
            return;
        }
        UNSYNCED.add(file);
        if (present) {
            Files.write(file, new byte[0]);
        } else {
            Files.deleteIfExists(file);
        }
        syncFolder(file.getParent());
        UNSYNCED.remove(file);
    }

    /** Makes the names in a folder survive a power cut. Lucene's {@code IOUtils.fsync} ignores a folder's errors, so it will not do. */
    public static void syncFolder(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }
}
