package io.cutline.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Collects the {@link EntryChunk}s of one entry after another. Its parts have consecutive call ids, and one that was cut short is dropped. */
final class EntryParts<T> {
    private final Function<LogEntryProto, T> keep;
    private final List<T> earlier = new ArrayList<>();
    private int bytes;
    private long lastCallId;
    private boolean expectsMore;

    /** @param keep what is kept of each part but the last */
    EntryParts(Function<LogEntryProto, T> keep) {
        this.keep = keep;
    }

    /** True once an entry is whole. */
    boolean add(LogEntryProto part) {
        long callId = part.getStateMachineLogEntry().getCallId();
        boolean first = EntryChunk.has(part, EntryChunk.FIRST);
        boolean follows = !first && expectsMore && callId == lastCallId + 1;
        expectsMore = false;
        if (!follows) {
            earlier.clear();
            bytes = 0;
        }
        if (!first && !follows) {
            return false;
        }
        lastCallId = callId;
        bytes += EntryChunk.bodyOf(part).size();
        expectsMore = !EntryChunk.has(part, EntryChunk.LAST);
        if (expectsMore) {
            earlier.add(keep.apply(part));
        }
        return !expectsMore;
    }

    List<T> earlier() {
        return earlier;
    }

    /** Of the entry so far. */
    int bytes() {
        return bytes;
    }
}
