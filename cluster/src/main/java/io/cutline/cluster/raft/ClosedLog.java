package io.cutline.cluster.raft;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The log of a replica that is not open. */
public final class ClosedLog {
    private final LogFolder folder;

    public ClosedLog(Path folder, UUID group) {
        this.folder = new LogFolder(folder, group);
    }

    /** Gives each sound entry that is small enough to have been logged in one part, committed or not. Changes nothing. */
    public void forEachSmallEntry(Consumer<byte[]> action) throws IOException {
        for (LogSegment segment : segments()) {
            segment.read(entry -> {
                ByteString part = entry.getStateMachineLogEntry().getLogData();
                if (!part.isEmpty() && part.byteAt(Long.BYTES) == (EntryChunk.FIRST | EntryChunk.LAST)) {
                    action.accept(part.substring(EntryChunk.HEADER_BYTES).toByteArray());
                }
            });
        }
    }

    private List<LogSegment> segments() throws IOException {
        try {
            return folder.segments();
        } catch (NoSuchFileException neverBegun) {
            return List.of();
        }
    }
}
