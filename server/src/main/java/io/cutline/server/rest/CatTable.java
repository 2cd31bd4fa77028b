package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@code _cat} answer: aligned text, or with {@code format=json} an object for each row. Every cell is a string or null. */
final class CatTable {
    static final String[] PARAMS = {"format", "v", "h"};

    private final List<String> headers;
    private final List<List<String>> rows = new ArrayList<>();

    CatTable(String... headers) {
        this.headers = List.of(headers);
    }

    /** Cells that are left off the end are null. */
    void add(Object... cells) {
        rows.add(Arrays.stream(Arrays.copyOf(cells, headers.size()))
                .map(cell -> Objects.toString(cell, null))
                .toList());
    }

    Reply toReply(Request request) {
        List<String> shown = request.param("h")
                .map(names -> Stream.of(names.split(",")).distinct().toList())
                .orElse(headers);
        if (!headers.containsAll(shown)) {
            throw ErrorCode.BAD_REQUEST.error("h may name only ", headers);
        }
        // v adds a heading, which has no gain to measure and no entry in the journal. It is off so that scripts get
        // rows
        // alone. Use it to read a table by eye.
        String format = request.param("format").orElse("text");
        return switch (format) {
            case "json" -> Reply.of(200, json(shown));
            case "text" ->
                new Reply.Text(
                        "text/plain; charset=UTF-8",
                        text(shown, !request.param("v").orElse("false").equals("false")));
            default -> throw ErrorCode.BAD_REQUEST.error("format must be text or json, but is [", format, "]");
        };
    }

    private ArrayNode json(List<String> shown) {
        ArrayNode array = Json.MAPPER.createArrayNode();
        for (List<String> row : rows) {
            ObjectNode object = array.addObject();
            shown.forEach(name -> object.put(name, row.get(headers.indexOf(name))));
        }
        return array;
    }

    private String text(List<String> shown, boolean withHeaders) {
        List<List<String>> lines = Stream.concat(withHeaders ? Stream.of(headers) : Stream.empty(), rows.stream())
                .toList();
        String pattern = shown.stream()
                .map(name -> "%-"
                        + lines.stream()
                                .mapToInt(line -> cell(line, name).length())
                                .reduce(1, Math::max) + "s")
                .collect(Collectors.joining(" "));
        return lines.stream()
                .map(line -> pattern.formatted(shown.stream()
                                        .map(name -> cell(line, name))
                                        .toArray())
                                .stripTrailing() + "\n")
                .collect(Collectors.joining());
    }

    private String cell(List<String> line, String name) {
        // One user's query must not forge a row, or steer the terminal, of the admin who lists it.
        return CharMatcher.javaIsoControl()
                .replaceFrom(Objects.requireNonNullElse(line.get(headers.indexOf(name)), ""), ' ');
    }
}
