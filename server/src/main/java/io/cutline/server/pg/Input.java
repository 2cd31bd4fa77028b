package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Client;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/** The client's bytes, cut into messages. */
final class Input implements AutoCloseable {
    private static final Duration MAX_PAUSE = Duration.ofSeconds(60);

    /** A message of up to this size is always let in, so that a node that is full still takes a COMMIT. */
    private static final int FREE_BYTES = 2 << 10;

    /** Up to this size messages have a budget of their own, so that a few long ones cannot keep them out. */
    private static final int SHORT_BYTES = 64 << 10;

    private final Client client;
    private final Budget.Share ofShort;
    private final Budget.Share ofLong;
    private final Runnable beforeWaiting;
    private ByteBuf piece = Unpooled.EMPTY_BUFFER;

    /** That of the message in hand. */
    private Budget.Share memory;

    Input(Client client, Budget.Share ofShort, Budget.Share ofLong, Runnable beforeWaiting) {
        this.client = client;
        this.ofShort = ofShort;
        this.ofLong = ofLong;
        this.beforeWaiting = beforeWaiting;
        memory = ofShort;
    }

    /** Waits for the next message to begin. The one before it is then done with. */
    char type() {
        memory.close();
        return (char) readable(Client.FOREVER).readUnsignedByte();
    }

    /** A length and that many bytes. After a failure here the stream cannot be read further. */
    Message message(int maxBytes) {
        int length = ByteBuffer.wrap(read(Integer.BYTES)).getInt();
        if (length < Integer.BYTES || length > maxBytes) {
            throw ErrorCode.PROTOCOL_VIOLATION.error("invalid message length ", length, "; the most is ", maxBytes);
        }
        memory.close();
        memory = length <= SHORT_BYTES ? ofShort : ofLong;
        return new Message(read(length - Integer.BYTES));
    }

    @Override
    public void close() {
        piece.release();
        piece = Unpooled.EMPTY_BUFFER;
        memory.close();
    }

    /** Grows as bytes come, so that announcing a length ties nothing up. */
    private byte[] read(int length) {
        byte[] bytes = new byte[Math.min(length, FREE_BYTES)];
        int filled = 0;
        while (filled < length) {
            if (filled == bytes.length) {
                int more = Math.min(filled, length - filled);
                memory.grow(more);
                bytes = Arrays.copyOf(bytes, filled + more);
            }
            int count = Math.min(readable(MAX_PAUSE).readableBytes(), bytes.length - filled);
            piece.readBytes(bytes, filled, count);
            filled += count;
        }
        return bytes;
    }

    private ByteBuf readable(Duration patience) {
        while (!piece.isReadable()) {
            piece.release();
            piece = Unpooled.EMPTY_BUFFER;
            beforeWaiting.run();
            piece = (ByteBuf) memory.receive(client, patience);
        }
        return piece;
    }
}
