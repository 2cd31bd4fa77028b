package io.cutline.server.http;

import io.cutline.core.ErrorCode;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Client;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Locale;

/** One request's body, as it arrives. Closing it skips what is left, so that the next request can be read. */
final class Body extends InputStream {
    private static final int MAX_BYTES = 100 << 20;
    private static final int STEP_BYTES = 16 << 10;
    private static final int GZIP_BUFFER_BYTES = 8 << 10;
    private static final Duration MAX_PAUSE = Duration.ofSeconds(60);

    private enum State {
        /** The client sends nothing until it is told to continue. */
        WITHHELD,
        ARRIVING,
        ENDED,
        /** The framing was wrong, so there is no telling where the next request starts. */
        BROKEN
    }

    private final Client client;
    private final HttpRequest head;
    private final Budget.Share memory;
    private ByteBuf piece = Unpooled.EMPTY_BUFFER;
    private State state;

    Body(Client client, HttpRequest head, Budget.Share memory) {
        this.memory = memory;
        this.client = client;
        this.head = head;
        if (head.decoderResult().isFailure()) {
            state = State.BROKEN;
        } else {
            state = HttpUtil.is100ContinueExpected(head) ? State.WITHHELD : State.ARRIVING;
        }
    }

    /** Whether another request can follow this one, read or not. */
    boolean isSkippable() {
        return state == State.ARRIVING || state == State.ENDED;
    }

    /** Reads the whole body, inflated. Memory is charged as bytes come, so announcing a length ties nothing up. */
    void readInto(Spool spool) {
        requireWithinLimit(HttpUtil.getContentLength(head, 0L));
        try {
            InputStream plain = inflated();
            byte[] step = new byte[1024];
            int read;
            while ((read = plain.read(step)) >= 0) {
                requireWithinLimit(spool.size() + read);
                long held = spool.heldBytes();
                spool.write(step, 0, read);
                if (spool.heldBytes() > held) {
                    memory.grow(spool.heldBytes() - held);
                }
                if (step.length < STEP_BYTES && spool.size() > 8L * step.length) {
                    step = new byte[2 * step.length];
                }
            }
            plain.close();
        } catch (IOException e) {
            throw ErrorCode.BAD_REQUEST.error("cannot read the body: ", e.getMessage());
        }
    }

    @Override
    public int read() throws IOException {
        return hasMore() ? piece.readUnsignedByte() : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (!hasMore()) {
            return -1;
        }
        int count = Math.min(length, piece.readableBytes());
        piece.readBytes(into, offset, count);
        return count;
    }

    /** Waits, because gzip asks this to learn whether another member follows. */
    @Override
    public int available() throws IOException {
        return hasMore() ? piece.readableBytes() : 0;
    }

    @Override
    public void close() {
        dropPiece();
        while (state == State.ARRIVING) {
            nextPiece();
            dropPiece();
        }
    }

    private InputStream inflated() throws IOException {
        String encoding =
                head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").toLowerCase(Locale.ROOT);
        return switch (encoding) {
            case "identity" -> this;
            case "gzip", "x-gzip" -> hasMore() ? gunzipped() : this;
            default ->
                throw ErrorCode.BAD_REQUEST.error("content encoding [", encoding, "] is not supported; use gzip");
        };
    }

    private InputStream gunzipped() throws IOException {
        memory.grow(GZIP_BUFFER_BYTES);
        return new WholeGzip(this, GZIP_BUFFER_BYTES);
    }

    private boolean hasMore() throws IOException {
        if (state == State.WITHHELD) {
            client.send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            state = State.ARRIVING;
        }
        while (!piece.isReadable() && state == State.ARRIVING) {
            dropPiece();
            nextPiece();
        }
        if (state == State.BROKEN) {
            throw new IOException("its chunks are malformed");
        }
        return piece.isReadable();
    }

    private void nextPiece() {
        // Stays broken if the client goes, so that closing does not wait for it again.
        state = State.BROKEN;
        HttpContent content = (HttpContent) memory.receive(client, MAX_PAUSE);
        piece = content.content();
        if (content.decoderResult().isSuccess()) {
            state = content instanceof LastHttpContent ? State.ENDED : State.ARRIVING;
        }
    }

    private void dropPiece() {
        piece.release();
        piece = Unpooled.EMPTY_BUFFER;
    }

    private static void requireWithinLimit(long bytes) {
        if (bytes > MAX_BYTES) {
            throw ErrorCode.TOO_LARGE.error("a body may be at most ", MAX_BYTES >> 20, " MB");
        }
    }
}
