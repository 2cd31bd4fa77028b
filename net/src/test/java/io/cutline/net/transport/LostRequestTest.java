package io.cutline.net.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.Rpc;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A proxy between two nodes drops one request, and passes all else. */
class LostRequestTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Duration ENDLESS = Duration.ofDays(1);
    private static final Duration PATIENT = Duration.ofSeconds(30);
    private static final Rpc<String, String> WORK = Rpc.of("work", Rpc.Lane.QUERY, String.class, String.class);
    private static final String DOOMED = "doomed";

    @Test
    void itFailsLongBeforeItsTimeoutAndOneThatOnlyTakesLongDoesNot() throws IOException {
        try (var a = new NettyTransport("a", ANY_PORT);
                var b = new NettyTransport("b", ANY_PORT);
                var link = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            CompletableFuture<String> work = new CompletableFuture<>();
            b.serve(WORK, (_, _) -> work);
            Thread.startVirtualThread(() -> carry(link, b.port()));
            a.learn("b", "127.0.0.1:" + link.getLocalPort());

            CompletableFuture<String> slow = a.call("b", WORK, "slow", ENDLESS);
            assertThat(a.call("b", WORK, DOOMED, ENDLESS))
                    .failsWithin(PATIENT)
                    .withThrowableThat()
                    .withMessageContaining("did not get the request");
            work.complete("done");
            assertThat(slow).succeedsWithin(PATIENT).isEqualTo("done");
        }
    }

    private static void carry(ServerSocket link, int port) {
        try (Socket caller = link.accept();
                Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
            Thread.startVirtualThread(
                    new FutureTask<>(() -> callee.getInputStream().transferTo(caller.getOutputStream())));
            var in = new DataInputStream(caller.getInputStream());
            var out = new DataOutputStream(callee.getOutputStream());
            while (true) {
                byte[] frame = in.readNBytes(in.readInt());
                if (!new String(frame, ISO_8859_1).contains(DOOMED)) {
                    out.writeInt(frame.length);
                    out.write(frame);
                }
            }
        } catch (IOException _) {
            // The test is over.
        }
    }
}
