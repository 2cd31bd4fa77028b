package io.cutline.net.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.RejectedExecutionException;

/**
 * The sending half of a connection, for any thread. Messages leave whole, and in the order of the calls.
 *
 * <p>Netty writes only from its own thread, and waking that costs more than the write. So a small message goes straight into the
 * socket, unless others are queued before it or a handler, such as TLS, must see it. Nothing else may write to the channel.
 */
public final class ChannelWriter {
    /** The JDK copies a message into a native buffer, which the thread then keeps. */
    private static final int MOST_DIRECT_BYTES = 256 << 10;

    private final Channel channel;
    private int queued;

    public ChannelWriter(Channel channel) {
        this.channel = channel;
    }

    /** Takes the message over, and never blocks. The future completes once it is in the socket. */
    public synchronized ChannelFuture send(Object message) {
        if (queued == 0 && message instanceof ByteBuf bytes && wroteDirectly(bytes)) {
            bytes.release();
            return channel.newSucceededFuture();
        }
        queued++;
        ChannelPromise written = channel.newPromise().addListener(_ -> dequeued());
        try {
            // Even from the channel's own thread, or this would overtake what other threads have queued.
            channel.eventLoop().execute(() -> channel.writeAndFlush(message, written));
        } catch (RejectedExecutionException stopping) {
            ReferenceCountUtil.release(message);
            return channel.newFailedFuture(stopping);
        }
        return written;
    }

    private synchronized void dequeued() {
        queued--;
    }

    /** If not, the buffer holds what is left. */
    private boolean wroteDirectly(ByteBuf bytes) {
        if (bytes.readableBytes() > MOST_DIRECT_BYTES || channel.pipeline().get(ChannelOutboundHandler.class) != null) {
            return false;
        }
        try {
            bytes.readBytes(
                    (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch(), bytes.readableBytes());
            return !bytes.isReadable();
        } catch (IOException _) {
            // Netty meets the same failure, and closes the channel.
            return false;
        }
    }
}
