package io.cutline.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.Rpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A connection is replaced after 4 s of silence. One on which a long message is still arriving is not silent. */
class NarrowLinkTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Duration PATIENT = Duration.ofSeconds(60);
    private static final Duration PACKET_EVERY = Duration.ofMillis(100);
    private static final int PACKET_BYTES = 1000;
    private static final int SIX_SECONDS_OF_BYTES = 60 * PACKET_BYTES;

    /** On two lanes, so that neither message is a sign of life for the other. */
    private static final Rpc<String, Integer> PUT = Rpc.of("put", Rpc.Lane.WRITE, String.class, Integer.class);

    private static final Rpc<Integer, String> GET = Rpc.of("get", Rpc.Lane.QUERY, Integer.class, String.class);

    @Test
    void aRequestAndAReplyThatEachTakeLongerThanThatArrive() throws IOException {
        try (var a = new NettyTransport("a", ANY_PORT);
                var b = new NettyTransport("b", ANY_PORT);
                var link = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            b.serve(PUT, (_, text) -> CompletableFuture.completedFuture(text.length()));
            b.serve(GET, (_, length) -> CompletableFuture.completedFuture("x".repeat(length)));
            Thread.startVirtualThread(() -> carry(link, b.port()));
            a.learn("b", "127.0.0.1:" + link.getLocalPort());

            CompletableFuture<Integer> put = a.call("b", PUT, "x".repeat(SIX_SECONDS_OF_BYTES), PATIENT);
            CompletableFuture<String> got = a.call("b", GET, SIX_SECONDS_OF_BYTES, PATIENT);
            assertThat(put.join()).isEqualTo(SIX_SECONDS_OF_BYTES);
            assertThat(got.join()).hasSize(SIX_SECONDS_OF_BYTES);
        }
    }

    private static void carry(ServerSocket link, int port) {
        try {
            while (true) {
                Socket caller = link.accept();
                Socket callee = new Socket(InetAddress.getLoopbackAddress(), port);
                Thread.startVirtualThread(() -> trickle(caller, callee));
                Thread.startVirtualThread(() -> trickle(callee, caller));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private static void trickle(Socket from, Socket to) {
        byte[] packet = new byte[PACKET_BYTES];
        try (to) {
            for (int length; (length = from.getInputStream().read(packet)) > 0; Thread.sleep(PACKET_EVERY)) {
                to.getOutputStream().write(packet, 0, length);
            }
        } catch (IOException | InterruptedException _) {
            // The other end sees the connection close.
        }
    }
}
