package io.cutline.acceptance.clients;

import com.sun.net.httpserver.HttpServer;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Stands between a tool and a node's HTTP port, so that a test can act at an exact step of the tool. It takes one request at a time. */
final class Interceptor implements AutoCloseable {
    private final HttpServer server;

    /** @param handler gets a request's method and path, as in {@code GET /x}, and the means to pass it on */
    Interceptor(RestClient node, BiFunction<String, Supplier<RestClient.Response>, RestClient.Response> handler)
            throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                String method = exchange.getRequestMethod();
                String path = exchange.getRequestURI().toString();
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                RestClient.Response response = handler.apply(method + " " + path, () -> node.send(method, path, body));
                exchange.sendResponseHeaders(response.status(), 0);
                exchange.getResponseBody().write(response.body().getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
    }

    String address() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
