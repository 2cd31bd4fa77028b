package io.cutline.server.rest;

import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** The files of the web console, and the facts that it needs and no other endpoint gives to every user. */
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
            "example.js",
            "history.js",
            "icon.svg",
            "main.js",
            "map.js",
            "named.js",
            "pin.js",
            "plan.js",
            "queries.js",
            "reshapes.js",
            "schema.js",
            "settings.js",
            "table.js",
            "words.js");

    /** Each is a WebJar's name, and then a path in it. */
    private static final List<String> LIBRARIES = List.of(
            "codemirror/lib/codemirror.js",
            "codemirror/lib/codemirror.css",
            "codemirror/mode/sql/sql.js",
            "codemirror/addon/comment/comment.js",
            "codemirror/addon/edit/matchbrackets.js",
            "codemirror/addon/hint/show-hint.js",
            "codemirror/addon/hint/show-hint.css",
            "uplot/dist/uPlot.iife.min.js",
            "uplot/dist/uPlot.min.css");

    static final Reply PAGE = file("/console/index.html");

    private final String nodeName;
    private final DoubleSupplier cutAgeMillis;

    /** @param cutAgeMillis NaN while there is no cut */
    public ConsoleEndpoints(String nodeName, DoubleSupplier cutAgeMillis) {
        this.nodeName = nodeName;
        this.cutAgeMillis = cutAgeMillis;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("GET", "/_console/status", this::status);
        for (String name : FILES) {
            router.forAnyUser().add("GET", "/_console/" + name, _ -> file("/console/" + name));
        }
        for (String path : LIBRARIES) {
            router.forAnyUser().add("GET", "/_console/" + path, _ -> library(path));
        }
    }

    private Reply status(Request request) {
        double age = cutAgeMillis.getAsDouble();
        return Reply.of(
                200,
                Json.object()
                        .put("node", nodeName)
                        .put("user", request.caller().name())
                        .put("cut_age_ms", Double.isNaN(age) ? null : Long.valueOf((long) age)));
    }

    private static Reply library(String path) {
        String jar = path.substring(0, path.indexOf('/'));
        String version = read("/META-INF/maven/org.webjars.npm/" + jar + "/pom.properties")
                .replaceFirst("(?s).*version=(\\S+).*", "$1");
        return file("/META-INF/resources/webjars/" + jar + "/" + version + path.substring(jar.length()));
    }

    private static Reply file(String name) {
        String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1)) + "; charset=UTF-8";
        return new Reply.Text(type, read(name), HEADERS);
    }

    private static String read(String resource) {
        try (InputStream in = ConsoleEndpoints.class.getResourceAsStream(resource)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
