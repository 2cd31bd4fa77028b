package io.cutline.server.http;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.server.net.Client;
import io.cutline.server.security.Security;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;

/** Decides from a request's headers who sent it. */
public sealed interface Authenticator {
    /** Throws if the request may not go further. */
    Caller admit(HttpHeaders headers, Client client);

    /** What goes between the socket and HTTP, for one connection. */
    default Optional<ChannelHandler> encryption() {
        return Optional.empty();
    }

    /** Anyone who can reach the port. */
    record Open() implements Authenticator {
        @Override
        public Caller admit(HttpHeaders headers, Client client) {
            return Caller.UNRESTRICTED;
        }
    }

    /**
     * Any program on this machine. A web page can point its own name at 127.0.0.1, after which the browser takes the
     * node for that page's origin. The name is still in the Host header, so only names that no stranger owns are served.
     */
    record Loopback(String advertisedHost) implements Authenticator {
        @Override
        public Caller admit(HttpHeaders headers, Client client) {
            String host = headers.get(HttpHeaderNames.HOST, "localhost").replaceFirst(":\\d*$", "");
            if (!host.equalsIgnoreCase("localhost")
                    && !host.equalsIgnoreCase(advertisedHost)
                    && !NetUtil.isValidIpV4Address(host)
                    && !NetUtil.isValidIpV6Address(host)) {
                throw ErrorCode.FORBIDDEN.error(
                        "a node without security answers to localhost, an IP address or its --advertise name, and not to [",
                        host,
                        "]");
            }
            return Caller.UNRESTRICTED;
        }
    }

    /** TLS, and a user's password by Basic authentication. */
    record Locked(Security security) implements Authenticator {
        private static final String SCHEME = "Basic ";

        @Override
        public Caller admit(HttpHeaders headers, Client client) {
            String[] login =
                    decode(headers.get(HttpHeaderNames.AUTHORIZATION, "")).split(":", 2);
            if (login.length != 2) {
                throw ErrorCode.UNAUTHENTICATED.error("send a user and a password, by Basic authentication");
            }
            String host = client.address().replaceFirst(":\\d+$", "");
            return security.users().logIn(login[0], login[1], host, client::requirePresent);
        }

        @Override
        public Optional<ChannelHandler> encryption() {
            return Optional.of(security.tls().newHandler(ByteBufAllocator.DEFAULT));
        }

        /** Empty if the header is anything but Basic. */
        private static String decode(String header) {
            if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
                return "";
            }
            try {
                return new String(
                        Base64.getDecoder()
                                .decode(header.substring(SCHEME.length()).strip()),
                        StandardCharsets.UTF_8);
            } catch (IllegalArgumentException _) {
                return "";
            }
        }
    }
}
