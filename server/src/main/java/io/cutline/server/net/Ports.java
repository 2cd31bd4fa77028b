package io.cutline.server.net;

import io.cutline.core.memory.ChildPool;
import io.cutline.net.transport.Strangers;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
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
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The ports that clients connect to. Their threads are apart from the transport's, so that clients cannot delay Raft. */
public final class Ports implements AutoCloseable {
    private static final int STARTERS = 4;

    /**
     * However few the cores. The system shares those among threads, and a node has many. One loop would get so little that a flood
     * waited unread, where nothing can refuse it.
     */
    static final int LOOPS = 4;

    /** All that the system's backlog usually holds, since in a flood a turn of the event loop is long. */
    private static final int ACCEPTS_PER_TURN = 4096;

    /** Few, since their handshakes must not hold up users, and a crowd of them would push one another out. */
    private static final int STRANGERS_PER_TURN = 16;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            LOOPS, new DefaultThreadFactory("client-io", true), NioIoHandler.newFactory());

    /**
     * Starting a platform thread waits until it has run, which on a busy node takes tens of milliseconds. An event loop that did so
     * would hold up its other connections, whose clients would open yet more.
     */
    private final ExecutorService starters = new ThreadPoolExecutor(
            STARTERS,
            STARTERS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("client-starter-", 0).daemon().factory(),
            // A client that had no thread when the ports closed still needs one, to end.
            (start, _) -> start.run());

    private final List<Channel> listeners = new CopyOnWriteArrayList<>();
    private final Map<Client, CompletableFuture<Void>> clients = new ConcurrentHashMap<>();
    private final Door.Maker doors;
    private final LongSupplier nanoTime;

    /** Those that belong to no node's pool. */
    public Ports() {
        this(new Door.Maker());
    }

    public Ports(ChildPool connections) {
        this(new Door.Maker(connections));
    }

    Ports(Door.Maker doors) {
        this(doors, System::nanoTime);
    }

    Ports(Door.Maker doors, LongSupplier nanoTime) {
        this.doors = doors;
        this.nanoTime = nanoTime;
    }

    /** Serves a protocol until {@link #close}, and returns the port, which is chosen here if the address has 0. */
    public int listen(InetSocketAddress address, Protocol protocol, ThreadFactory threads) throws IOException {
        Door door = doors.newDoor();
        Lobby lobby = new Lobby(starters, threads, nanoTime);
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .maxMessagesPerRead(protocol.asksForLogin() ? STRANGERS_PER_TURN : ACCEPTS_PER_TURN))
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
                        Client client = new Client(channel, door, visit, lobby, protocol);
                        CompletableFuture<Void> left = client.start();
                        clients.put(client, left);
                        left.thenRun(() -> clients.remove(client));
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
