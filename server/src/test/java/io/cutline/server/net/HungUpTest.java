package io.cutline.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A request and the end of its connection both wait in the socket, as they do in a paused node. */
class HungUpTest {
    private final CompletableFuture<Void> hungUp = new CompletableFuture<>();
    private final CompletableFuture<Boolean> begun = new CompletableFuture<>();

    /** Holds the network thread until the client has gone, and then gives the connection's thread a head start. */
    private final class Pause extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            hungUp.join();
            context.fireChannelRead(message);
            begun.copy().completeOnTimeout(false, 500, TimeUnit.MILLISECONDS).join();
        }
    }

    private final class OneRequest implements Protocol {
        @Override
        public List<ChannelHandler> codecs() {
            return List.of(new Pause());
        }

        @Override
        public boolean asksForLogin() {
            return false;
        }

        @Override
        public void serve(Client client) {
            ReferenceCountUtil.release(client.receive(Client.FOREVER));
            try {
                client.requireStillAsking();
                begun.complete(true);
            } finally {
                begun.complete(false);
            }
        }
    }

    @Test
    void theRequestIsNotBegun() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (Ports ports = new Ports()) {
            int port = ports.listen(
                    new InetSocketAddress(loopback, 0),
                    new OneRequest(),
                    Thread.ofVirtual().factory());
            try (Socket socket = new Socket(loopback, port)) {
                socket.getOutputStream().write(1);
            } finally {
                hungUp.complete(null);
            }

            assertThat(begun).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false);
        }
    }
}
