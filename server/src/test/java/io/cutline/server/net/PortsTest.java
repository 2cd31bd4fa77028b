package io.cutline.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PortsTest {
    private static final InetAddress HERE = InetAddress.getLoopbackAddress();

    @Test
    void threadsThatAreSlowToStartHoldUpNoOtherConnection() throws IOException {
        CompletableFuture<Void> mayStart = new CompletableFuture<>();
        Semaphore made = new Semaphore(0);
        AtomicBoolean first = new AtomicBoolean(true);
        ThreadFactory slowButTheFirst = task -> {
            boolean prompt = first.getAndSet(false);
            made.release();
            return new Thread(task) {
                @Override
                public void start() {
                    if (!prompt) {
                        mayStart.join();
                    }
                    super.start();
                }
            };
        };
        Protocol echo = client -> {
            while (true) {
                client.send(client.receive(Client.FOREVER));
            }
        };
        try (Ports ports = new Ports()) {
            int port = ports.listen(new InetSocketAddress(HERE, 0), echo, slowButTheFirst);
            try (Socket early = new Socket(HERE, port)) {
                early.setSoTimeout(20_000);
                early.getOutputStream().write(1);
                assertThat(early.getInputStream().read()).isEqualTo(1);
                // Enough to reach every event loop.
                for (int i = 0; i < 4; i++) {
                    new Socket(HERE, port).close();
                }
                assertThat(CompletableFuture.runAsync(() -> made.acquireUninterruptibly(5), Thread::startVirtualThread))
                        .succeedsWithin(Duration.ofSeconds(20));
                early.getOutputStream().write(2);
                assertThat(early.getInputStream().read()).isEqualTo(2);
            } finally {
                mayStart.complete(null);
            }
        }
    }

    @Test
    void drainingAnswersWhatHasArrivedAndEndsIdleConnections() throws IOException {
        Semaphore arrived = new Semaphore(0);
        Semaphore mayAnswer = new Semaphore(1);
        Protocol echo = client -> {
            while (true) {
                Object request = client.receive(Client.FOREVER);
                arrived.release();
                mayAnswer.acquireUninterruptibly();
                client.send(request);
            }
        };
        try (Ports ports = new Ports()) {
            int port = ports.listen(
                    new InetSocketAddress(HERE, 0),
                    echo,
                    Thread.ofPlatform().daemon().factory());
            try (Socket idle = new Socket(HERE, port);
                    Socket busy = new Socket(HERE, port)) {
                idle.getOutputStream().write(1);
                assertThat(idle.getInputStream().read()).isEqualTo(1);
                busy.getOutputStream().write(2);
                arrived.acquireUninterruptibly(2);

                CompletableFuture<Void> drained =
                        CompletableFuture.runAsync(() -> ports.drain(Duration.ofHours(1)), Thread::startVirtualThread);
                idle.setSoTimeout(60_000);
                assertThat(idle.getInputStream().read()).isEqualTo(-1);
                assertThatThrownBy(() -> new Socket(HERE, port).close()).isInstanceOf(ConnectException.class);
                assertThat(drained).isNotDone();

                mayAnswer.release();
                assertThat(drained).succeedsWithin(Duration.ofMinutes(1));
                assertThat(busy.getInputStream().readAllBytes()).containsExactly(2);
            }
        }
    }
}
