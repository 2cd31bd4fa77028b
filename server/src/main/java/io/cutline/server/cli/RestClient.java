package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;

/** The commands' calls to a node. */
record RestClient(String address, Optional<Login> login) {
    /** With the login that the environment gives, if any. */
    RestClient(String address) {
        this(address, Login.folder().map(Login::trusting));
    }

    /** The JSON of the reply, whatever its status. */
    JsonNode call(String method, String path, Duration timeout) throws IOException {
        var connection = (HttpURLConnection) URI.create((login.isPresent() ? "https://" : "http://") + address + path)
                .toURL()
                .openConnection(java.net.Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secured) {
            secured.setSSLSocketFactory(login.orElseThrow().tls().getSocketFactory());
            secured.setRequestProperty("Authorization", login.orElseThrow().authorization());
        }
        try {
            connection.setRequestMethod(method);
            connection.setConnectTimeout((int) timeout.toMillis());
            connection.setReadTimeout((int) timeout.toMillis());
            if (connection.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
                throw new IllegalArgumentException(address + " refused CUTLINE_PASSWORD for user " + Login.user());
            }
            return Json.MAPPER.readTree(
                    connection.getResponseCode() < 400 ? connection.getInputStream() : connection.getErrorStream());
        } catch (IOException e) {
            throw new IOException("no answer from " + address + ": " + e.getMessage(), e);
        } finally {
            connection.disconnect();
        }
    }

    /** Throws the node's reason if it answers with an error. */
    JsonNode require(String method, String path, Duration timeout) throws IOException {
        JsonNode reply = call(method, path, timeout);
        if (reply.has("error")) {
            throw new IOException(reply.at("/error/reason").asText());
        }
        return reply;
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
