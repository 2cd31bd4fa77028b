package io.cutline.net.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS between nodes. A peer is whoever has a certificate from the cluster's own authority. Its host is not
 * compared with the certificate, since any node may do anything anyway, and nodes change their addresses.
 */
public final class PeerTls {
    private static final String PROTOCOL = "TLSv1.3";

    private final SslContext answering;
    private final SslContext calling;

    public PeerTls(PrivateKey key, X509Certificate certificate, X509Certificate authority) throws SSLException {
        answering = SslContextBuilder.forServer(key, certificate)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(PROTOCOL)
                .build();
        calling = SslContextBuilder.forClient()
                .keyManager(key, certificate)
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .protocols(PROTOCOL)
                .build();
    }

    void answerOn(Channel channel) {
        channel.pipeline().addFirst(answering.newHandler(channel.alloc()));
    }

    void callOn(Channel channel) {
        channel.pipeline().addFirst(calling.newHandler(channel.alloc()));
    }
}
