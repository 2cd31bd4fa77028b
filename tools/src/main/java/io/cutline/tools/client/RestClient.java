package io.cutline.tools.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Blocking HTTP requests to one node. Thread-safe, and cheap to make. A request that gets no answer throws
 * {@link UncheckedIOException}; a write is never sent again.
 */
public final class RestClient {
    /** What the cluster says of an index that it has stopped for a loss. */
    public static final String LOST_WRITES = "has lost writes";

    private static final HttpClient HTTP = newClient();
    private static final String SCHEME = Login.GIVEN.isPresent() ? "https://" : "http://";

    private static final int NO_ANSWER = 599;

    private final HttpClient http;
    private final String address;
    private final Duration timeout;

    /** @param address host:port */
    public RestClient(String address) {
        this(HTTP, address, Duration.ofMinutes(2));
    }

    private RestClient(HttpClient http, String address, Duration timeout) {
        this.http = http;
        this.address = address;
        this.timeout = timeout;
    }

    private static HttpClient newClient() {
        HttpClient.Builder client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(5));
        Login.GIVEN.map(Login::tls).ifPresent(client::sslContext);
        return client.build();
    }

    /** An answer of any status. */
    public record Response(int status, String body) {
        public boolean ok() {
            return status / 100 == 2;
        }

        /** False for what {@link #attempt} gives in place of an answer. */
        public boolean arrived() {
            return status != NO_ANSWER;
        }

        public JsonNode json() {
            return Json.parse(body);
        }

        /** The body of an answer that has to be a success. */
        public JsonNode require() {
            if (!ok()) {
                throw new Failure(this);
            }
            return json();
        }

        /** Why the request was wrong or not allowed. Empty for a success, and any other failure is thrown. */
        public Optional<String> refusal() {
            if (status == 400 || status == 403 || status == 404) {
                return Optional.of(json().at("/error/reason").asText());
            }
            require();
            return Optional.empty();
        }

        /** As {@link #require}, with every digit of its numbers. */
        public JsonNode requireExactly() {
            return ok() ? Json.parseExactly(body) : require();
        }
    }

    /** An answer that was no success. */
    public static final class Failure extends IllegalStateException {
        private final int status;

        private Failure(Response response) {
            super("HTTP " + response.status() + ": " + response.body());
            status = response.status();
        }

        /** Whether the cluster is busy, or lacks a leader. */
        public boolean mayPass() {
            return status == 429 || status == 503;
        }
    }

    public RestClient withTimeout(Duration timeout) {
        return new RestClient(http, address, timeout);
    }

    /** Lends a client whose requests, if sent one at a time, all use one connection until one gets no answer. */
    public void onOneConnection(Consumer<RestClient> user) {
        HttpClient own = newClient();
        try {
            user.accept(new RestClient(own, address, timeout));
        } finally {
            own.shutdownNow();
        }
    }

    /** Like {@link #send}, but no answer counts as a 5xx, which also leaves the outcome unknown. */
    public Response attempt(String method, String path, String json) {
        try {
            return send(method, path, json);
        } catch (UncheckedIOException e) {
            return new Response(NO_ANSWER, e.getMessage());
        }
    }

    public Response get(String path) {
        return send("GET", path, "");
    }

    public Response put(String path, String json) {
        return send("PUT", path, json);
    }

    public Response post(String path, String json) {
        return send("POST", path, json);
    }

    public Response delete(String path) {
        return send("DELETE", path, "");
    }

    public Response bulk(String ndjson) {
        return bulk("/_bulk", ndjson);
    }

    public Response bulk(String path, String ndjson) {
        return send("POST", path, "application/x-ndjson", ndjson);
    }

    /** Runs a query over {@code /_sql}, and asks for the cut's sequence numbers. */
    public Response sql(String query, Object... params) {
        return post("/_sql", Json.write(Map.of("query", query, "params", params, "explain_cut", true)));
    }

    public Response send(String method, String path, String json) {
        return send(method, path, "application/json", json);
    }

    /** Posts, and returns as soon as an answer of any status begins. The node can send only as much as is read. */
    public InputStream stream(String path, String json) {
        return exchange("POST", path, "application/json", json, HttpResponse.BodyHandlers.ofInputStream())
                .body();
    }

    private Response send(String method, String path, String contentType, String body) {
        HttpResponse<String> response = exchange(method, path, contentType, body, HttpResponse.BodyHandlers.ofString());
        return new Response(response.statusCode(), response.body());
    }

    private <T> HttpResponse<T> exchange(
            String method, String path, String contentType, String body, HttpResponse.BodyHandler<T> reader) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(SCHEME + address + path))
                .header("Content-Type", contentType)
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        Login.GIVEN.ifPresent(login -> request.header("Authorization", login.authorization()));
        // A request's own timeout ends with the headers, and a node may stall after those.
        var pending = http.sendAsync(request.build(), reader);
        try {
            return pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException | InterruptedException e) {
            pending.cancel(true);
            if (e instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            IOException cause = e.getCause() instanceof IOException io ? io : new IOException(e);
            throw new UncheckedIOException("no answer to %s %s%s: %s".formatted(method, address, path, cause), cause);
        }
    }

    /** Returns once this node reports that every copy of every shard serves. Gives up at once if it reports {@link #LOST_WRITES}. */
    public void awaitGreen(Duration patience) {
        long deadline = System.nanoTime() + patience.toNanos();
        String last = "no answer";
        while (System.nanoTime() < deadline) {
            try {
                Response health = get("/_cluster/health?wait_for_status=green&timeout=5s");
                if (health.ok() && health.json().path("status").asText().equals("green")) {
                    return;
                }
                last = health.body();
                if (last.contains(LOST_WRITES)) {
                    throw new IllegalStateException("%s will not be green by itself: %s".formatted(address, last));
                }
            } catch (UncheckedIOException e) {
                last = e.getMessage();
            }
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
        throw new IllegalStateException("%s is not green after %s: %s".formatted(address, patience, last));
    }
}
