package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.HttpsURLConnection;

/** The commands' calls to a node. */
record RestClient(String address, Optional<Login> login) {
    private static final int MOST_SHOWN = 200;

    /** With the login that the environment gives, if any. */
    RestClient(String address) {
        this(address, Login.folder().map(Login::trusting));
    }

    /** The JSON of the reply, whatever its status. */
    JsonNode call(String method, String path, Duration timeout) throws IOException {
        return call(method, path, Optional.empty(), timeout);
    }

    private JsonNode call(String method, String path, Optional<JsonNode> sent, Duration timeout) throws IOException {
        var connection = (HttpURLConnection) URI.create((login.isPresent() ? "https://" : "http://") + address + path)
                .toURL()
                .openConnection(java.net.Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secured) {
            secured.setSSLSocketFactory(login.orElseThrow().tls().getSocketFactory());
            secured.setRequestProperty("Authorization", login.orElseThrow().authorization());
        }
        try {
            connection.setRequestMethod(method);
            // It would go on as a GET, which does nothing and succeeds.
            connection.setInstanceFollowRedirects(false);
            connection.setConnectTimeout((int) timeout.toMillis());
            connection.setReadTimeout((int) timeout.toMillis());
            if (sent.isPresent()) {
                connection.setDoOutput(true);
                connection.setRequestProperty("Content-Type", "application/json");
                Json.MAPPER.writeValue(connection.getOutputStream(), sent.get());
            }
            if (connection.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
                throw new IllegalArgumentException(address + " refused CUTLINE_PASSWORD for user " + Login.user());
            }
            InputStream body =
                    connection.getResponseCode() < 400 ? connection.getInputStream() : connection.getErrorStream();
            if (body == null) {
                throw new IOException("HTTP " + connection.getResponseCode() + " with no body");
            }
            return Json.MAPPER.readTree(body);
        } catch (IOException e) {
            throw new IOException("no answer from " + address + ": " + e.getMessage(), e);
        } finally {
            connection.disconnect();
        }
    }

    /** Throws unless a node acknowledges the change. */
    JsonNode require(String method, String path, Duration timeout) throws IOException {
        return require(
                method, path, timeout, reply -> reply.path("acknowledged").booleanValue());
    }

    /** Throws unless the reply is the expected one. The lack of an error shows nothing, since a gateway may have answered. */
    JsonNode require(String method, String path, Duration timeout, Predicate<JsonNode> isExpected) throws IOException {
        return require(method, path, Optional.empty(), timeout, isExpected);
    }

    JsonNode require(
            String method, String path, Optional<JsonNode> body, Duration timeout, Predicate<JsonNode> isExpected)
            throws IOException {
        JsonNode reply = call(method, path, body, timeout);
        if (reply.at("/error/reason").isTextual()) {
            throw new IOException(reply.at("/error/reason").asText());
        } else if (!isExpected.test(reply)) {
            throw new IOException("the answer from " + address + " is no node's, so the outcome is unknown: "
                    + Ascii.truncate(reply.toString(), MOST_SHOWN, "..."));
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
