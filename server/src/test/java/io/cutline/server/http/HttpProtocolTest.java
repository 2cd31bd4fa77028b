package io.cutline.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.cutline.core.CutlineException;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.server.FakeSessions;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.rest.SqlEndpoint;
import io.cutline.server.security.AuditLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP by hand, against small endpoints and {@code /_sql} over fake sessions. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpProtocolTest {
    private final FakeSessions sessions = new FakeSessions();
    private volatile LongSupplier clock = System::nanoTime;
    private final Budget budget =
            new Budget(MemoryPool.alone(MemoryUse.HTTP_REQUESTS, 1 << 20), () -> clock.getAsLong());
    private final Ports ports = new Ports();
    private final CompletableFuture<Void> gate = new CompletableFuture<>();
    private int port;
    private Socket socket;

    @BeforeEach
    void listen() throws IOException {
        Router router = new Router();
        router.add("POST", "/echo", request -> text(new String(request.body(), StandardCharsets.UTF_8)), "known");
        router.add("GET", "/{name}", request -> text(request.segment("name")));
        router.add("POST", "/wait", _ -> gate.thenApply(_ -> text("waited")).join());
        router.add(
                "POST",
                "/long",
                _ -> new Reply.Streamed(200, json -> {
                    for (int i = 0; i < 1 << 16; i++) {
                        json.writeString("x".repeat(1 << 10));
                    }
                }));
        router.add("GET", "/listing/{items}", request -> {
            ArrayNode items = Json.MAPPER.createArrayNode();
            IntStream.range(0, Integer.parseInt(request.segment("items"))).forEach(items::add);
            return Reply.of(200, items);
        });
        new SqlEndpoint(sessions).addTo(router);
        var protocol =
                new HttpProtocol(router, budget, new SimpleMeterRegistry(), new Authenticator.Open(), AuditLog.OFF);
        port = ports.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                protocol,
                Thread.ofVirtual().factory());
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
    }

    @AfterEach
    void nothingIsLeft() throws IOException {
        socket.close();
        await().until(() -> budget.usedBytes() == 0 && sessions.openSessions.get() == 0);
        ports.close();
    }

    @Test
    void aClientThatDoesNotReadItsReplyGivesWayToAnother() throws IOException {
        String body = "x".repeat(400 << 10);
        post("/long", body);
        await().until(() -> budget.usedBytes() >= body.length());
        try (Socket _ = socket) {
            await().atMost(Duration.ofSeconds(30)).until(() -> {
                try (Budget.Share other = budget.newShare()) {
                    other.grow(900 << 10);
                    return true;
                } catch (CutlineException _) {
                    return false;
                }
            });
        }
    }

    @Test
    void aLargeListingIsChargedAndASmallOneIsNeverRefused() throws IOException {
        try (Budget.Share other = budget.newShare()) {
            other.grow(1 << 20);
            send("GET /listing/100000 HTTP/1.1\r\n\r\nGET /listing/3 HTTP/1.1\r\n\r\n");
            assertThat(reply()).startsWith("429");
            assertThat(reply()).isEqualTo("200 [0,1,2]");
        }
    }

    @Test
    void aClientThatReadsSteadilyKeepsItsReplyHoweverLong() throws IOException, InterruptedException {
        clock = () -> 0;
        post("/long", "x".repeat(400 << 10));
        for (int megabyte = 1; megabyte <= 40; megabyte++) {
            assertThat(socket.getInputStream().readNBytes(1 << 20).length).isEqualTo(1 << 20);
            long nanos = Duration.ofMillis(50).toNanos() * megabyte;
            // Lets the node fill the socket again, so that the time passes while it waits. Passing does not depend on
            // it.
            Thread.sleep(30);
            clock = () -> nanos;
            try (Budget.Share other = budget.newShare()) {
                assertThatThrownBy(() -> other.grow(900 << 10)).hasMessageContaining("try again");
            }
        }
    }

    /** The node sees nothing of a client's reading until a third of the socket's buffer is free, which may be over a megabyte. */
    @Test
    void aClientThatHasReadMuchKeepsItsReplyWhileTheSocketDrains() throws IOException {
        clock = () -> 0;
        post("/long", "x".repeat(400 << 10));
        assertThat(socket.getInputStream().readNBytes(2 << 20).length).isEqualTo(2 << 20);
        // The delay lets the node fill the socket. Passing does not depend on it.
        await().pollDelay(Duration.ofMillis(500)).until(() -> budget.usedBytes() > 0);
        clock = Duration.ofMillis(1500)::toNanos;
        try (Budget.Share other = budget.newShare()) {
            assertThatThrownBy(() -> other.grow(900 << 10)).hasMessageContaining("try again");
        }
    }

    @Test
    void pipelinedRepliesKeepTheirOrderThoughSomeAreErrors() throws IOException {
        post("/wait", "x");
        post("/echo?unknown", "unread");
        send(
                "HEAD /a HTTP/1.1\r\n\r\nGET /echo HTTP/1.1\r\n\r\nGET /a%2Fb+%C3%A9 HTTP/1.1\r\n\r\nGET /%FF HTTP/1.1\r\n\r\n");
        await().until(() -> budget.usedBytes() > 0);
        gate.complete(null);
        assertThat(reply()).isEqualTo("200 waited");
        assertThat(reply()).startsWith("400").contains("[unknown]");
        assertThat(head()).startsWith("HTTP/1.1 200");
        assertThat(reply()).startsWith("405");
        assertThat(reply()).isEqualTo("200 a/b+é");
        assertThat(reply()).startsWith("400");
    }

    @Test
    void bodiesMayBeChunkedOrGzippedInSeveralMembers() throws IOException {
        send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
        assertThat(reply()).isEqualTo("200 abc");
        post("/echo", "Content-Encoding: gzip\r\n", gzip("one ", "two"));
        assertThat(reply()).isEqualTo("200 one two");
        byte[] whole = gzip("cut short");
        post("/echo", "Content-Encoding: gzip\r\n", Arrays.copyOf(whole, whole.length - 3));
        assertThat(reply()).startsWith("400");
    }

    @Test
    void aBodyIsBoundedAfterInflation() throws IOException {
        post("/echo", "Content-Encoding: gzip\r\n", gzip(" ".repeat(2 << 20)));
        assertThat(reply()).startsWith("413");
        post("/echo", "next");
        assertThat(reply()).isEqualTo("200 next");
    }

    @Test
    void continueIsSentOnlyForABodyThatIsWanted() throws IOException {
        send("POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
        assertThat(head()).startsWith("HTTP/1.1 100");
        send("ok");
        assertThat(reply()).isEqualTo("200 ok");
        send("POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 200000000\r\n\r\n");
        assertThat(reply()).startsWith("413");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void anUploadThatTricklesGivesWayToOthers() throws IOException {
        send("POST /echo HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n" + "x".repeat(900_000));
        await().until(() -> budget.usedBytes() == 900_000);
        Socket slow = socket;
        try (Socket other = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket = other;
            await().pollInSameThread().until(() -> {
                slow.getOutputStream().write('x');
                post("/echo", "y".repeat(200_000));
                return reply().startsWith("200");
            });
        } finally {
            socket = slow;
        }
        assertThat(reply()).startsWith("429").contains("arrived slowly");
    }

    @Test
    void aLargeHeadAndTheBufferForGzipAreChargedWhileTheBodyIsAwaited() throws IOException {
        send("POST /echo HTTP/1.1\r\nContent-Length: 9\r\nContent-Encoding: gzip\r\n" + "a:b\r\n".repeat(190) + "\r\n");
        await().until(() -> budget.usedBytes() > 24_000);
        long ofHead = budget.usedBytes();
        send("\u001f");
        await().until(() -> budget.usedBytes() > ofHead + 8_000);
    }

    @Test
    void bytesInFlightAreBounded() throws IOException {
        post("/wait", "x".repeat(700_000));
        await().until(() -> budget.usedBytes() == 700_000);
        try (Socket first = socket) {
            socket = new Socket(first.getInetAddress(), port);
            post("/wait", "x".repeat(700_000));
            assertThat(reply()).startsWith("429");
            gate.complete(null);
            await().until(() -> budget.usedBytes() == 0);
            post("/wait", "x".repeat(700_000));
            assertThat(reply()).isEqualTo("200 waited");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\1\2 garbage\r\n\r\n",
                "POST /echo HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
                "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
            })
    void garbageGetsAnErrorAndEndsTheConnection(String garbage) throws IOException {
        send(garbage);
        assertThat(reply()).startsWith("400");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"POST /echo HTTP/1.1\r\n", "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"})
    void headersAndTrailersAreLimitedInNumber(String start) throws IOException {
        send(start + "a:b\r\n".repeat(200) + "\r\n");
        assertThat(reply()).startsWith("200");
        send(start + "a:b\r\n".repeat(201) + "\r\n");
        assertThat(reply()).startsWith("400");
    }

    @Test
    void aQueryThatFailsEarlyGetsAnErrorStatus() throws IOException {
        post("/_sql", "{\"query\": \"rows 5 fail\"}");
        assertThat(reply()).startsWith("400 {\"error\":{\"type\":\"division_by_zero\"");
        post("/_sql", "{\"query\": \"nonsense\"}");
        assertThat(reply()).contains("\"position\":2", "\"hint\":\"try rows\"");
    }

    @Test
    void aQueryThatFailsLateEndsWithoutValidJson() throws IOException {
        post("/_sql", "{\"query\": \"rows 100000 fail\"}");
        assertThat(head()).startsWith("HTTP/1.1 200").contains("chunked");
        String rest = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(rest).contains("[1],[2]").doesNotContain("]]").doesNotEndWith("\r\n0\r\n\r\n");
    }

    @Test
    void aClientThatLeavesCancelsItsQuery() throws IOException {
        post("/_sql", "{\"query\": \"block\"}");
        await().until(() -> sessions.blocked.get() == 1);
        socket.close();
        await().until(() -> sessions.openResults.get() == 0);
    }

    @Test
    void aQueryThatRunsOnIsChargedToItsSessionAndKeepsNoOtherRequestOut() throws IOException {
        post("/_sql", "{\"query\": \"block\"}" + " ".repeat(60_000));
        await().until(() -> sessions.blocked.get() == 1);
        assertThat(budget.usedBytes()).isZero();
        assertThat(sessions.parameterBytes).isGreaterThan(60_000);
    }

    @Test
    void parametersAreReadUnderTheTimeout() throws IOException {
        sessions.isOutOfTime = true;
        post("/_sql", "{\"query\": \"echo\", \"params\": [" + "1,".repeat(1000) + "1]}");
        assertThat(reply()).contains("too late");
    }

    @Test
    void aClientThatDoesNotReadIsDroppedOnceItsSessionSaysSo() throws IOException {
        post("/_sql", "{\"query\": \"rows 1000000000\"}");
        await().atMost(Duration.ofMinutes(1)).until(() -> sessions.isIdle);
        sessions.maySend = false;
        await().atMost(Duration.ofMinutes(1)).until(() -> sessions.openSessions.get() == 0);
        assertThat(sessions.isIdle).isFalse();
    }

    private static Reply text(String text) {
        return new Reply.Text("text/plain", text);
    }

    private static byte[] gzip(String... members) throws IOException {
        var bytes = new ByteArrayOutputStream();
        for (String member : members) {
            try (var out = new GZIPOutputStream(bytes)) {
                out.write(member.getBytes(StandardCharsets.UTF_8));
            }
        }
        return bytes.toByteArray();
    }

    private void send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    private void post(String path, String body) throws IOException {
        post(path, "", body.getBytes(StandardCharsets.UTF_8));
    }

    private void post(String path, String headers, byte[] body) throws IOException {
        send("POST %s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n".formatted(path, headers, body.length));
        socket.getOutputStream().write(body);
    }

    private String head() throws IOException {
        StringBuilder head = new StringBuilder();
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) in.readUnsignedByte());
        }
        return head.toString();
    }

    /** The status and the body. */
    private String reply() throws IOException {
        String head = head();
        int length = Integer.parseInt(head.replaceAll("(?s).*content-length: (\\d+).*", "$1"));
        return head.split(" ")[1] + " "
                + new String(socket.getInputStream().readNBytes(length), StandardCharsets.UTF_8);
    }
}
