package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;

/** The commands' calls to a node. */
record RestClient(String address) {
    /** The JSON of the reply, whatever its status. */
    JsonNode call(String method, String path, Duration timeout) throws IOException {
        var connection = (HttpURLConnection)
                URI.create("http://" + address + path).toURL().openConnection(java.net.Proxy.NO_PROXY);
        try {
            connection.setRequestMethod(method);
            connection.setConnectTimeout((int) timeout.toMillis());
            connection.setReadTimeout((int) timeout.toMillis());
            return Json.MAPPER.readTree(
                    connection.getResponseCode() < 400 ? connection.getInputStream() : connection.getErrorStream());
        } catch (IOException e) {
            throw new IOException("no answer from " + address + ": " + e.getMessage(), e);
        } finally {
            connection.disconnect();
        }
    }

    /** Empty if the node does not answer soon. */
    Optional<JsonNode> poll(String path) {
        try {
            return Optional.of(call("GET", path, Duration.ofSeconds(5)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
