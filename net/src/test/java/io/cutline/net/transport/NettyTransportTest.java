package io.cutline.net.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NettyTransportTest {
    private static final Duration PATIENT = Duration.ofSeconds(60);
    private static final Rpc<String, String> ECHO = Rpc.of("echo", Rpc.Lane.QUERY, String.class, String.class);

    private NettyTransport a;
    private NettyTransport b;

    @BeforeEach
    void start() throws IOException {
        a = listen("a", 0);
        b = listen("b", 0);
        a.learn("b", "127.0.0.1:" + b.port());
    }

    @AfterEach
    void stop() {
        a.close();
        b.close();
    }

    private static NettyTransport listen(String name, int port) throws IOException {
        NettyTransport transport =
                new NettyTransport(name, new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        transport.serve(ECHO, (from, text) -> CompletableFuture.completedFuture(from + ":" + text));
        return transport;
    }

    @Test
    void connectionsThatNeverSayHelloPushOutOnlyEachOther() throws IOException {
        CompletableFuture<String> late = new CompletableFuture<>();
        CompletableFuture<Void> asked = new CompletableFuture<>();
        Rpc<String, String> slow = Rpc.of("slow", Rpc.Lane.CONTROL, String.class, String.class);
        b.serve(slow, (_, _) -> {
            asked.complete(null);
            return late;
        });
        CompletableFuture<String> waiting = a.call("b", slow, "", PATIENT);
        asked.join();
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() < Strangers.MOST + 1) {
                strangers.add(new Socket(InetAddress.getLoopbackAddress(), b.port()));
            }
            strangers.getFirst().setSoTimeout(30_000);
            assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
            assertThat(a.call("b", ECHO, "new", PATIENT).join()).isEqualTo("a:new");
            late.complete("old");
            assertThat(waiting.join()).isEqualTo("old");
        } finally {
            IOUtils.close(strangers);
        }
    }

    @Test
    void aNameThatIsSlowToFailHoldsUpOnlyItsOwnCalls() throws IOException {
        Rpc<String, String> onOneThread = Rpc.of("control", Rpc.Lane.CONTROL, String.class, String.class);
        b.serve(onOneThread, (_, text) -> CompletableFuture.completedFuture(text));
        CompletableFuture<Void> givenUp = new CompletableFuture<>();
        HostNames.Resolver resolver = host -> {
            if (host.equals("gone")) {
                givenUp.join();
                throw new UnknownHostException(host);
            }
            return InetAddress.getLoopbackAddress();
        };
        try (NettyTransport c = new NettyTransport(
                "c",
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                WireLevel.ofProcess(),
                resolver)) {
            c.learn("dead", "gone:1");
            c.learn("b", "there:" + b.port());
            CompletableFuture<String> stuck = c.call("dead", onOneThread, "", PATIENT);
            assertThat(c.call("b", onOneThread, "heard", PATIENT))
                    .succeedsWithin(PATIENT)
                    .isEqualTo("heard");
            givenUp.complete(null);
            assertThatThrownBy(stuck::join).hasCauseInstanceOf(NoReply.class);
        }
    }

    @Test
    void repliesFindTheirOwnCalls() {
        String large = "x".repeat(20 << 20);
        CompletableFuture<String> slow = a.call("b", ECHO, large, PATIENT);
        List<CompletableFuture<String>> replies = IntStream.range(0, 1000)
                .mapToObj(i -> a.call(i % 2 == 0 ? "a" : "b", ECHO, "n" + i, PATIENT))
                .toList();
        for (int i = 0; i < replies.size(); i++) {
            assertThat(replies.get(i).join()).isEqualTo("a:n" + i);
        }
        assertThat(slow.join().equals("a:" + large)).isTrue();
    }

    /** Small messages go straight into the socket from the caller's thread, and must not cut into one that is half written. */
    @Test
    void messagesOfManyThreadsAndSizesStayWhole() {
        List<CompletableFuture<Boolean>> callers = IntStream.range(0, 8)
                .mapToObj(caller ->
                        CompletableFuture.supplyAsync(() -> echoesAreWhole(caller), Thread::startVirtualThread))
                .toList();
        assertThat(callers).allMatch(CompletableFuture::join);
    }

    private boolean echoesAreWhole(int caller) {
        List<CompletableFuture<Boolean>> replies = IntStream.range(0, 200)
                .mapToObj(i -> String.valueOf(caller).repeat(1 << (i + caller) % 20))
                .map(text -> a.call("b", ECHO, text, PATIENT).thenApply(("a:" + text)::equals))
                .toList();
        return replies.stream().allMatch(CompletableFuture::join);
    }

    @Test
    void eachCallTimesOutByItsOwnDeadline() {
        b.serve(ECHO, (_, _) -> new CompletableFuture<>());
        CompletableFuture<String> patient = a.call("b", ECHO, "", Duration.ofHours(1));
        CompletableFuture<String> later = a.call("b", ECHO, "", Duration.ofMillis(200));
        CompletableFuture<String> sooner = a.call("b", ECHO, "", Duration.ofMillis(50));
        assertThat(sooner).failsWithin(PATIENT).withThrowableThat().withMessageContaining("after 50 ms");
        assertThat(later).failsWithin(PATIENT).withThrowableThat().withMessageContaining("after 200 ms");
        assertThat(patient).isNotDone();
    }

    @Test
    void aHandlersErrorKeepsItsCode() {
        b.serve(ECHO, (_, _) -> {
            throw ErrorCode.OVERLOADED.error("busy");
        });
        assertThatThrownBy(a.call("b", ECHO, "", PATIENT)::join)
                .cause()
                .hasMessage("busy")
                .isInstanceOfSatisfying(
                        CutlineException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    @Test
    void cancellingACallCancelsItsHandler() {
        CompletableFuture<String> work = new CompletableFuture<>();
        CompletableFuture<Void> started = new CompletableFuture<>();
        b.serve(ECHO, (_, _) -> {
            started.complete(null);
            return work;
        });
        CompletableFuture<String> call = a.call("b", ECHO, "", PATIENT);
        started.join();
        call.cancel(false);
        await().until(work::isCancelled);
    }

    @Test
    void aCallFailsWhenItsPeerStopsAndTheNextFindsItAgain() throws IOException {
        int port = b.port();
        a.call("b", ECHO, "", PATIENT).join();
        b.serve(ECHO, (_, _) -> new CompletableFuture<>());
        assertThatThrownBy(a.call("b", ECHO, "", Duration.ofMillis(20))::join)
                .cause()
                .hasMessageContaining("timed out");
        CompletableFuture<String> unanswered = a.call("b", ECHO, "", PATIENT);
        b.close();
        assertThatThrownBy(unanswered::join).hasCauseInstanceOf(NoReply.class);
        b = listen("b", port);
        assertThat(a.call("b", ECHO, "again", PATIENT).join()).isEqualTo("a:again");
    }

    @Test
    void refusesAnotherClusterAndAnotherName() {
        a.learn("c", "127.0.0.1:" + b.port());
        assertThatThrownBy(a.call("c", ECHO, "", PATIENT)::join)
                .cause()
                .hasMessageContaining("node b is at its address");
        b.joinCluster(UUID.randomUUID());
        assertThat(a.call("b", ECHO, "", PATIENT).join()).isEqualTo("a:");
        a.joinCluster(UUID.randomUUID());
        assertThatThrownBy(a.call("b", ECHO, "", PATIENT)::join).cause().hasMessageContaining("another cluster");
    }

    /** The frames are those that {@link HandshakeBytesTest} pins for every version. */
    @Test
    void refusesAnEarlierProtocolAndShowsItsRefusal() throws IOException {
        try (Socket earlier = new Socket(InetAddress.getLoopbackAddress(), b.port())) {
            earlier.getOutputStream()
                    .write(ByteBufUtil.getBytes(new Frame.Hello(3, "c", Optional.empty(), Rpc.Lane.CONTROL).encode()));
            byte[] reply = earlier.getInputStream().readAllBytes();
            assertThat(Codec.of(Frame.class).decode(Arrays.copyOfRange(reply, Integer.BYTES, reply.length)))
                    .isEqualTo(new Frame.Refused("it speaks version 7 of the protocol, not 3"));
        }
        try (ServerSocket earlier = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<String> call = a.callAddress("127.0.0.1:" + earlier.getLocalPort(), ECHO, "", PATIENT);
            try (Socket accepted = earlier.accept()) {
                String why = "it speaks version 3 of the protocol, not 7";
                accepted.getOutputStream().write(ByteBufUtil.getBytes(new Frame.Refused(why).encode()));
                assertThatThrownBy(call::join).cause().hasMessageContainingAll(why, NettyTransport.OTHER_VERSION);
            }
        }
    }

    @Test
    void hangsUpOnGarbageAndCarriesOn() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), b.port())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(a.call("b", ECHO, "", PATIENT).join()).isEqualTo("a:");
    }
}
