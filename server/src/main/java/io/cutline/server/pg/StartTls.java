package io.cutline.server.pg;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.util.List;

/**
 * Answers a client's opening request for TLS, and then gives way to it. Whatever was sent behind the request goes to
 * the handshake, so nobody on the path can slip in clear bytes that would later pass for encrypted ones.
 */
final class StartTls extends ByteToMessageDecoder {
    private static final int REQUEST_BYTES = 8;

    private final SslContext tls;
    private boolean refusedGss;

    StartTls(SslContext tls) {
        this.tls = tls;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < REQUEST_BYTES) {
            return;
        }
        int code = in.getInt(in.readerIndex()) == REQUEST_BYTES ? in.getInt(in.readerIndex() + Integer.BYTES) : 0;
        if (code == PgProtocol.SSL_REQUEST) {
            answer(context, in, 'S');
            context.pipeline().replace(this, null, tls.newHandler(context.alloc()));
        } else if (code == PgProtocol.GSS_REQUEST && !refusedGss) {
            refusedGss = true;
            answer(context, in, 'N');
        } else {
            context.pipeline().remove(this);
        }
    }

    private static void answer(ChannelHandlerContext context, ByteBuf in, char verdict) {
        in.skipBytes(REQUEST_BYTES);
        context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) verdict}));
    }
}
