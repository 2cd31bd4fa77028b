package io.cutline.harness.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Relays the traffic between local nodes, so that it can be held up without privileges. Each ordered pair of nodes has
 * a loopback address of its own, which is how a relay knows who is calling. Thread-safe.
 *
 * <p>It works on byte streams and not on packets. So a cut link delivers everything late, as TCP does after a
 * partition, and a lost packet is the wait for its retransmission.
 */
public final class Links {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int PACKET_BYTES = 1_500;
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration RETRANSMISSION = Duration.ofMillis(200);

    private final int nodes;
    private final Map<Direction, Condition> conditions = new ConcurrentHashMap<>();

    /** What happens to the bytes that go one way between two nodes. */
    public sealed interface Condition {
        record Cut() implements Condition {}

        /** Bytes that queue behind others wait up to twice as long. */
        record Slow(Duration delay) implements Condition {}

        /** Every byte takes just this long, however many are on their way. */
        record Late(Duration delay) implements Condition {}

        /** @param share of the reads that wait for a retransmission, and of those that then wait twice as long again */
        record Lossy(double share) implements Condition {}

        /**
         * All links that are given the same instance share its rate.
         *
         * @param busyUntil when the bytes taken so far will have passed, by {@link System#nanoTime}
         */
        record Narrow(long bitsPerSecond, AtomicLong busyUntil) implements Condition {
            public Narrow(long bitsPerSecond) {
                this(bitsPerSecond, new AtomicLong(System.nanoTime()));
            }

            /** Gives when these bytes will have passed. */
            long take(int bytes) {
                long nanos = Duration.ofSeconds((long) Byte.SIZE * bytes).toNanos() / bitsPerSecond;
                return busyUntil.updateAndGet(until -> Math.max(until, System.nanoTime()) + nanos);
            }
        }
    }

    private record Direction(int from, int to) {}

    Links(int nodes) {
        this.nodes = nodes;
    }

    /** Linux answers on all of 127.0.0.0/8, and macOS does not. */
    static boolean available() {
        try (var _ = new ServerSocket(0, 1, InetAddress.getByName(address(0, 1)))) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Where one node reaches another. */
    static String address(int from, int to) {
        return "127.1.%d.%d".formatted(from + 1, to + 1);
    }

    public void set(int from, int to, Condition condition) {
        conditions.put(new Direction(from, to), condition);
    }

    public void heal() {
        conditions.clear();
    }

    /** Takes calls for a node for as long as its process lives, so that a dead node refuses them as usual. */
    void open(int to, int port, Process process) throws IOException {
        for (int from = 0; from < nodes; from++) {
            var listener = new ServerSocket(port, 0, InetAddress.getByName(address(from, to)));
            var direction = new Direction(from, to);
            Thread.ofPlatform().daemon().start(() -> accept(listener, direction));
            process.onExit().thenRun(() -> close(listener));
        }
    }

    private void accept(ServerSocket listener, Direction direction) {
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                Thread.ofPlatform().daemon().start(() -> connect(caller, direction));
            } catch (IOException _) {
                close(listener);
            }
        }
    }

    private void connect(Socket caller, Direction direction) {
        try (var called = new Socket(InetAddress.getLoopbackAddress(), caller.getLocalPort())) {
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> relay(called, caller, new Direction(direction.to, direction.from)));
            relay(caller, called, direction);
        } catch (IOException _) {
            close(caller);
        }
    }

    private void relay(Socket source, Socket sink, Direction direction) {
        byte[] chunk = new byte[CHUNK_BYTES];
        CompletableFuture<Void> onTheirWay = CompletableFuture.completedFuture(null);
        try (source;
                sink) {
            sink.setTcpNoDelay(true);
            while (true) {
                // Connections take turns on a narrow link, as their packets would.
                int most = conditions.get(direction) instanceof Condition.Narrow ? PACKET_BYTES : CHUNK_BYTES;
                int length = source.getInputStream().read(chunk, 0, most);
                holdUp(direction, Math.max(0, length));
                if (length >= 0 && conditions.get(direction) instanceof Condition.Late(Duration delay)) {
                    long due = System.nanoTime() + delay.toNanos();
                    byte[] bytes = Arrays.copyOf(chunk, length);
                    onTheirWay = onTheirWay.thenRunAsync(() -> deliver(bytes, due, sink), Thread::startVirtualThread);
                    continue;
                }
                onTheirWay.join();
                if (length < 0) {
                    return;
                }
                sink.getOutputStream().write(chunk, 0, length);
            }
        } catch (IOException _) {
            // One end has gone, and closing both tells the other.
        }
    }

    private static void deliver(byte[] bytes, long due, Socket sink) {
        sleepUntil(due);
        try {
            sink.getOutputStream().write(bytes);
        } catch (IOException _) {
            close(sink);
        }
    }

    private void holdUp(Direction direction, int bytes) {
        while (conditions.get(direction) instanceof Condition.Cut) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        switch (conditions.get(direction)) {
            case Condition.Slow(Duration delay) -> LockSupport.parkNanos(delay.toNanos());
            case Condition.Lossy lossy -> awaitRetransmissions(direction, lossy);
            case Condition.Narrow narrow -> sleepUntil(narrow.take(bytes));
            case null, default -> {}
        }
    }

    private void awaitRetransmissions(Direction direction, Condition.Lossy lossy) {
        for (long rounds = 1; ThreadLocalRandom.current().nextDouble() < lossy.share(); rounds *= 2) {
            for (long round = 0; round < rounds && lossy.equals(conditions.get(direction)); round++) {
                LockSupport.parkNanos(RETRANSMISSION.toNanos());
            }
        }
    }

    private static void sleepUntil(long nanoTime) {
        while (System.nanoTime() < nanoTime) {
            LockSupport.parkNanos(nanoTime - System.nanoTime());
        }
    }

    private static void close(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
