package io.cutline.acceptance.fuzz;

import static org.awaitility.Awaitility.await;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.NodeTraits;
import io.cutline.server.Node;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A whole node in this process, so that the fuzzer sees its coverage. The node logs each INTERNAL error and each
 * exception that nobody expected, so its log is the judge.
 */
final class Victim implements AutoCloseable {
    /** The names are those of the differential tests, whose statements seed the SQL target. */
    static final List<String> INDICES = List.of("makers", "sales", "parts");

    private static final Mapping FLAT = new Mapping(Stream.of(
                    "id INTEGER",
                    "code KEYWORD",
                    "name KEYWORD",
                    "country KEYWORD",
                    "rating DOUBLE",
                    "active BOOLEAN",
                    "since DATE",
                    "about TEXT",
                    "part LONG",
                    "qty INTEGER",
                    "price DOUBLE",
                    "paid BOOLEAN",
                    "at DATE",
                    "user.name KEYWORD")
            .map(field -> field.split(" "))
            .map(field -> new Mapping.Field(field[0], FieldType.valueOf(field[1])))
            .toList());

    /** The fields of {@link #MAPPING} that are not in {@link #FLAT}. */
    private static final String NESTED = """
            "lines": {"type": "nested", "properties": {"sku": {"type": "keyword"},
              "price": {"type": "scaled_float", "scaling_factor": 100},
              "taxes": {"type": "nested", "properties": {"rate": {"type": "long"}}}}},""";

    static final Mapping MAPPING = FLAT.with(List.of(
            new Mapping.Field("lines", FieldType.NESTED),
            new Mapping.Field("lines.sku", FieldType.KEYWORD).within(List.of("lines")),
            new Mapping.Field(
                            "lines.price",
                            FieldType.SCALED_FLOAT,
                            Map.of(
                                    FieldOption.SCALING_FACTOR,
                                    "100.0",
                                    FieldOption.COERCE,
                                    "",
                                    FieldOption.DECIMAL,
                                    ""))
                    .within(List.of("lines")),
            new Mapping.Field("lines.taxes", FieldType.NESTED).within(List.of("lines")),
            new Mapping.Field("lines.taxes.rate", FieldType.LONG).within(List.of("lines", "lines.taxes"))));

    private static final int HANG_MILLIS = 20_000;

    final InetSocketAddress http = freeAddress();
    final InetSocketAddress sql = freeAddress();
    final InetSocketAddress transport = freeAddress();

    private final PrintStream stderr = System.err;
    private final ByteArrayOutputStream log = new ByteArrayOutputStream();
    private final Node node;

    Victim(Path folder) {
        System.setErr(new PrintStream(stderr, true, StandardCharsets.UTF_8) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                super.write(bytes, offset, length);
                log.write(bytes, offset, length);
            }
        });
        NodeConfig config = new NodeConfig(
                "victim",
                folder,
                transport,
                text(transport),
                text(http),
                text(sql),
                "",
                NodeTraits.DEFAULT,
                List.of(text(transport)),
                false,
                NodeConfig.DEFAULT_REBUILD_AFTER,
                NodeConfig.WRITE_LEASE,
                Optional.empty());
        try {
            node = Node.start(config, http, sql, Optional.empty());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        await().atMost(Duration.ofMinutes(2))
                .until(() -> request("POST /_cluster/_init", new byte[0]), reply -> !reply.startsWith("HTTP/1.1 503"));
        INDICES.forEach(this::create);
    }

    private void create(String index) {
        String body = FLAT.fields().stream()
                .map(field -> "\"%s\": {\"type\": \"%s\"}"
                        .formatted(field.name(), field.type().name().toLowerCase(Locale.ROOT)))
                .collect(Collectors.joining(
                        ",",
                        "{\"settings\": {\"number_of_replicas\": 0}, \"mappings\": {\"properties\": {" + NESTED,
                        "}}}"));
        await().atMost(Duration.ofMinutes(2))
                .until(
                        () -> request("PUT /" + index, body.getBytes(StandardCharsets.UTF_8)),
                        reply -> reply.startsWith("HTTP/1.1 200") || reply.contains("already_exists"));
    }

    /** A read that hangs throws. Closing resets, or thousands of connections a second would use up the ports. */
    static Socket connect(InetSocketAddress address) throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(HANG_MILLIS);
        socket.setSoLinger(true, 0);
        socket.setTcpNoDelay(true);
        return socket;
    }

    /** Sends bytes after which the node must hang up, and gives all that it said. */
    String exchange(InetSocketAddress address, byte[]... pieces) throws IOException {
        try (Socket socket = connect(address)) {
            for (byte[] piece : pieces) {
                socket.getOutputStream().write(piece);
            }
            String reply = new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
            requireQuietLog();
            return reply;
        }
    }

    /** A body that starts as gzip does is announced as gzip. */
    String request(String methodAndPath, byte[] body) throws IOException {
        String head =
                "%s HTTP/1.1\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(
                                methodAndPath, body.length > 0 && body[0] == 0x1f ? "gzip" : "identity", body.length);
        return exchange(http, head.getBytes(StandardCharsets.ISO_8859_1), body);
    }

    private void requireQuietLog() {
        String logged;
        synchronized (log) {
            logged = log.toString(StandardCharsets.UTF_8);
            log.reset();
        }
        if (logged.contains("] ERROR ") || logged.contains("Exception in thread")) {
            throw new AssertionError("the node logged: " + logged);
        }
    }

    @Override
    public void close() {
        node.close();
        System.setErr(stderr);
    }

    private static InetSocketAddress freeAddress() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) socket.getLocalSocketAddress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String text(InetSocketAddress address) {
        return "127.0.0.1:" + address.getPort();
    }
}
