package io.cutline.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.server.http.Authenticator;
import io.cutline.server.http.HttpProtocol;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Router;
import io.cutline.server.security.AuditLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** HTTP on a node that is too busy to start threads: one runs only when the test says so. */
class LobbyTest {
    private static final InetAddress HERE = InetAddress.getLoopbackAddress();
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final AtomicLong nanos = new AtomicLong();
    private final Ports ports = new Ports(new Door.Maker(), nanos::get);
    private final BlockingQueue<Runnable> unstarted = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private final AtomicInteger written = new AtomicInteger();
    private volatile boolean busy = true;
    private int port;

    @BeforeEach
    void listen() throws IOException {
        Router router = new Router();
        router.add("POST", "/read", _ -> Reply.acknowledged());
        router.shedding().add("POST", "/write", _ -> {
            written.incrementAndGet();
            return Reply.acknowledged();
        });
        var http = new HttpProtocol(
                router, new Budget(1 << 20), new SimpleMeterRegistry(), new Authenticator.Open(), AuditLog.OFF);
        port = ports.listen(
                new InetSocketAddress(HERE, 0), http, work -> new Thread(busy ? () -> unstarted.add(work) : work));
    }

    @AfterEach
    void close() throws IOException {
        IOUtils.close(sockets);
        ports.close();
    }

    @Test
    void connectionsThatHaveWaitedShareAThreadAndStayOpen() throws IOException {
        // One that has sent nothing must not take the thread.
        sockets.add(new Socket(HERE, port));
        List<Socket> waiting = connect(10, "/write");
        startThreadAfter(Duration.ofSeconds(5));
        for (Socket socket : waiting) {
            assertThat(status(socket)).isEqualTo(200);
        }

        busy = false;
        for (Socket socket : waiting) {
            send(socket, "/write");
            assertThat(status(socket)).isEqualTo(200);
        }
    }

    @Test
    void requestsThatAreHalfSentHoldUpNoWholeOne() throws IOException {
        List<Socket> halfSent = connectAndSend(10, "POST /read HTTP/1.1\r\nContent-Length: 2\r\n\r\n{");
        Socket whole = connect(1, "/read").getFirst();
        startThreadAfter(Duration.ofSeconds(1));
        assertThat(status(whole)).isEqualTo(200);

        for (Socket socket : halfSent) {
            startThreadAfter(Duration.ZERO);
            socket.getOutputStream().write('}');
        }
        for (Socket socket : halfSent) {
            assertThat(status(socket)).isEqualTo(200);
        }
    }

    @Test
    void aClientThatWaitsToBeAskedForItsBodyIsNotLeftBehind() throws IOException {
        connectAndSend(3, "POST /read HTTP/1.1\r\nContent-Length: 2\r\n\r\n{");
        Socket polite = connectAndSend(1, "POST /read HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n")
                .getFirst();
        startThreadAfter(Duration.ofSeconds(1));
        assertThat(new String(polite.getInputStream().readNBytes(12), StandardCharsets.US_ASCII))
                .isEqualTo("HTTP/1.1 100");
    }

    @Test
    void aRequestThatHasComeWholeAtLastPassesThoseThatHaveNot() {
        List<String> served = new ArrayList<>();
        Lobby lobby = new Lobby(Runnable::run, work -> new Thread(() -> unstarted.add(work)), nanos::get);
        lobby.enter(_ -> served.add("stalled"), true);
        Lobby.Guest slow = lobby.enter(_ -> served.add("slow"), true);
        lobby.enter(_ -> served.add("quick"), false);
        lobby.hasSent(slow);
        await().atMost(PATIENCE).until(() -> !unstarted.isEmpty());
        unstarted.remove().run();
        assertThat(served).containsExactly("quick", "slow", "stalled");
    }

    @Test
    void theTimeThatClientsTakeToSendIsNoWaitAndMakesNoCrowd() {
        List<Duration> waits = new ArrayList<>();
        Lobby lobby = new Lobby(Runnable::run, work -> new Thread(() -> unstarted.add(work)), nanos::get);
        List<Lobby.Guest> guests = new ArrayList<>();
        for (int i = 0; i <= Lobby.CROWD; i++) {
            guests.add(lobby.enter(waits::add, true));
        }
        nanos.addAndGet(Duration.ofSeconds(5).toNanos());
        lobby.hasSent(guests.getFirst());
        assertThat(lobby.sheds(Duration.ofSeconds(2))).isFalse();

        nanos.addAndGet(Duration.ofMillis(7).toNanos());
        await().atMost(PATIENCE).until(() -> !unstarted.isEmpty());
        unstarted.remove().run();
        assertThat(waits.removeFirst()).isEqualTo(Duration.ofMillis(7));
        assertThat(waits).hasSize(Lobby.CROWD).containsOnly(Duration.ZERO);
    }

