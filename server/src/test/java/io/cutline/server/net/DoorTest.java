package io.cutline.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.net.transport.Strangers;
import io.cutline.server.http.Authenticator;
import io.cutline.server.http.HttpProtocol;
import io.cutline.server.http.Router;
import io.cutline.server.security.AuditLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the connections to a port can hold between them. */
class DoorTest {
    private static final InetAddress HERE = InetAddress.getLoopbackAddress();
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int FILES = 8;

    private final ChildPool pool = MemoryPool.alone(MemoryUse.CONNECTIONS, Long.MAX_VALUE);
    private final Ports ports = new Ports(new Door.Maker(pool, 16 << 20, FILES));
    private final List<Socket> sockets = new ArrayList<>();
    private final Queue<Client> served = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> over = new CompletableFuture<>();

    @AfterEach
    void close() throws IOException {
        over.complete(null);
        for (Socket socket : sockets) {
            socket.close();
        }
        ports.close();
    }

    @Test
    void strangersPushOutOnlyEachOther() throws IOException {
        int port = listen(true, this::echoAfterLogin);
        Socket user = connect(port);
        assertThat(isEchoed(user)).isTrue();
        for (int i = 0; i < Strangers.MOST + 20; i++) {
            connect(port);
        }
        await().atMost(PATIENCE)
                .until(() -> served.size() == 1 + Strangers.MOST + 20 && present() == 1 + Strangers.MOST);
        assertThat(isEchoed(user)).isTrue();
        assertThat(isEchoed(connect(port))).isTrue();
    }

    @Test
    void clientsOfAllPortsLeaveHalfOfTheFiles() throws IOException {
        int open = listen(false, this::echoAfterLogin);
        int locked = listen(true, this::echoAfterLogin);
        for (int i = 0; i < FILES / 2; i++) {
            assertThat(isEchoed(connect(i % 2 == 0 ? open : locked))).isTrue();
        }
        assertThat(isEchoed(connect(open))).isFalse();
        assertThat(isEchoed(connect(locked))).isFalse();
        sockets.getFirst().close();
        await().atMost(PATIENCE).until(() -> isEchoed(connect(locked)));
    }

    /** Each of these requests is 1 KB of text and 25 KB of heap, and strangers may hold 1 MB of it here. */
    @Test
    void requestsThatWaitAreWeighedWithTheirHeadersAndBoundedInTotal() throws IOException {
        int port = listen(true, _ -> over.join(), () -> List.of(new HttpServerCodec()));
        byte[] request = ("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(190) + "\r\n").getBytes(StandardCharsets.US_ASCII);
        for (int i = 0; i < 100; i++) {
            connect(port).getOutputStream().write(request);
        }
        await().atMost(PATIENCE).until(() -> served.size() == 100 && present() <= 42);
        assertThat(present()).isGreaterThan(30);
    }

    @Test
    void headsThatNeverEndAreBoundedInTotalAndTheLargestGoFirst() throws IOException {
        var http = new HttpProtocol(
                new Router(), new Budget(1 << 20), new SimpleMeterRegistry(), new Authenticator.Open(), AuditLog.OFF);
        int port = listen(true, _ -> over.join(), http::codecs);
        connect(port).getOutputStream().write("GET / HTTP/1.1\r\na:b\r\nc:d\r\n".getBytes(StandardCharsets.US_ASCII));
        await().atMost(PATIENCE).until(() -> served.size() == 1);
        byte[] start = ("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(190)).getBytes(StandardCharsets.US_ASCII);
        for (int i = 0; i < 100; i++) {
            connect(port).getOutputStream().write(start);
        }
        await().atMost(PATIENCE).until(() -> served.size() == 101 && present() <= 44);
        assertThat(present()).isGreaterThan(30);
        assertThat(isPresent(served.element())).isTrue();
    }

    @Test
    void whatHasBeenReadCountsInThePoolUntilItsConnectionEnds() throws IOException {
        connect(listen(false, _ -> over.join())).getOutputStream().write(new byte[10_000]);
        await().atMost(PATIENCE).until(() -> pool.usedBytes() >= 10_000);

        over.complete(null);
        await().atMost(PATIENCE).until(() -> pool.usedBytes() == 0);
    }

    private void echoAfterLogin(Client client) {
        while (true) {
            Object message = client.receive(Client.FOREVER);
            client.loggedIn();
            client.send(message);
        }
    }

    private int listen(boolean locked, Protocol talk, ChannelHandlerMaker... codecs) throws IOException {
        Protocol protocol = new Protocol() {
            @Override
            public List<ChannelHandler> codecs() {
                return Stream.of(codecs).flatMap(maker -> maker.make().stream()).toList();
            }

            @Override
            public boolean asksForLogin() {
                return locked;
            }

            @Override
            public void serve(Client client) {
                served.add(client);
                talk.serve(client);
            }
        };
        return ports.listen(
                new InetSocketAddress(HERE, 0), protocol, Thread.ofVirtual().factory());
    }

    private interface ChannelHandlerMaker {
        List<ChannelHandler> make();
    }

    private long present() {
        return served.stream().filter(DoorTest::isPresent).count();
    }

    private static boolean isPresent(Client client) {
        try {
            client.requirePresent();
            return true;
        } catch (ClientGone _) {
            return false;
        }
    }

    private Socket connect(int port) throws IOException {
        Socket socket = new Socket(HERE, port);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        sockets.add(socket);
        return socket;
    }

    private static boolean isEchoed(Socket socket) throws IOException {
        try {
            socket.getOutputStream().write(1);
            return socket.getInputStream().read() == 1;
        } catch (SocketException _) {
            return false;
        }
    }
}
