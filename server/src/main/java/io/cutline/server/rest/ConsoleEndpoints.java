package io.cutline.server.rest;

import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** The files of the web console, and the one fact that it needs and no other endpoint gives to every user. */
public final class ConsoleEndpoints {
    /** Only the console's own files run, they reach only this node, and no string can be made into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
            + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Map<String, String> HEADERS =
            Map.of("Content-Security-Policy", POLICY, "X-Content-Type-Options", "nosniff", "Cache-Control", "no-store");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    /** Each has a route of its own, so no request ever names a resource. */
    private static final List<String> FILES = List.of(
            "api.js",
            "chart.js",
            "console.css",
            "dom.js",
            "editor.js",
            "icon.svg",
            "main.js",
            "map.js",
            "plan.js",
            "queries.js",
            "schema.js",
            "table.js",
            "words.js");

    static final Reply PAGE = file("index.html");

    private final String nodeName;
    private final DoubleSupplier cutAgeMillis;

    /** @param cutAgeMillis NaN while there is no cut */
    public ConsoleEndpoints(String nodeName, DoubleSupplier cutAgeMillis) {
        this.nodeName = nodeName;
        this.cutAgeMillis = cutAgeMillis;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("GET", "/_console/status", _ -> status());
        for (String name : FILES) {
            Reply file = file(name);
            router.forAnyUser().add("GET", "/_console/" + name, _ -> file);
        }
    }

    private Reply status() {
        double age = cutAgeMillis.getAsDouble();
        return Reply.of(
                200,
                Json.object()
                        .put("node", nodeName)
                        .put("cut_age_ms", Double.isNaN(age) ? null : Long.valueOf((long) age)));
    }

    private static Reply file(String name) {
        String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1)) + "; charset=UTF-8";
        try (InputStream in = ConsoleEndpoints.class.getResourceAsStream("/console/" + name)) {
            return new Reply.Text(type, new String(in.readAllBytes(), StandardCharsets.UTF_8), HEADERS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
