package io.cutline.harness.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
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
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration RETRANSMISSION = Duration.ofMillis(200);

    private final int nodes;
    private final Map<Direction, Condition> conditions = new ConcurrentHashMap<>();

    /** What happens to the bytes that go one way between two nodes. */
    public sealed interface Condition {
        record Cut() implements Condition {}

        /** Bytes that queue behind others wait up to twice as long. */
        record Slow(Duration delay) implements Condition {}

        /** @param share of the reads that wait for a retransmission */
        record Lossy(double share) implements Condition {}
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
        try (source;
                sink) {
            sink.setTcpNoDelay(true);
            while (true) {
                int length = source.getInputStream().read(chunk);
                holdUp(direction);
                if (length < 0) {
                    return;
                }
                sink.getOutputStream().write(chunk, 0, length);
            }
        } catch (IOException _) {
            // One end has gone, and closing both tells the other.
        }
    }

    private void holdUp(Direction direction) {
        while (conditions.get(direction) instanceof Condition.Cut) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        Duration wait = switch (conditions.get(direction)) {
            case Condition.Slow(Duration delay) -> delay;
            case Condition.Lossy(double share) when ThreadLocalRandom.current().nextDouble() < share -> RETRANSMISSION;
            case null, default -> Duration.ZERO;
        };
        LockSupport.parkNanos(wait.toNanos());
    }

    private static void close(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
