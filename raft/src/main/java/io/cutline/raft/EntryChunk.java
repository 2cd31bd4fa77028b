package io.cutline.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * One entry of Ratis's log: the intended term, flags, and a stretch of a submitted entry. Ratis gives every replica a
 * direct buffer as large as its largest entry, so large entries are cut up.
 *
 * @param outcome for the machine's result, or a marker's index. It does not leave the leader
 */
record EntryChunk(ByteString content, CompletableFuture<Object> outcome) implements Message {
    static final int MAX_BYTES = 256 << 10;
    static final int HEADER_BYTES = Long.BYTES + 1;
    static final int FIRST = 1;
    static final int LAST = 2;
    static final int MARKER = 4;

    static List<EntryChunk> split(long term, byte[] entry, CompletableFuture<Object> outcome) {
        List<EntryChunk> parts = new ArrayList<>();
        int from = 0;
        do {
            int length = Math.min(MAX_BYTES, entry.length - from);
            int flags = (from == 0 ? FIRST : 0) | (from + length == entry.length ? LAST : 0);
            parts.add(of(term, flags, ByteBuffer.wrap(entry, from, length), outcome));
            from += length;
        } while (from < entry.length);
        return parts;
    }

    static EntryChunk marker(long term, CompletableFuture<Object> outcome) {
        return of(term, FIRST | LAST | MARKER, ByteBuffer.allocate(0), outcome);
    }

    private static EntryChunk of(long term, int flags, ByteBuffer body, CompletableFuture<Object> outcome) {
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.remaining());
        content.putLong(term).put((byte) flags).put(body);
        return new EntryChunk(UnsafeByteOperations.unsafeWrap(content.array()), outcome);
    }

    /** Whether a logged entry is a chunk, and was appended in the term that it was meant for. Any other is void. */
    static boolean isOfItsTerm(LogEntryProto entry) {
        return entry.hasStateMachineLogEntry()
                && contentOf(entry)
                                .substring(0, Long.BYTES)
                                .asReadOnlyByteBuffer()
                                .getLong()
                        == entry.getTerm();
    }

    static boolean has(LogEntryProto chunk, int flag) {
        return (contentOf(chunk).byteAt(Long.BYTES) & flag) != 0;
    }

    static ByteString bodyOf(LogEntryProto chunk) {
        return contentOf(chunk).substring(HEADER_BYTES);
    }

    private static ByteString contentOf(LogEntryProto chunk) {
        return chunk.getStateMachineLogEntry().getLogData();
    }

    @Override
    public ByteString getContent() {
        return content;
    }
}
