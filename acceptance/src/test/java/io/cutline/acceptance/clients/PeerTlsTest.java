package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.net.transport.NettyTransport;
import io.cutline.net.transport.PeerTls;
import io.cutline.server.security.Authority;
import io.cutline.server.security.Credentials;
import io.cutline.server.security.FirstUser;
import io.cutline.server.security.Verifier;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The transport between nodes, with the certificates that {@code cutline security} makes. */
class PeerTlsTest {
    private static final Rpc<String, String> ECHO = Rpc.of("echo", Rpc.Lane.QUERY, String.class, String.class);
    private static final Duration PATIENT = Duration.ofSeconds(60);
    private static final String SECRET = "a trade secret";

    private final List<NettyTransport> transports = new ArrayList<>();
    private final AtomicInteger served = new AtomicInteger();

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        transports.forEach(NettyTransport::close);
    }

    @Test
    void nothingLeavesInClear() throws Exception {
        assertThat(overhear(Optional.empty())).contains(SECRET, "echo");
        assertThat(overhear(Optional.of(issue("ours").forPeers())).contains(SECRET))
                .isFalse();
    }

    @Test
    void onlyTheClustersOwnCertificatesAreServedOrCalled() throws Exception {
        Credentials ours = issue("ours");
        Credentials theirs = issue("theirs");
        NettyTransport member = listen(Optional.of(ours.forPeers()));
        // It trusts us, so only our check of its certificate can stop it.
        NettyTransport impostor =
                listen(Optional.of(new PeerTls(theirs.key(), theirs.certificate(), ours.authority())));
        NettyTransport anonymous = listen(Optional.empty());

        for (NettyTransport stranger : List.of(impostor, anonymous)) {
            assertThatThrownBy(() -> call(stranger, member)).hasCauseInstanceOf(NoReply.class);
            assertThatThrownBy(() -> call(member, stranger)).hasCauseInstanceOf(NoReply.class);
        }
        assertThat(served).hasValue(0);
        assertThat(call(listen(Optional.of(issue("ours").forPeers())), member)).isEqualTo(SECRET);
    }

    /** Small messages from many threads are those that would go straight into the socket. */
    private String overhear(Optional<PeerTls> tls) throws IOException {
        NettyTransport caller = listen(tls);
        try (Wiretap tap = new Wiretap(listen(tls).port())) {
            IntStream.range(0, 300).parallel().forEach(i -> {
                String text = SECRET.repeat(i % 100 == 0 ? 50_000 : 1);
                assertThat(caller.callAddress(tap.address(), ECHO, text, PATIENT)
                                .join())
                        .isEqualTo(text);
            });
            return tap.heard();
        }
    }

    private static String call(NettyTransport from, NettyTransport to) {
        return from.callAddress("127.0.0.1:" + to.port(), ECHO, SECRET, PATIENT).join();
    }

    private NettyTransport listen(Optional<PeerTls> tls) throws IOException {
        var transport = new NettyTransport(
                "n" + transports.size(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls);
        transports.add(transport);
        transport.serve(ECHO, (_, text) -> {
            served.incrementAndGet();
            return CompletableFuture.completedFuture(text);
        });
        return transport;
    }

    private Credentials issue(String cluster) throws IOException, GeneralSecurityException {
        Authority authority = Authority.in(dir.resolve(cluster));
        authority.setFirstUser(new FirstUser("admin", Verifier.of("a password").format()));
        return Credentials.read(authority.issue(List.of("host")));
    }
}
