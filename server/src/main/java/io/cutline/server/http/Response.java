package io.cutline.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.core.CutlineException;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Client;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Sends one reply. A short one goes out in one piece with its length, and a long one in chunks as it is written. */
final class Response extends OutputStream {
    private static final int CHUNK_BYTES = 64 << 10;

    private final Client client;
    private final HttpRequest request;
    private final Budget.Share memory;
    private HttpResponse head;
    private ByteBuf pending = Unpooled.EMPTY_BUFFER;
    private boolean begun;

    Response(Client client, HttpRequest request, Budget.Share memory) {
        this.memory = memory;
        this.client = client;
        this.request = request;
    }

    /** Whether bytes have left. Until then, a reply that failed can be replaced by sending another. */
    boolean hasBegun() {
        return begun;
    }

    /** Whether the client was told that the connection stays open. */
    boolean keepsAlive() {
        return HttpUtil.isKeepAlive(head);
    }

    int status() {
        return head.status().code();
    }

    void send(Reply reply, boolean pretty, boolean keepAlive) {
        pending = client.newBuffer();
        try {
            switch (reply) {
                case Reply.Text(String contentType, String text, var headers) -> {
                    head = head(200, contentType, keepAlive);
                    headers.forEach(head.headers()::set);
                    write(text.getBytes(StandardCharsets.UTF_8));
                }
                case Reply.Streamed(int status, Reply.Writer body, long _) -> {
                    head = head(status, "application/json; charset=UTF-8", keepAlive);
                    writeJson(body, pretty);
                }
            }
            end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            takePending().release();
        }
    }

    /** Ends an answer that has begun with a line that says why it failed. Neither its JSON nor its chunks are whole, so none takes it for a success. */
    void breakOff(CutlineException failure) {
        var line = new ByteArrayOutputStream();
        line.write('\n');
        try (JsonGenerator json = Json.MAPPER.createGenerator(line)) {
            Reply.error(failure).body().write(json);
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        client.send(new DefaultHttpContent(Unpooled.wrappedBuffer(line.toByteArray())));
        client.awaitSent();
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (pending.readableBytes() >= CHUNK_BYTES) {
            sendChunk();
        }
        pending.writeBytes(bytes, offset, length);
    }

    /** Closes the generator only on success: closing completes the JSON, and a broken answer must not look whole. */
    private void writeJson(Reply.Writer body, boolean pretty) throws IOException {
        JsonGenerator json = Json.MAPPER.createGenerator(this);
        if (pretty) {
            json.useDefaultPrettyPrinter();
        }
        body.write(json);
        json.close();
        if (pretty) {
            pending.writeByte('\n');
        }
    }

    private HttpResponse head(int status, String contentType, boolean keepAlive) {
        HttpResponse made = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
        made.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        if (made.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            made.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"cutline\", charset=\"UTF-8\"");
        }
        HttpUtil.setKeepAlive(made, keepAlive && speaksHttp11());
        return made;
    }

    private boolean speaksHttp11() {
        return request.protocolVersion().isKeepAliveDefault();
    }

    private void sendChunk() {
        if (!begun) {
            begun = true;
            HttpUtil.setTransferEncodingChunked(head, speaksHttp11());
            memory.send(client, head);
        }
        memory.send(client, new DefaultHttpContent(takePending()));
        pending = client.newBuffer();
    }

    private void end() {
        if (begun) {
            memory.send(client, new DefaultLastHttpContent(takePending()));
            return;
        }
        HttpUtil.setContentLength(head, pending.readableBytes());
        memory.send(
                client,
                new DefaultFullHttpResponse(
                        head.protocolVersion(),
                        head.status(),
                        takePending(),
                        head.headers(),
                        EmptyHttpHeaders.INSTANCE));
    }

    private ByteBuf takePending() {
        ByteBuf taken = pending;
        pending = Unpooled.EMPTY_BUFFER;
        return taken;
    }
}
