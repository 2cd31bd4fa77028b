package io.cutline.server.net;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.ClientPresence;
import io.cutline.net.transport.ChannelWriter;
import io.cutline.net.transport.Strangers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, with blocking calls for its own thread. It holds a bounded number of bytes each way. */
public final class Client {
    /** The patience between two requests. */
    public static final Duration FOREVER = Duration.ofNanos(Long.MAX_VALUE);

    private static final Logger LOG = LoggerFactory.getLogger(Client.class);
    private static final Object END = new Object();
    private static final Object LEAVE = new Object();
    private static final Duration MAX_WRITE_STALL = Duration.ofMinutes(10);
    private static final Duration ASK_SENDER_EVERY = Duration.ofMillis(200);

    /** So much of a body is read ahead even if memory is short, to tell a client that has stalled from one that waits for a thread. */
    private static final long PEEK_BYTES = 1024;

    private final SocketChannel channel;
    private final String address;
    private final ChannelWriter channelWriter;
    private final BlockingQueue<Object> inbox = new LinkedBlockingQueue<>();
    private final Door door;
    private final Lobby lobby;
    private final Protocol protocol;
    private final CompletableFuture<Void> left = new CompletableFuture<>();
    private Optional<Strangers.Visit> visit;
    private volatile Inboxes inboxes;
    private volatile boolean discarded;
    private volatile Runnable cancelWork = () -> {};

    /** Done once the network thread has looked for what follows the last message. */
    private volatile CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

    private ChannelFuture lastWrite;
    private Optional<Sender> sender = Optional.empty();
    private boolean leaving;
    private long leastCut;
    private long requestReadNanos;

    /** When a message last found the inbox empty. None that is there was read earlier. */
    private volatile long filledNanos;

    /** For how long the request at hand waited for a thread. */
    private Duration waited = Duration.ZERO;

    private Presence presence = Presence.SERVED;

    /** Its place in the lobby, from a request's first part until it has a thread or waits for one. */
    private Optional<Lobby.Guest> sending = Optional.empty();

    private long bytesBehindFirst;

    /** Whether the connection's thread has ended. Used on the event loop only. */
    private boolean finished;

    private enum Presence {
        /** It has a thread, or waits for one in the lobby. */
        SERVED,
        MAKING_WAY,
        /** It has no thread, and wants none until something arrives. */
        RESTING
    }

    /** The event by which a codec tells how much it holds of a message that has yet to arrive in full. */
    public record Unfinished(long bytes) {}

    /** A request that holds something while its reply is sent. It is called on the connection's thread. */
    public interface Sender {
        /** Whether the client is keeping it waiting. */
        void setIdle(boolean isIdle);

        /** If not, the connection is dropped. */
        boolean maySend();
    }

    /** @param visit present if the client has yet to log in */
    Client(SocketChannel channel, Door door, Optional<Strangers.Visit> visit, Lobby lobby, Protocol protocol) {
        this.channel = channel;
        this.door = door;
        this.lobby = lobby;
        this.protocol = protocol;
        this.visit = visit;
        inboxes = visit.isPresent() ? door.ofStrangers() : door.ofUsers();
        address = Optional.ofNullable(channel.remoteAddress())
                .map(NetUtil::toSocketAddressString)
                .orElse("");
        channelWriter = new ChannelWriter(channel);
        lastWrite = channel.newSucceededFuture();
        channel.pipeline().addLast(new Receiver());
    }

    /** The next message, which the caller must release. Gives the client up if it stays silent for this long. */
    public Object receive(Duration patience) {
        boolean betweenRequests = patience.equals(FOREVER);
        Object message = leaving && betweenRequests ? inbox.poll() : poll(patience);
        if (message == LEAVE) {
            leaving = true;
            return receive(patience);
        }
        requestReadNanos = betweenRequests ? filledNanos : requestReadNanos;
        // Once some input has been discarded, what follows it must not pass for the rest of a request.
        if (message == null || message == END || discarded) {
            ReferenceCountUtil.release(message);
            throw new ClientGone();
        }
        if (charge(-Inboxes.weight(message)) && !channel.config().isAutoRead()) {
            channel.eventLoop().execute(this::resumeReading);
        }
        return message;
    }

    /** Takes a message over and starts to send it. It first waits for the one before, which is the back-pressure. */
    public void send(Object message) {
        if (!awaitLastWrite()) {
            ReferenceCountUtil.release(message);
            throw new ClientGone();
        }
        lastWrite = channelWriter.send(message);
    }

    /** Waits until the last message has left. */
    public void awaitSent() {
        if (!awaitLastWrite()) {
            throw new ClientGone();
        }
    }

    /** When the request at hand was read from the socket, by the {@link BootClock}. */
    public long requestReadNanos() {
        return requestReadNanos;
    }

    /** Where it connects from. */
    public String address() {
        return address;
    }

