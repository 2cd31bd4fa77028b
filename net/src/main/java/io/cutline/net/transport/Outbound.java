package io.cutline.net.transport;

import com.google.common.base.Throwables;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireLevel;
import io.cutline.net.transport.OpenCalls.Call;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The calling end of one connection. It is not reopened: when it breaks, its calls fail and it is replaced. */
final class Outbound extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int CHECK_EVERY_MILLIS = 500;
    /** After a partition heals, TCP may wait minutes to try again. A new connection works at once. */
    private static final int MAX_SILENT_CHECKS = 8;
    /** The other lanes' threads may be busy decoding, or a ping may queue behind a large message. */
    private static final int MAX_SILENT_CHECKS_BULK = 40;

    /** Longer than a poll of the metadata is held, or a thousand nodes would all ping its leader. */
    private static final int CHECKS_BEFORE_PING_CONTROL = 5;

    private static final int MOST_PATIENCE = 8;

    private static final WriteBufferWaterMark MAX_UNSENT = new WriteBufferWaterMark(128 << 20, 256 << 20);

    private final EventLoop thread;
    private final Frame.Hello hello;
    private final WireLevel level;
    private final OpenCalls calls;
    private final Consumer<ClockReading> clocks;
    private final Runnable closedByPeer;

    /** How many times as long as usual it waits for its first reply. */
    private final int patience;

    private volatile int nextPatience = 1;
    private volatile String closedBecause;
    private volatile boolean awaitingWord = true;
    /** Null until the peer has welcomed us. */
    private volatile ChannelWriter channelWriter;

    /** The calls that were sent since the last check. Those of the control lane are left to their short timeouts. */
    private final Queue<Long> justSent = new ConcurrentLinkedQueue<>();

    // Written only by the thread.
    private final List<Long> sentBeforeLastCheck = new ArrayList<>();
    private final Map<Call<?>, ByteBuf> early = new LinkedHashMap<>();
    private Channel channel;
    private Future<?> checks;
    private int silentChecks;
    private long peerClock;
    private boolean answered;

    Outbound(
            String peer,
            EventLoop thread,
            Frame.Hello hello,
            WireLevel level,
            Consumer<ClockReading> clocks,
            Runnable closedByPeer,
            int patience) {
        this.closedByPeer = closedByPeer;
        this.patience = patience;
        this.clocks = clocks;
        this.thread = thread;
        this.hello = hello;
        this.level = level;
        calls = new OpenCalls(peer, thread);
    }

    /** The wait for the address counts as the peer's silence. */
    void connect(CompletableFuture<InetSocketAddress> address, Optional<PeerTls> tls) {
        thread.execute(this::scheduleCheck);
        address.whenCompleteAsync(
                (found, failure) -> {
                    if (failure != null) {
                        close(String.valueOf(Throwables.getRootCause(failure).getMessage()));
                    } else if (!isClosed()) {
                        open(found, tls);
                    }
                },
                thread);
    }

    private void open(InetSocketAddress address, Optional<PeerTls> tls) {
        ChannelFuture connecting = new Bootstrap()
                .group(thread)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                // Or the kernel would go on sending the calls that failed when the connection was given up.
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1500)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, MAX_UNSENT)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        tls.ifPresent(peers -> peers.callOn(created));
                        created.pipeline().addLast(Frame.splitter(Frame.MAX_BYTES), Outbound.this);
                    }
                })
                .connect(address);
        channel = connecting.channel();
        connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                channel.writeAndFlush(hello.encode(out -> out.writeCount(level.newest())));
            } else {
                Throwable cause = connecting.cause();
                close(
                        String.valueOf(cause.getMessage()),
                        cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException));
            }
        });
    }

    boolean isClosed() {
        return closedBecause != null;
    }

    /** For the connection that replaces this one. A peer that accepts connections, and is too slow for each, would never be heard. */
    int nextPatience() {
        return nextPatience;
    }

    /** From any thread. */
    void send(Call<?> call, ByteBuf frame) {
        if (channelWriter != null && !channel.isWritable()) {
            calls.fail(call, isClosed() ? closedBecause : "it has stopped reading");
            return;
        }
        calls.add(call);
        call.reply().whenComplete((_, _) -> forget(call));
        if (isClosed()) {
            calls.fail(call, closedBecause);
        } else if (channelWriter != null) {
            write(call, frame);
        } else {
            thread.execute(() -> writeOnceWelcomed(call, frame));
        }
    }

    private void writeOnceWelcomed(Call<?> call, ByteBuf frame) {
        if (channelWriter == null) {
            early.put(call, frame);
        } else {
            write(call, frame);
        }
    }

    private void write(Call<?> call, ByteBuf frame) {
        if (!call.reply().isDone()) {
            awaitingWord = true;
            channelWriter.send(frame);
            if (hello.lane() != Rpc.Lane.CONTROL) {
                justSent.add(call.id());
            }
        }
    }

    private void forget(Call<?> call) {
        if (calls.remove(call.id()).isPresent() && channelWriter != null) {
            channelWriter.send(new Frame.Cancel(call.id()).encode());
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        awaitingWord = false;
        answered = channelWriter != null;
        WireIn in = new WireIn(ByteBufUtil.getBytes(bytes));
        switch (Frame.read(in)) {
            case Frame.Welcome(long clock) -> {
                peerClock = clock;
                channelWriter = new ChannelWriter(channel);
                early.forEach(this::write);
                early.clear();
            }
            case Frame.Reply(long id, long nanos, int peersLevel) ->
                finish(id, call -> {
                    level.raiseTo(peersLevel);
                    hello.to()
                            .ifPresent(node -> clocks.accept(
                                    new ClockReading(node, peerClock, call.rpc(), call.sentBootNanos(), nanos)));
                    call.complete(in);
                });
            case Frame.Failure(long id, ErrorCode code, String message) ->
                finish(id, call -> call.reply().completeExceptionally(new CutlineException(code, message)));
            case Frame.NotServed(long id) ->
                finish(id, call -> calls.fail(call, "it is not ready, or did not get the request"));
            case Frame.Refused(String reason) -> close(reason);
            case Frame.Ping _ -> {}
            default -> close("it broke the protocol");
        }
    }

    /** A part of a long reply is a sign of life too. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        silentChecks = 0;
    }

    private void finish(long id, Consumer<Call<?>> outcome) {
        calls.remove(id).ifPresent(call -> {
            try {
                outcome.accept(call);
            } catch (RuntimeException | StackOverflowError e) {
                call.reply().completeExceptionally(CutlineException.of(e));
            }
        });
    }

    /** On the same beat for all connections, so that many idle ones wake the thread no more often than one. */
    private void scheduleCheck() {
        long beatNanos = TimeUnit.MILLISECONDS.toNanos(CHECK_EVERY_MILLIS);
        checks = thread.schedule(
                this::checkSilence, beatNanos - Math.floorMod(System.nanoTime(), beatNanos), TimeUnit.NANOSECONDS);
    }

    /** Counts checks and not time, so that a pause of this process is not blamed on the peer. */
    private void checkSilence() {
        scheduleCheck();
        askAfterLingeringCalls();
        if (!awaitingWord && calls.isEmpty()) {
            return;
        }
        if (++silentChecks
                > (hello.lane() == Rpc.Lane.BULK
                        ? MAX_SILENT_CHECKS_BULK
                        : MAX_SILENT_CHECKS * (answered ? 1 : patience))) {
            if (!answered && channel != null && channel.isActive()) {
                nextPatience = Math.min(2 * patience, MOST_PATIENCE);
            }
            close("it has been silent too long");
        } else if (channelWriter != null
                && silentChecks > (hello.lane() == Rpc.Lane.CONTROL ? CHECKS_BEFORE_PING_CONTROL : 1)) {
            channelWriter.send(new Frame.Ping().encode());
        }
    }

    /** Once for each, since only the peer can tell a request that was lost on the way from one that takes long. */
    private void askAfterLingeringCalls() {
        sentBeforeLastCheck.removeIf(id -> !calls.contains(id));
        if (!sentBeforeLastCheck.isEmpty()) {
            channelWriter.send(new Frame.Ping().encode(out -> sentBeforeLastCheck.forEach(out::writeLong)));
        }
        sentBeforeLastCheck.clear();
        for (Long id; (id = justSent.poll()) != null; ) {
            sentBeforeLastCheck.add(id);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        lost("the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        lost(String.valueOf(cause.getMessage()));
    }

    private void lost(String reason) {
        boolean wasInUse = !isClosed() && answered;
        close(reason);
        if (wasInUse) {
            closedByPeer.run();
        }
    }

    private void close(String reason) {
        close(reason, false);
    }

    private void close(String reason, boolean refused) {
        if (!isClosed()) {
            closedBecause = reason;
            checks.cancel(false);
            if (channel != null) {
                channel.close();
            }
            early.clear();
            calls.failAll(reason, refused);
        }
    }
}
