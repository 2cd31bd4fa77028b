package io.cutline.joinindex.build;

import io.cutline.shard.part.LiveShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/**
 * An open shard, and where it keeps its files.
 *
 * <p>A save leaves a <i>mark</i> there, once the shard has committed all the writes that were saved. So whatever is later found with
 * that mark has those writes, and perhaps more. An older copy of the folder lacks it, and so does one from another replica, which may
 * have other writes under the same numbers.
 *
 * @param openedAt its newest sequence number then
 */
public record ShardFolder(LiveShard shard, long openedAt, Path folder, IORunnable commit) {
    private static final String PREFIX = "joined-";

    /** Whether it has the writes that were saved, up to this number. One that has lost some may soon have others in their place. */
    boolean has(UUID mark, long seqNo) {
        if (openedAt < seqNo) {
            IOUtils.deleteFilesIgnoringExceptions(folder.resolve(PREFIX + mark));
        }
        return openedAt >= seqNo && Files.exists(folder.resolve(PREFIX + mark));
    }

    void mark(UUID mark) throws IOException {
        commit.run();
        requireOpen();
        Files.createFile(folder.resolve(PREFIX + mark));

        // Otherwise the folder may have been another's by then.
        requireOpen();
    }

    private void requireOpen() {
        if (shard.isClosed()) {
            throw new CancellationException();
        }
    }

    void deleteMarksBut(UUID kept) throws IOException {
        try (var marks = Files.newDirectoryStream(folder, PREFIX + "*")) {
            for (Path mark : marks) {
                if (!mark.endsWith(PREFIX + kept)) {
                    Files.deleteIfExists(mark);
                }
            }
        }
    }
}
