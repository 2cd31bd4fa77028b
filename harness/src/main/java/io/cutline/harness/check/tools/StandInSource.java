package io.cutline.harness.check.tools;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Answers the four requests that {@code import} makes of OpenSearch, for an index that never changes. Its document n is in shard
 * n % 2, with the sequence number n.
 */
final class StandInSource implements AutoCloseable {
    private static final int SHARDS = 2;

    private final HttpServer server;
    private final int documents;
    private final int deleted;

    /** @param deleted how many of them count as deleted since their pages were read */
    StandInSource(int documents, int deleted) throws IOException {
        this.deleted = deleted;
        this.documents = documents;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String[] path = exchange.getRequestURI().getPath().split("/", -1);
            String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            String reply = switch (path.length > 2 ? path[2] : "") {
                case "_refresh" -> "{}";
                case "_count" -> "{\"count\": " + (documents - deleted) + "}";
                case "_search" -> {
                    if (Json.parse(request).at("/query/ids/values") instanceof ArrayNode ids) {
                        yield hits(ids.valueStream().mapToLong(JsonNode::asLong).filter(n -> n >= deleted));
                    }
                    String shard = exchange.getRequestURI().getQuery().replaceFirst(".*_shards:", "");
                    yield search(Integer.parseInt(shard), Json.parse(request));
                }
                default -> """
                        {"%s": {"mappings": {"properties": {"token": {"type": "long"}, "pad": {"type": "keyword"}}},
                         "settings": {"index": {"number_of_shards": "%d", "uuid": "stand-in"}}}}
                        """.formatted(path[1], SHARDS);
            };
            byte[] bytes = reply.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    /** Without a range, it is asked for the shard's last document. */
    private String search(int shard, JsonNode request) {
        JsonNode range = request.at("/query/range/_seq_no");
        long after = range.path("gt").asLong(documents - SHARDS - 1);
        long through = Math.min(documents - 1, range.path("lte").asLong(documents));
        return hits(LongStream.rangeClosed(after + 1, through)
                .filter(n -> n % SHARDS == shard)
                .limit(request.required("size").asInt()));
    }

    private static String hits(LongStream numbers) {
        return numbers.mapToObj(n -> "{\"_id\":\"%d\",\"_seq_no\":%d,\"_version\":1,\"_source\":%s}"
                        .formatted(n, n, Tools.source(n)))
                .collect(Collectors.joining(",", "{\"hits\":{\"hits\":[", "]}}"));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
