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
    private static final int SMALL_BYTES = 64 << 10;

    private final Client client;
    private final Budget.Share memory;
    private ByteBuf piece = Unpooled.EMPTY_BUFFER;

    Input(Client client, Budget.Share memory) {
        this.client = client;
        this.memory = memory;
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
        return new Message(read(length - Integer.BYTES));
    }

    @Override
    public void close() {
        piece.release();
        piece = Unpooled.EMPTY_BUFFER;
        memory.close();
    }

    /** Grows as bytes come, so that announcing a length ties nothing up. Small messages are always let in. */
    private byte[] read(int length) {
        byte[] bytes = new byte[Math.min(length, SMALL_BYTES)];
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
            piece = (ByteBuf) memory.receive(client, patience);
        }
        return piece;
    }
}
