package io.cutline.net.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The connections to one port that have yet to prove who they are. They are few, and none stays long. Thread-safe.
 *
 * <p>If newcomers were turned away when it is full, whoever filled it would keep everyone out. So the oldest connection of the
 * host that has the most is closed instead, and a flood pushes out only itself.
 */
public final class Strangers {
    private static final int SECONDS_TO_PROVE = 60;
    /** One holds up to 100 KB or so, in TLS's buffers and an unfinished request, and a node has three ports. */
    private static final long HEAP_BYTES_FOR_EACH = 512 << 10;

    private static final int FILES_FOR_EACH = 16;

    /** The most at once. */
    public static final int MOST = Math.clamp(
            Math.min(Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_EACH, OpenFiles.LIMIT / FILES_FOR_EACH),
            16,
            2048);

    private final Map<InetAddress, SequencedSet<Visit>> byHost = new LinkedHashMap<>();
    private int count;

    /** Call it on the channel's thread. */
    public Visit add(SocketChannel channel) {
        Visit visit = new Visit(channel);
        enter(visit).ifPresent(displaced -> displaced.channel.close());
        channel.pipeline().addLast(visit);
        channel.closeFuture().addListener(_ -> visit.end());
        return visit;
    }

    /** Gives the one that has to make room. */
    private synchronized Optional<Visit> enter(Visit visit) {
        byHost.computeIfAbsent(visit.host, _ -> new LinkedHashSet<>()).add(visit);
        if (++count <= MOST) {
            return Optional.empty();
        }
        Visit oldest = Collections.max(byHost.values(), Comparator.comparingInt(SequencedSet::size))
                .getFirst();
        leave(oldest);
        return Optional.of(oldest);
    }

    private synchronized void leave(Visit visit) {
        byHost.computeIfPresent(visit.host, (_, visits) -> {
            count -= visits.remove(visit) ? 1 : 0;
            return visits.isEmpty() ? null : visits;
        });
    }

    /** The time for which one connection is a stranger. */
    public final class Visit extends ChannelInboundHandlerAdapter {
        private final SocketChannel channel;
        private final InetAddress host;
        private final Future<?> deadline;

        private Visit(SocketChannel channel) {
            this.channel = channel;
            host = channel.remoteAddress().getAddress();
            deadline = channel.eventLoop().schedule(() -> channel.close(), SECONDS_TO_PROVE, TimeUnit.SECONDS);
        }

        /** From any thread: the connection has proved itself, or has closed. */
        public void end() {
            deadline.cancel(false);
            leave(this);
        }

        /** A stranger is told little. But TLS answers some messages by itself, and would queue any number of answers. */
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (!deadline.isDone() && !channel.isWritable()) {
                channel.close();
            }
            context.fireChannelWritabilityChanged();
        }
    }
}
