package io.cutline.server.net;

import io.cutline.cluster.net.Strangers;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The ports that clients connect to. Their threads are apart from the transport's, so that clients cannot delay Raft. */
public final class Ports implements AutoCloseable {
    private static final int STARTERS = 4;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            new DefaultThreadFactory("client-io", true),
            NioIoHandler.newFactory());

    /**
     * Starting a platform thread waits until it has run, which on a busy node takes tens of milliseconds. An event loop that did so
     * would hold up its other connections, whose clients would open yet more.
     */
    private final ExecutorService starters = Executors.newFixedThreadPool(
            STARTERS, Thread.ofPlatform().name("client-starter-", 0).daemon().factory());

    private final List<Channel> listeners = new CopyOnWriteArrayList<>();
    private final Map<Client, CompletableFuture<Void>> clients = new ConcurrentHashMap<>();
    private final Door.Maker doors;

    public Ports() {
        this(new Door.Maker());
    }

    Ports(Door.Maker doors) {
        this.doors = doors;
    }

    /** Serves a protocol until {@link #close}, and returns the port, which is chosen here if the address has 0. */
    public int listen(InetSocketAddress address, Protocol protocol, ThreadFactory threads) throws IOException {
        Door door = doors.newDoor();
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (!protocol.asksForLogin() && !door.seat(channel)) {
                            channel.close();
                            return;
                        }
                        Optional<Strangers.Visit> visit = protocol.asksForLogin()
                                ? Optional.of(door.strangers().add(channel))
                                : Optional.empty();
                        protocol.codecs().forEach(channel.pipeline()::addLast);
                        Client client = new Client(channel, door, visit);
                        CompletableFuture<Void> left = new CompletableFuture<>();
                        clients.put(client, left);
                        Thread thread = threads.newThread(() -> {
                            try {
                                client.serve(protocol);
                            } finally {
                                clients.remove(client);
                                left.complete(null);
                            }
                        });
                        starters.execute(thread::start);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on %s:%d: %s"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    bound.cause().getMessage()),
                    bound.cause());
        }
        listeners.add(bound.channel());
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Stops listening, and waits for the requests that have arrived to be answered. */
    public void drain(Duration patience) {
        listeners.forEach(listener -> listener.close().awaitUninterruptibly());
        clients.keySet().forEach(Client::leaveWhenIdle);
        CompletableFuture.allOf(clients.values().toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Stops listening and drops every client, which cancels its query. */
    @Override
    public void close() {
        loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        starters.shutdown();
    }
}
