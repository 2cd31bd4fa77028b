package io.cutline.cluster.net;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

    private static final WriteBufferWaterMark MAX_UNSENT = new WriteBufferWaterMark(128 << 20, 256 << 20);

    record Call<R>(long id, ByteBuf frame, Codec<R> codec, CompletableFuture<R> reply) {
        void complete(WireIn body) {
            reply.complete(codec.read(body));
        }
    }

    private final String peer;
    private final EventLoop thread;
    private final Frame.Hello hello;
    private volatile String closedBecause;

    // Touched only by the thread.
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    private Channel channel;
    private Future<?> checks;
    private boolean welcomed;
    private boolean awaitingWord = true;
    private int silentChecks;

    Outbound(String peer, EventLoop thread, Frame.Hello hello) {
        this.peer = peer;
        this.thread = thread;
        this.hello = hello;
    }

    void connect(InetSocketAddress address) {
        thread.execute(() -> {
            checks = thread.scheduleWithFixedDelay(
                    this::checkSilence, CHECK_EVERY_MILLIS, CHECK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
            ChannelFuture connecting = new Bootstrap()
                    .group(thread)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1500)
                    .option(ChannelOption.WRITE_BUFFER_WATER_MARK, MAX_UNSENT)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel created) {
                            created.pipeline().addLast(Frame.splitter(Frame.MAX_BYTES), Outbound.this);
                        }
                    })
                    .connect(address);
            channel = connecting.channel();
            connecting.addListener(_ -> {
                if (connecting.isSuccess()) {
                    hello.sendOn(channel);
                } else {
                    close(String.valueOf(connecting.cause().getMessage()));
                }
            });
        });
    }

    boolean isClosed() {
        return closedBecause != null;
    }

    /** From any thread. */
    void send(Call<?> call, Duration timeout) {
        thread.execute(() -> {
            if (isClosed() || (welcomed && !channel.isWritable())) {
                call.reply()
                        .completeExceptionally(
                                new NoReply(peer, isClosed() ? closedBecause : "it has stopped reading"));
                return;
            }
            Future<?> timer = thread.schedule(
                    () -> call.reply()
                            .completeExceptionally(new NoReply(peer, "timed out after " + timeout.toMillis() + " ms")),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
            calls.put(call.id(), call);
            if (welcomed) {
                write(call);
            }
            call.reply()
                    .whenComplete((_, _) -> onThread(() -> {
                        timer.cancel(false);
                        if (calls.remove(call.id()) != null && welcomed) {
                            new Frame.Cancel(call.id()).sendOn(channel);
                        }
                    }));
        });
    }

    private void onThread(Runnable task) {
        if (thread.inEventLoop()) {
            task.run();
        } else {
            thread.execute(task);
        }
    }

    private void write(Call<?> call) {
        awaitingWord = true;
        channel.writeAndFlush(call.frame());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        awaitingWord = false;
        silentChecks = 0;
        WireIn in = new WireIn(ByteBufUtil.getBytes(bytes));
        switch (Frame.read(in)) {
            case Frame.Welcome _ -> {
                welcomed = true;
                List.copyOf(calls.values()).forEach(this::write);
            }
            case Frame.Reply(long id) -> finish(id, call -> call.complete(in));
            case Frame.Failure(long id, ErrorCode code, String message) ->
                finish(id, call -> call.reply().completeExceptionally(new CutlineException(code, message)));
            case Frame.NotServed(long id) ->
                finish(id, call -> call.reply().completeExceptionally(new NoReply(peer, "it is not ready")));
            case Frame.Refused(String reason) -> close(reason);
            case Frame.Ping _ -> {}
            default -> close("it broke the protocol");
        }
    }

    private void finish(long id, Consumer<Call<?>> outcome) {
        Call<?> call = calls.remove(id);
        if (call != null) {
            try {
                outcome.accept(call);
            } catch (RuntimeException | StackOverflowError e) {
                call.reply().completeExceptionally(CutlineException.of(e));
            }
        }
    }

    /** Counts checks and not time, so that a pause of this process is not blamed on the peer. */
    private void checkSilence() {
        if (!awaitingWord && calls.isEmpty()) {
            return;
        }
        if (++silentChecks > (hello.lane() == Rpc.Lane.BULK ? MAX_SILENT_CHECKS_BULK : MAX_SILENT_CHECKS)) {
            close("it has been silent too long");
        } else if (welcomed && silentChecks > 1) {
            new Frame.Ping().sendOn(channel);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close("the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(String.valueOf(cause.getMessage()));
    }

    private void close(String reason) {
        if (!isClosed()) {
            closedBecause = reason;
            checks.cancel(false);
            channel.close();
            List<Call<?>> lost = List.copyOf(calls.values());
            calls.clear();
            lost.forEach(call -> call.reply().completeExceptionally(new NoReply(peer, reason)));
        }
    }
}
