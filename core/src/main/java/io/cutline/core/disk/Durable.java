package io.cutline.core.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Syncs whose failure is never taken for success. */
public final class Durable {
    private Durable() {}

    /** Makes the names in a folder survive a power cut. Lucene's {@code IOUtils.fsync} ignores a folder's errors, so it will not do. */
    public static void syncFolder(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }
}
