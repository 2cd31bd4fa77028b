package io.cutline.net.transport;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.WireLevel;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The transport of a real node. It listens from the moment that it is made. */
public final class NettyTransport implements AddressedTransport, AutoCloseable {
    public static final int WIRE_VERSION = Frame.WIRE_VERSION;

    /** How every build begins to say that it refuses a caller of another version. */
    public static final String OTHER_VERSION = "it speaks version ";

    /** {@code node} is absent for a seed, whose name is not known yet. */
    private record Route(Optional<String> node, String address, Rpc.Lane lane) {}

    private final String self;
    private final Optional<PeerTls> tls;
    private final HostNames hosts;
    private final Services services;
    private final CompositeMeterRegistry meters = new CompositeMeterRegistry();
    private final Map<Rpc.Lane, EventLoopGroup> threads = new EnumMap<>(Rpc.Lane.class);
    private final Map<String, String> addresses = new ConcurrentHashMap<>();
    private final Map<Route, Outbound> connections = new ConcurrentHashMap<>();
    private final AtomicLong lastCallId = new AtomicLong();
    private final Strangers strangers = new Strangers();

    /** Accepts connections, and has them until they have said hello. So no stranger's work delays a peer's messages. */
    private final EventLoopGroup door =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("net-door", true), NioIoHandler.newFactory());

    private final Channel listener;
    private final long clock;
    private volatile Consumer<ClockReading> clocks = _ -> {};
    private volatile Consumer<String> closures = _ -> {};

    /** In clear, and for any caller. */
    public NettyTransport(String self, InetSocketAddress bind) throws IOException {
        this(self, bind, Optional.empty());
    }

    public NettyTransport(String self, InetSocketAddress bind, Optional<PeerTls> tls) throws IOException {
        this(self, bind, tls, WireLevel.ofProcess());
    }

    /** @param level is told to the cluster's other nodes with every call and reply, and is raised by theirs */
    public NettyTransport(String self, InetSocketAddress bind, Optional<PeerTls> tls, WireLevel level)
            throws IOException {
        this(self, bind, tls, level, InetAddress::getByName);
    }

    NettyTransport(
            String self, InetSocketAddress bind, Optional<PeerTls> tls, WireLevel level, HostNames.Resolver resolver)
            throws IOException {
        this.hosts = new HostNames(resolver);
        this.tls = tls;
        services = new Services(level);
        this.self = self;
        clock = BootClock.idOf(self);
        int busyLaneThreads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 3);
        for (Rpc.Lane lane : Rpc.Lane.values()) {
            int count = lane == Rpc.Lane.QUERY || lane == Rpc.Lane.WRITE ? busyLaneThreads : 1;
            String name = "net-" + lane.name().toLowerCase(Locale.ROOT);
            threads.put(
                    lane,
                    new MultiThreadIoEventLoopGroup(
                            count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory()));
        }
        ChannelFuture bound = new ServerBootstrap()
                .group(door)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        tls.ifPresent(peers -> peers.answerOn(channel));
                        new Inbound(self, clock, services, threads).attachTo(channel, strangers.add(channel));
                    }
                })
                .bind(bind)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + bind + ": " + bound.cause().getMessage(), bound.cause());
        }
        listener = bound.channel();
    }

    /** The port in use, which the system chose if the address had 0. */
    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public WireLevel level() {
        return services.level();
    }

    @Override
    public void learn(String node, String address) {
        addresses.put(node, address);
    }

    @Override
    public void learnIfUnknown(String node, String address) {
        addresses.putIfAbsent(node, address);
    }

    /** From now on, the listener is told of each peer's reply, on a network thread and before the caller is. */
    public void tellOfClocks(Consumer<ClockReading> listener) {
        clocks = listener;
    }

    /** From now on, the listener is told of each node that closes a connection from this one, on a network thread. */
    public void tellOfClosures(Consumer<String> listener) {
        closures = listener;
    }

    @Override
    public void joinCluster(UUID cluster) {
        services.joinCluster(cluster);
    }

    @Override
    public void joinHistory(long history) {
        services.joinHistory(history);
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        services.add(new Services.Service<>(rpc, handler, meters.counter("cutline.calls", "call", rpc.name())));
    }

    /** Counts there, by name, the calls that it answers from now on. */
    public void countCallsIn(MeterRegistry registry) {
        meters.add(registry);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        if (node.equals(self)) {
            return guarded(node, reply -> callSelf(rpc, request, timeout, reply));
        }
        String address = addresses.get(node);
        if (address == null) {
            return CompletableFuture.failedFuture(new NoReply(node, "its address is not known"));
        }
        return guarded(
                node, reply -> send(new Route(Optional.of(node), address, rpc.lane()), rpc, request, timeout, reply));
    }

    @Override
    public <Q, R> CompletableFuture<R> callAddress(String address, Rpc<Q, R> rpc, Q request, Duration timeout) {
        return guarded(
                address, reply -> send(new Route(Optional.empty(), address, rpc.lane()), rpc, request, timeout, reply));
    }

    private static <R> CompletableFuture<R> guarded(String node, Consumer<CompletableFuture<R>> call) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        try {
            call.accept(reply);
        } catch (RejectedExecutionException e) {
            reply.completeExceptionally(new NoReply(node, "this node is stopping"));
        } catch (RuntimeException e) {
            reply.completeExceptionally(CutlineException.of(e));
        }
        return reply;
    }

    private <Q, R> void send(Route route, Rpc<Q, R> rpc, Q request, Duration timeout, CompletableFuture<R> reply) {
        long id = lastCallId.incrementAndGet();
        ByteBuf frame = new Frame.Request(
                        id,
                        route.node().flatMap(_ -> services.cluster()),
                        rpc.name(),
                        services.history(),
                        Frame.told(level()))
                .encode(out -> rpc.request().write(out, request));
        connections
                .compute(
                        route,
                        (_, open) -> open == null
                                ? connect(route, 1)
                                : open.isClosed() ? connect(route, open.nextPatience()) : open)
                .send(new OpenCalls.Call<>(id, rpc, reply, timeout), frame);
    }

    private Outbound connect(Route route, int patience) {
        int colon = route.address().lastIndexOf(':');
        int port = Integer.parseInt(route.address().substring(colon + 1));
        Frame.Hello hello = new Frame.Hello(Frame.WIRE_VERSION, self, route.node(), route.lane());
        Outbound connection = new Outbound(
                route.node().orElse(route.address()),
                threads.get(route.lane()).next(),
                hello,
                level(),
                reading -> clocks.accept(reading),
                () -> route.node().ifPresent(closures),
                patience);
        connection.connect(
                hosts.lookUp(route.address().substring(0, colon)).thenApply(host -> new InetSocketAddress(host, port)),
                tls);
        return connection;
    }

    @SuppressWarnings("unchecked")
    private <Q, R> void callSelf(Rpc<Q, R> rpc, Q request, Duration timeout, CompletableFuture<R> reply) {
        Services.Service<Q, R> service = (Services.Service<Q, R>)
                services.find(rpc.name()).orElseThrow(() -> new NoReply(self, "it is not ready"));
        EventLoop thread = threads.get(rpc.lane()).next();
        thread.execute(() -> {
            Future<?> timer = thread.schedule(
                    () -> reply.completeExceptionally(new NoReply(self, "timed out")),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
            CompletableFuture<R> answer = service.start(self, () -> request);
            answer.whenComplete((value, failure) -> {
                if (failure == null) {
                    reply.complete(value);
                } else {
                    reply.completeExceptionally(service.forCaller(failure));
                }
            });
            reply.whenComplete((_, _) -> {
                timer.cancel(false);
                answer.cancel(false);
            });
        });
    }

    @Override
    public void close() {
        List<EventLoopGroup> all =
                Stream.concat(Stream.of(door), threads.values().stream()).toList();
        all.forEach(group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS));
        all.forEach(group -> group.terminationFuture().awaitUninterruptibly(5, TimeUnit.SECONDS));
    }
}
