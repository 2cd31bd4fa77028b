package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs this build on three folders that {@code stored/save.py} saved, at the addresses that they had, and with new keys. */
final class StoredCluster implements AutoCloseable {
    static final int NODES = 3;

    private static final String PASSWORD = "the same for all";
    private static final String ADVICE = "accept-data-loss";
    private static final int TRANSPORT_PORT = 16900;
    private static final int HTTP_PORT = 16901;
    private static final int SQL_PORT = 16902;
    private static final String LAUNCHER =
            Path.of(System.getProperty("cutline.home"), "bin/cutline").toString();

    private final Path dir;
    private final List<String> hosts;
    private final Map<String, String> environment;
    private final List<Program> nodes = new ArrayList<>();
    private final HttpClient http;

    /** Locked, since the addresses are fixed, and another run on this machine has to wait for them. */
    private final FileChannel addresses;

    StoredCluster(Path dir, int format) throws IOException, InterruptedException {
        this.dir = dir;
        hosts = IntStream.rangeClosed(1, NODES)
                .mapToObj(n -> "127.56." + format + "." + n)
                .toList();
        environment = Map.of(
                "CUTLINE_PASSWORD",
                PASSWORD,
                "CUTLINE_SECURITY",
                dir.resolve("keys/" + hosts.getFirst()).toString(),
                "CUTLINE_HEAP",
                "512m");
        try (Program keys = start("security", "--dir=" + dir.resolve("keys"), String.join(",", hosts))) {
            assertThat(keys.awaitExit()).as(keys::output).isZero();
        }
        http = HttpClient.newBuilder().sslContext(login("admin").tls()).build();
        Path lock = Path.of("/tmp/cutline-" + hosts.getFirst() + ".lock");
        addresses = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = addresses.lock();
    }

    /** Starts every node, and waits until each has joined. */
    void start() throws IOException {
        String seeds = hosts.stream().map(host -> host + ":" + TRANSPORT_PORT).collect(Collectors.joining(","));
        for (int n = 0; n < NODES; n++) {
            nodes.add(start(
                    "node",
                    "--name=n" + n,
                    "--data=" + dir.resolve("n" + n),
                    "--seeds=" + seeds,
                    "--bind=" + hosts.get(n),
                    "--transport-port=" + TRANSPORT_PORT,
                    "--http-port=" + HTTP_PORT,
                    "--sql-port=" + SQL_PORT));
        }
        awaitHealth("number_of_nodes", Integer.toString(NODES));
    }

    /** Until every node says so. */
    void awaitHealth(String field, String value) {
        for (int n = 0; n < NODES; n++) {
            int node = n;
            await().atMost(Duration.ofMinutes(3))
                    .ignoreException(ConnectException.class)
                    .untilAsserted(() -> {
                        JsonNode health = Json.parse(
                                send(node, "admin", "GET /_cluster/health", "").body());
                        assertThat(health.path(field).asText())
                                .as(() -> health + "\n" + nodes.get(node).output())
                                .isEqualTo(value);
                    });
        }
    }

    /** Waits until health is green, or says that only an operator can open some replica. */
    boolean asksToAcceptLoss() {
        String health = await().atMost(Duration.ofMinutes(3))
                .until(
                        () -> send(0, "admin", "GET /_cluster/health", "").body(),
                        text -> text.contains("\"status\":\"green\"") || text.contains(ADVICE));
        return health.contains(ADVICE);
    }

    /** @param request a method and a path */
    Response send(int node, String user, String request, String body) throws IOException {
        String[] parts = request.split(" ", 2);
        HttpRequest made = HttpRequest.newBuilder(URI.create("https://" + hosts.get(node) + ":" + HTTP_PORT + parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", login(user).authorization())
                .build();
        try {
            HttpResponse<String> response = http.send(made, HttpResponse.BodyHandlers.ofString());
            return new Response(response.statusCode(), response.body());
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private Login login(String user) {
        return new Login(dir.resolve("keys/ca.pem"), user, PASSWORD);
    }

    private Program start(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(LAUNCHER));
        command.addAll(List.of(arguments));
        return new Program(command, Files.createTempDirectory(dir, "run-"), environment);
    }

    void stop() {
        nodes.parallelStream().forEach(Program::close);
        nodes.clear();
    }

    @Override
    public void close() throws IOException {
        try (addresses;
                http) {
            stop();
        }
    }
}
