package io.cutline.net.transport;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireLevel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of one connection. */
final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
    private static final String SPLITTER = "splitter";
    private static final int MAX_HELLO_BYTES = 4096;
    private static final long REASSURE_EVERY_NANOS = Duration.ofMillis(500).toNanos();

    private final String self;
    private final long clock;
    private final Services services;
    private final Map<Rpc.Lane, EventLoopGroup> threads;
    private final Map<Long, CompletableFuture<?>> running = new ConcurrentHashMap<>();
    private volatile String peer;
    private volatile int peersNewestLevel;
    private ChannelWriter channelWriter;
    private Strangers.Visit visit;
    /** When a whole message last came, or the caller was last reassured. */
    private long quietSinceNanos;

    Inbound(String self, long clock, Services services, Map<Rpc.Lane, EventLoopGroup> threads) {
        this.self = self;
        this.clock = clock;
        this.services = services;
        this.threads = threads;
    }

    void attachTo(Channel channel, Strangers.Visit untilHello) {
        visit = untilHello;
        channelWriter = new ChannelWriter(channel);
        channel.pipeline().addLast(SPLITTER, Frame.splitter(MAX_HELLO_BYTES)).addLast(this);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        quietSinceNanos = System.nanoTime();
        Channel channel = context.channel();
        WireIn in = new WireIn(ByteBufUtil.getBytes(bytes));
        switch (Frame.read(in)) {
            case Frame.Hello hello when peer == null -> greet(channel, hello, in);
            case Frame.Request request when peer != null -> dispatch(channel, request, in);
            case Frame.Cancel(long id) ->
                Optional.ofNullable(running.remove(id)).ifPresent(call -> call.cancel(false));
            case Frame.Ping ping -> {
                disownUnknown(in);
                channelWriter.send(ping.encode());
            }
            default -> channel.close();
        }
    }

    /** A call that has ended has had its reply sent before this, so the caller ignores it. */
    private void disownUnknown(WireIn ids) {
        while (peer != null && ids.hasMore()) {
            long id = ids.readLong();
            if (!running.containsKey(id)) {
                channelWriter.send(new Frame.NotServed(id).encode());
            }
        }
    }

    /** The caller's pings queue behind a long request, so it is told unasked that this is still arriving. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (peer != null && System.nanoTime() - quietSinceNanos > REASSURE_EVERY_NANOS) {
            quietSinceNanos = System.nanoTime();
            channelWriter.send(new Frame.Ping().encode());
        }
    }

    private void greet(Channel channel, Frame.Hello hello, WireIn body) {
        if (hello.version() != Frame.WIRE_VERSION) {
            services.reportOtherBuild(
                    hello.from(),
                    speaks(hello.version(), Frame.WIRE_VERSION) + ". Run the same version of Cutline on every node");
            refuse(channel, speaks(Frame.WIRE_VERSION, hello.version()));
        } else if (!hello.to().orElse(self).equals(self)) {
            refuse(channel, "node " + self + " is at its address");
        } else {
            peer = hello.from();
            peersNewestLevel = body.hasMore() ? body.readCount() : WireLevel.OLDEST;
            visit.end();
            // The caller sends nothing until it is welcomed, so the channel can change threads in between.
            channel.deregister()
                    .addListener(_ -> threads.get(hello.lane())
                            .register(channel)
                            .addListener(_ -> {
                                // A caller that grew tired of waiting has closed the channel, and emptied its pipeline.
                                if (channel.isActive()) {
                                    channel.pipeline().replace(SPLITTER, SPLITTER, Frame.splitter(Frame.MAX_BYTES));
                                    channelWriter.send(new Frame.Welcome(clock).encode());
                                }
                            }));
        }
    }

    private static String speaks(int version, int expected) {
        return NettyTransport.OTHER_VERSION + version + " of the protocol, not " + expected;
    }

    private void refuse(Channel channel, String reason) {
        channelWriter.send(new Frame.Refused(reason).encode()).addListener(_ -> channel.close());
    }

    private void dispatch(Channel channel, Frame.Request request, WireIn body) {
        if (services.isForeign(request.cluster())) {
            refuse(
                    channel,
                    "it belongs to another cluster, " + services.cluster().orElseThrow());
            return;
        }
        Optional<String> clash = clashOfLevels(request);
        if (clash.isPresent()) {
            services.reportOtherBuild(peer, clash.get());
            refuse(channel, clash.get());
            return;
        }
        if (isOfThisCluster(request)) {
            services.level().raiseTo(request.level());
        }
        // The connection stays, since the call that takes a node into another history is answered over it.
        services.find(request.rpc())
                .filter(_ -> request.cluster().isEmpty() || request.history() == services.history())
                .ifPresentOrElse(
                        service -> answer(request, service, body),
                        () -> channelWriter.send(new Frame.NotServed(request.id()).encode()));
    }

    private Optional<String> clashOfLevels(Frame.Request request) {
        WireLevel level = services.level();
        int inForce = Math.max(level.inForce(), request.level());
        if (inForce > Math.min(level.newest(), peersNewestLevel)) {
            return Optional.of("the cluster is at wire level %d, and node %s runs a build that is too old for it"
                    .formatted(inForce, inForce > peersNewestLevel ? peer : self));
        }
        // A caller that has joined no cluster has yet to learn a level. One of a later build waits for it, as this node
        // does.
        boolean servesBelowTheLeast = request.cluster().isPresent()
                && inForce < WireLevel.LEAST_SHARED
                && peersNewestLevel <= WireLevel.LEAST_SHARED;
        return servesBelowTheLeast ? Optional.of(WireLevel.describeEarlierPeer("node " + peer)) : Optional.empty();
    }

    private boolean isOfThisCluster(Frame.Request request) {
        return request.cluster().isPresent() && request.cluster().equals(services.cluster());
    }

    private <Q, R> void answer(Frame.Request request, Services.Service<Q, R> service, WireIn body) {
        long id = request.id();
        CompletableFuture<R> answer =
                service.start(peer, () -> service.rpc().request().read(body));
        running.put(id, answer);
        answer.thenApply(value -> new Frame.Reply(
                                id, BootClock.nanoTime(), isOfThisCluster(request) ? Frame.told(services.level()) : 0)
                        .encode(out -> service.rpc().reply().write(out, value)))
                .exceptionally(failure -> encodeFailure(id, service.forCaller(failure)))
                .thenAccept(frame -> {
                    channelWriter.send(frame);
                    running.remove(id);
                });
    }

    private static ByteBuf encodeFailure(long id, CutlineException failure) {
        String message = String.valueOf(failure.getMessage());
        try {
            return new Frame.Failure(id, failure.code(), message).encode();
        } catch (CutlineException codeAboveTheLevel) {
            return new Frame.Failure(id, codeAboveTheLevel.code(), message).encode();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        running.values().forEach(call -> call.cancel(false));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }
}
