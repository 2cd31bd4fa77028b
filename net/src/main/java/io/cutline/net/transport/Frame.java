package io.cutline.net.transport;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Tag;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireLevel;
import io.cutline.core.wire.WireOut;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** The header of a message on a connection. On the wire: a length, this header, then the request or reply, if any. */
sealed interface Frame {
    /** Raised only for a change that no {@link WireLevel} can bridge, since it costs users a full stop. */
    int WIRE_VERSION = 7;

    int MAX_BYTES = 512 << 20;

    /**
     * The caller's first frame. Its bytes are the same in every version, so that any version can refuse it. The newest level of the
     * caller's build follows, unless that is the oldest.
     */
    @Tag(0)
    record Hello(int version, String from, Optional<String> to, Rpc.Lane lane) implements Frame {
        public static final Codec<Hello> CODEC = new Codec<>() {
            @Override
            public void write(WireOut out, Hello hello) {
                out.writeLong(hello.version());
                out.writeString(hello.from());
                out.writeBoolean(hello.to().isPresent());
                hello.to().ifPresent(out::writeString);
                Codec.of(Rpc.Lane.class).write(out, hello.lane());
            }

            @Override
            public Hello read(WireIn in) {
                return new Hello(
                        (int) in.readLong(),
                        in.readString(),
                        in.readBoolean() ? Optional.of(in.readString()) : Optional.empty(),
                        Codec.of(Rpc.Lane.class).read(in));
            }
        };
    }

    /** Its bytes too are the same in every version, so that any version can tell its operator why. */
    @Tag(1)
    record Refused(String reason) implements Frame {
        public static final Codec<Refused> CODEC = new Codec<>() {
            @Override
            public void write(WireOut out, Refused refused) {
                out.writeString(refused.reason());
            }

            @Override
            public Refused read(WireIn in) {
                return new Refused(in.readString());
            }
        };
    }

    /** @param clock names the clock that its replies are stamped by */
    @Tag(2)
    record Welcome(@Added(tag = 10) long clock) implements Frame {}

    /**
     * It names the cluster and the history of its metadata each time, because a node may join one after it has connected.
     *
     * @param level the one in force for the caller, as {@link #told}
     */
    @Tag(3)
    record Request(
            long id,
            Optional<UUID> cluster,
            String rpc,
            @Added(tag = 6) long history,
            @Added(tag = 7) int level) implements Frame {}

    @Tag(4)
    record Cancel(long id) implements Frame {}

    /** @param level as in a request, but only for a caller that has named the cluster */
    @Tag(5)
    record Reply(
            long id,
            @Added(tag = 10) long nanos,
            @Added(tag = 7) int level) implements Frame {}

    @Tag(6)
    record Failure(long id, ErrorCode code, String message) implements Frame {}

    /** The node has no handler for the call, as when it is starting, or the request never arrived. */
    @Tag(7)
    record NotServed(long id) implements Frame {}

    /**
     * Sent by the caller on a quiet connection, and echoed. The ids of calls may follow, and each that is not running there is then
     * {@link NotServed}. An older build does not read them.
     */
    @Tag(8)
    record Ping() implements Frame {}

    /** The oldest level goes unsaid, so a build that knows of no levels reads just the frames that are meant for it. */
    static int told(WireLevel level) {
        int inForce = level.inForce();
        return inForce == WireLevel.OLDEST ? 0 : inForce;
    }

    static Frame read(WireIn in) {
        return Codec.of(Frame.class).read(in);
    }

    default ByteBuf encode() {
        return encode(_ -> {});
    }

    default ByteBuf encode(Consumer<WireOut> body) {
        WireOut out = new WireOut();
        // Room for the length, so that the message is one buffer and one copy into the socket.
        for (int i = 0; i < Integer.BYTES; i++) {
            out.writeBoolean(false);
        }
        Codec.of(Frame.class).write(out, this);
        body.accept(out);
        if (out.size() > MAX_BYTES) {
            throw ErrorCode.TOO_LARGE.error("a message of ", out.size(), " bytes is too large to send to another node");
        }
        return Unpooled.wrappedBuffer(out.view().putInt(0, out.size() - Integer.BYTES));
    }

    static LengthFieldBasedFrameDecoder splitter(int maxBytes) {
        LengthFieldBasedFrameDecoder splitter =
                new LengthFieldBasedFrameDecoder(maxBytes, 0, Integer.BYTES, 0, Integer.BYTES);
        // The default would copy a large frame again each time that it grows.
        splitter.setCumulator(LengthFieldBasedFrameDecoder.COMPOSITE_CUMULATOR);
        return splitter;
    }
}