    public boolean isEncrypted() {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    /** Stops counting the client as a stranger, if it was one. Drops it if the port has no place left. */
    public void loggedIn() {
        if (visit.isEmpty()) {
            return;
        }
        if (!door.seat(channel)) {
            drop();
            throw new ClientGone();
        }
        visit.get().end();
        visit = Optional.empty();
        synchronized (this) {
            door.ofUsers().charge(this, inboxes.forget(this));
            inboxes = door.ofUsers();
        }
    }

    /** Throws if the connection has closed, so that no more is spent on it. */
    public void requirePresent() {
        if (!channel.isActive()) {
            throw new ClientGone();
        }
    }

    /** As {@link #requirePresent}, also if the end of the connection waited in the socket with the request, as after a pause. */
    public void requireStillAsking() {
        reading.join();
        requirePresent();
    }

    /** Completes once the network thread has looked at its sockets anew. A task that a task schedules runs only after that. */
    private CompletableFuture<Void> nextPoll() {
        CompletableFuture<Void> polled = new CompletableFuture<>();
        try {
            channel.eventLoop()
                    .execute(() -> channel.eventLoop()
                            .schedule(() -> {}, 0, TimeUnit.NANOSECONDS)
                            .addListener(_ -> polled.complete(null)));
        } catch (RejectedExecutionException _) {
            polled.complete(null);
        }
        return polled;
    }

    /** For long work on the connection's thread. Nothing preempts a virtual thread, and other connections need its carrier. */
    @SuppressWarnings("ThreadPriorityCheck")
    public void checkpoint() {
        if (!channel.isActive()) {
            throw ErrorCode.CANCELLED.error("the client has gone");
        }
        Thread.yield();
    }

    /** Names whom {@link #send} works for from now on. */
    public void sendFor(Sender request) {
        sender = Optional.of(request);
    }

    /** It first waits until one more message can be sent at once, since the request is charged no longer while it sends its last. */
    public void stopSendingFor() {
        if (isSending()) {
            awaitLastWrite();
        }
        sender = Optional.empty();
    }

    /** Throws OVERLOADED if the request at hand has waited too long for a thread, and a crowd waits behind it. */
    public void requireTimely() {
        if (lobby.sheds(waited)) {
            throw ErrorCode.OVERLOADED.error(
                    "requests arrive faster than this node can begin them; nothing was applied, try again shortly");
        }
    }

    /**
     * To be asked after each request, by a protocol that keeps nothing between two. If true, {@link Protocol#serve} must return, since
     * another connection needs the thread. This one stays open, and is served again once it has sent more.
     */
    public synchronized boolean makesWay() {
        presence = !leaving && lobby.wantsThreadOf(waited) ? Presence.MAKING_WAY : Presence.SERVED;
        waited = Duration.ZERO;
        return presence == Presence.MAKING_WAY;
    }

    /** Where each request has a session of its own, the connection keeps the oldest cut that the next may read. */
    public long leastCut() {
        return leastCut;
    }

    public void advanceTo(long cutId) {
        leastCut = Math.max(leastCut, cutId);
    }

    public ByteBuf newBuffer() {
        return channel.alloc().buffer(4096);
    }

    /** Names what to run, on a network thread and perhaps many times, once the client has gone. */
    public void whenGone(Runnable cancelWork) {
        this.cancelWork = cancelWork;
    }

    /** From any thread: makes {@link #receive} act as if the client had gone. It can still be sent an answer. */
    void stopReceiving() {
        post(END);
    }

    /** Whether {@link #send} would have to wait. */
    public boolean isSending() {
        return !lastWrite.isDone();
    }

    /** From any thread: closes the connection, which fails a {@link #send} that is waiting. */
    public void drop() {
        channel.close();
    }

    /** From any thread: ends the connection once it has answered what it has been sent. */
    void leaveWhenIdle() {
        post(LEAVE);
    }

    /** Begins to serve the client, before anything has arrived. The future completes when that has ended. */
    synchronized CompletableFuture<Void> start() {
        if (protocol.waitsForRequest()) {
            presence = Presence.RESTING;
        } else {
            lobby.enter(this::serve, false);
        }
        return left;
    }

    private void serve(Duration waitedForThread) {
        synchronized (this) {
            waited = waitedForThread;
            sending = Optional.empty();
        }
        try {
            new ClientPresence(() -> nextPoll().thenApply(_ -> channel.isActive()), () -> !channel.isActive())
                    .run(() -> protocol.serve(this));
        } catch (ClientGone _) {
            LOG.debug("{} has gone", channel.remoteAddress());
        } catch (RuntimeException e) {
            LOG.error("dropping the connection from {}", channel.remoteAddress(), e);
        } finally {
            if (!rest()) {
                end();
            }
        }
    }

    /** False unless it is making way. Otherwise the caller's thread must not touch the client again. */
    private synchronized boolean rest() {
        if (presence != Presence.MAKING_WAY) {
            return false;
        }
        presence = Presence.RESTING;
        wakeIfDue();
        return true;
    }

    private synchronized void post(Object message) {
        put(message);
        wakeIfDue();
    }

    private synchronized void put(Object message) {
        filledNanos = inbox.isEmpty() ? BootClock.nanoTime() : filledNanos;
        inbox.add(message);
        if (sending.isPresent() && waitsAfter(message)) {
            lobby.hasSent(sending.get());
            sending = Optional.empty();
        }
    }

    private synchronized void wakeIfDue() {
        if (presence == Presence.RESTING && !inbox.isEmpty()) {
            presence = Presence.SERVED;
            boolean isSending = inbox.stream().noneMatch(this::waitsAfter);
            sending = Optional.of(lobby.enter(this::serve, isSending)).filter(_ -> isSending);
        }
    }

    /** Whether nothing more need come before the connection has a thread. */
    private boolean waitsAfter(Object message) {
        return message == END || message == LEAVE || !channel.config().isAutoRead() || protocol.awaitsAnswer(message);
    }

    private void end() {
        try {
            awaitLastWrite();
            if (!channel.eventLoop().isShuttingDown()) {
                channel.eventLoop().execute(this::finish);
            }
        } finally {
            left.complete(null);
        }
    }

    /** Closing with input unread would reset the connection and could lose our last words, so it lingers. */
    private void finish() {
        finished = true;
        discardInput();
        if (channel.isActive()) {
            channel.config().setAutoRead(true);
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
                    .addListener(_ -> channel.shutdownOutput());
            channel.eventLoop().schedule(() -> channel.close(), 2, TimeUnit.SECONDS);
        }
    }

    private Object poll(Duration patience) {
        try {
            // A virtual thread's timeout is kept by another thread, which would be woken for each message.
            return patience.equals(FOREVER) ? inbox.take() : inbox.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return END;
        }
    }

    private boolean awaitLastWrite() {
        if (sender.isPresent() && !awaitLastWriteFor(sender.get())) {
            drop();
            return false;
        }
        return lastWrite.awaitUninterruptibly(MAX_WRITE_STALL.toMillis()) && lastWrite.isSuccess();
    }

    private boolean awaitLastWriteFor(Sender request) {
        long waits = 0;
        try {
            for (; request.maySend() && waits < MAX_WRITE_STALL.toMillis() / ASK_SENDER_EVERY.toMillis(); waits++) {
                if (lastWrite.awaitUninterruptibly(ASK_SENDER_EVERY.toMillis())) {
                    return true;
                }
                request.setIdle(true);
            }
            return false;
        } finally {
            if (waits > 0) {
                request.setIdle(false);
            }
        }
    }

    private void resumeReading() {
        if (charge(0)) {
            channel.config().setAutoRead(true);
        }
    }

    /** A single try could come just before the work that it should stop. */
    private void cancelUntilFinished() {
        if (!finished) {
            cancelWork.run();
            channel.eventLoop().schedule(this::cancelUntilFinished, 100, TimeUnit.MILLISECONDS);
        }
    }

    /** Counts a message that comes or goes, and says whether the connection may read more. */
    private synchronized boolean charge(long bytes) {
        return discarded || inboxes.charge(this, bytes);
    }

    /** From any thread: frees the inbox, and keeps it empty. */
    private synchronized void discardInput() {
        discarded = true;
        inboxes.forget(this);
        door.ofCodecs().forget(this);
        for (Object message = inbox.poll(); message != null; message = inbox.poll()) {
            ReferenceCountUtil.release(message);
        }
        stopReceiving();
    }

    /** Reading stops before the message can be taken, so that whoever takes it sees that it has stopped. */
    private synchronized void enqueue(Object message) {
        if (discarded) {
            ReferenceCountUtil.release(message);
            return;
        }
        long weight = Inboxes.weight(message);
        bytesBehindFirst = inbox.isEmpty() ? 0 : bytesBehindFirst + weight;
        boolean mayHaveStalled =
                (presence == Presence.RESTING || sending.isPresent()) && bytesBehindFirst <= PEEK_BYTES;
        if (!charge(weight) && !mayHaveStalled) {
            channel.config().setAutoRead(false);
        }
        put(message);
    }

    private synchronized void note(Unfinished unfinished) {
        door.ofCodecs().forget(this);
        door.ofCodecs().charge(this, discarded ? 0 : unfinished.bytes());
    }

    private static void dropExcess(Inboxes of) {
        of.excess().ifPresent(fullest -> {
            fullest.discardInput();
            fullest.drop();
        });
    }

    private final class Receiver extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            reading = nextPoll();
            enqueue(message);
            dropExcess(inboxes);
        }

        /** Only now is it known whether a request came whole. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            wakeIfDue();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof Unfinished unfinished) {
                note(unfinished);
                dropExcess(door.ofCodecs());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            post(END);
            cancelUntilFinished();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("the connection from {} broke", channel.remoteAddress(), cause);
            context.close();
        }
    }
}