    @Test
    void overdueWritesAreRefusedWhileACrowdWaitsButNothingElseIs() throws IOException {
        List<Socket> overdue = connect(20, "/write");
        Socket reader = connect(1, "/read").getFirst();
        List<Socket> rest = connect(Lobby.CROWD, "/write");
        startThreadAfter(Duration.ofMillis(1500));

        for (Socket socket : overdue) {
            assertThat(status(socket)).isEqualTo(429);
        }
        assertThat(status(reader)).isEqualTo(200);
        for (Socket socket : rest) {
            assertThat(status(socket)).isEqualTo(200);
        }
        assertThat(written).hasValue(rest.size());
    }

    @Test
    void aConnectionThatWasThereBeforeKeepsItsThread() throws IOException {
        Socket early = connect(1, "/write").getFirst();
        startThreadAfter(Duration.ZERO);
        assertThat(status(early)).isEqualTo(200);

        connect(10, "/write");
        nanos.addAndGet(Duration.ofSeconds(5).toNanos());
        for (int i = 0; i < 3; i++) {
            send(early, "/write");
            assertThat(status(early)).isEqualTo(200);
        }
        assertThat(written).hasValue(4);
    }

    @Test
    void whileWritesQueueOnAStarvedNodeFewThreadsAreStartedUnlessTheQueueStops() {
        AtomicInteger starts = new AtomicInteger();
        Lobby lobby = lobbyWhereAStartTakes(Duration.ofMillis(5), starts);
        enterCrowd(lobby);
        assertThat(starts).as("for requests that are no writes").hasValue(Lobby.CROWD);

        assertThat(lobby.sheds(Duration.ofMillis(200))).isFalse();
        enterCrowd(lobby);
        assertThat(starts).hasValue(Lobby.CROWD);

        nanos.addAndGet(Duration.ofMillis(900).toNanos());
        await().atMost(PATIENCE).until(() -> starts.get() >= 2 * Lobby.CROWD);
    }

    @Test
    void whereCoresAreIdleEveryWriteGetsAThread() {
        AtomicInteger starts = new AtomicInteger();
        Lobby lobby = lobbyWhereAStartTakes(Duration.ofNanos(100_000), starts);
        enterCrowd(lobby);
        assertThat(lobby.sheds(Duration.ofMillis(200))).isFalse();
        enterCrowd(lobby);
        assertThat(starts).hasValue(2 * Lobby.CROWD);
    }

    @Test
    void whereStartsAreSlowThoseWhoAreStillSendingGetFewThreads() {
        AtomicInteger starts = new AtomicInteger();
        Lobby lobby = lobbyWhereAStartTakes(Duration.ofMillis(20), starts);
        List<Lobby.Guest> guests = new ArrayList<>();
        for (int i = 0; i < Lobby.CROWD; i++) {
            guests.add(lobby.enter(_ -> {}, true));
        }
        assertThat(starts).hasValue(1);
        lobby.hasSent(guests.getLast());
        assertThat(starts).hasValueGreaterThan(1);
    }

    /** Its threads serve nobody. */
    private Lobby lobbyWhereAStartTakes(Duration time, AtomicInteger starts) {
        return new Lobby(
                Runnable::run,
                _ -> {
                    starts.incrementAndGet();
                    nanos.addAndGet(time.toNanos());
                    return Thread.ofVirtual().unstarted(() -> {});
                },
                nanos::get);
    }

    private static void enterCrowd(Lobby lobby) {
        for (int i = 0; i < Lobby.CROWD; i++) {
            lobby.enter(_ -> {}, false);
        }
    }

    @Test
    void drainingEndsConnectionsThatHaveNoThread() throws IOException {
        List<Socket> waiting = connect(2, "/read");
        startThreadAfter(Duration.ofSeconds(1));
        for (Socket socket : waiting) {
            assertThat(status(socket)).isEqualTo(200);
        }

        busy = false;
        assertThat(CompletableFuture.runAsync(() -> ports.drain(Duration.ofHours(1)), Thread::startVirtualThread))
                .succeedsWithin(PATIENCE);
        for (Socket socket : waiting) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    private List<Socket> connect(int count, String path) throws IOException {
        return connectAndSend(count, request(path));
    }

    /** Returns once they all wait in the lobby. */
    private List<Socket> connectAndSend(int count, String text) throws IOException {
        int expected = unstarted.size() + count;
        List<Socket> made = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Socket socket = new Socket(HERE, port);
            sockets.add(socket);
            made.add(socket);
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
        }
        await().atMost(PATIENCE).until(() -> unstarted.size() == expected);
        return made;
    }

    private void startThreadAfter(Duration delay) {
        nanos.addAndGet(delay.toNanos());
        await().atMost(PATIENCE).until(() -> !unstarted.isEmpty());
        Thread.startVirtualThread(unstarted.remove());
    }

    private static void send(Socket socket, String path) throws IOException {
        socket.getOutputStream().write(request(path).getBytes(StandardCharsets.US_ASCII));
    }

    private static String request(String path) {
        return "POST %s HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}".formatted(path);
    }

    /** Reads a whole reply. */
    private static int status(Socket socket) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head.append((char) next);
        }
        socket.getInputStream().skipNBytes(Long.parseLong(head.toString().replaceAll("(?s).*length: (\\d+).*", "$1")));
        return Integer.parseInt(head.substring(9, 12));
    }
}
