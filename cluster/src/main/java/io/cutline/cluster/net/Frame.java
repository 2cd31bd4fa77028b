package io.cutline.cluster.net;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** The header of a message on a connection. On the wire: a length, this header, then the request or reply, if any. */
sealed interface Frame {
    /** Raised whenever any message between nodes changes shape. */
    int WIRE_VERSION = 3;

    int MAX_BYTES = 512 << 20;

    /** The caller's first frame. It stays the first case, with the version first, so that any version can refuse it. */
    record Hello(int version, String from, Optional<String> to, Rpc.Lane lane) implements Frame {}

    record Refused(String reason) implements Frame {}

    record Welcome() implements Frame {}

    /** It names the cluster each time, because a node may join one after it has connected. */
    record Request(long id, Optional<UUID> cluster, String rpc) implements Frame {}

    record Cancel(long id) implements Frame {}

    record Reply(long id) implements Frame {}

    record Failure(long id, ErrorCode code, String message) implements Frame {}

    /** The node has no handler for the call, as when it is starting. */
    record NotServed(long id) implements Frame {}

    /** Sent by the caller on a quiet connection, and echoed. */
    record Ping() implements Frame {}

    static Frame read(WireIn in) {
        return Codec.of(Frame.class).read(in);
    }

    default ByteBuf encode() {
        return encode(_ -> {});
    }

    default ByteBuf encode(Consumer<WireOut> body) {
        WireOut out = new WireOut();
        Codec.of(Frame.class).write(out, this);
        body.accept(out);
        if (out.size() > MAX_BYTES - Integer.BYTES) {
            throw ErrorCode.TOO_LARGE.error("a message of ", out.size(), " bytes is too large to send to another node");
        }
        return Unpooled.wrappedBuffer(ByteBuffer.allocate(Integer.BYTES).putInt(0, out.size()), out.view());
    }

    static LengthFieldBasedFrameDecoder splitter(int maxBytes) {
        LengthFieldBasedFrameDecoder splitter =
                new LengthFieldBasedFrameDecoder(maxBytes, 0, Integer.BYTES, 0, Integer.BYTES);
        // The default would copy a large frame again each time that it grows.
        splitter.setCumulator(LengthFieldBasedFrameDecoder.COMPOSITE_CUMULATOR);
        return splitter;
    }
}
