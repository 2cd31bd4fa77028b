package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Mapping;
import io.cutline.server.http.Json;
import io.cutline.server.http.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The parts of a source that a client wants. A name stands for all that is below it too, and may have stars. */
public record SourceFilter(boolean wanted, List<String> includes, List<String> excludes) {
    public static final ImmutableList<String> PARAMS =
            ImmutableList.of("_source", "_source_includes", "_source_excludes");

    private static final int MAX_PATTERNS = 1024;

    public SourceFilter {
        if (includes.size() + excludes.size() > MAX_PATTERNS
                || Stream.concat(includes.stream(), excludes.stream())
                        .anyMatch(name -> name.length() > Mapping.MAX_NAME_LENGTH)) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[_source] may list ", MAX_PATTERNS, " names of ", Mapping.MAX_NAME_LENGTH, " characters");
        }
    }

    /** What the query string says, or else what a body has for {@code _source}. */
    public static SourceFilter of(Request request, JsonNode inBody) {
        return inQueryString(request).orElseGet(() -> of(inBody));
    }

    /** For the documents of an {@code _mget}. Those that say nothing of their own share the query string's filter. */
    public static Function<JsonNode, SourceFilter> forEachBody(Request request) {
        Optional<SourceFilter> shared = inQueryString(request);
        return own -> shared.filter(_ -> own.isMissingNode() || own.isNull()).orElseGet(() -> of(own));
    }

    private static Optional<SourceFilter> inQueryString(Request request) {
        if (PARAMS.stream().allMatch(name -> request.param(name).isEmpty())) {
            return Optional.empty();
        }
        Function<String, List<String>> names = param -> Splitter.on(',')
                .omitEmptyStrings()
                .splitToList(request.param(param).orElse(""));
        String source = request.param("_source").orElse("true");
        boolean listsNames =
                !source.equals("true") && request.param("_source_includes").isEmpty();
        return Optional.of(new SourceFilter(
                !source.equals("false"),
                names.apply(listsNames ? "_source" : "_source_includes"),
                names.apply("_source_excludes")));
    }

    private static SourceFilter of(JsonNode source) {
        if (source.isBoolean() || source.isNull()) {
            return new SourceFilter(source.asBoolean(true), List.of(), List.of());
        } else if (!source.isObject()) {
            return new SourceFilter(true, Json.texts(source, "_source"), List.of());
        }
        Options options = Options.of(source, "[_source]", "includes", "excludes", "include", "exclude");
        Function<String, List<String>> names =
                key -> Json.texts(options.get(options.has(key) ? key : key + "s"), key + "s");
        return new SourceFilter(true, names.apply("include"), names.apply("exclude"));
    }

    public boolean keepsAll() {
        return includes.isEmpty() && excludes.isEmpty();
    }

    /** Numbers keep their spelling. */
    public String apply(String source) {
        if (keepsAll()) {
            return source.substring(source.indexOf('{'), source.lastIndexOf('}') + 1);
        }
        try (JsonParser json = Json.SKIMMERS.createParser(source.substring(source.indexOf('{')))) {
            StringBuilder kept = new StringBuilder();
            json.nextToken();
            copyObject(
                    json, new StringBuilder(), new Place(includes.isEmpty(), begin(includes), begin(excludes)), kept);
            return kept.toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each of these says whether it has copied anything from inside the value. All levels share one path, since keys may be long. */
    private boolean copyObject(JsonParser json, StringBuilder path, Place place, StringBuilder kept)
            throws IOException {
        int start = kept.append('{').length();
        int prefixLength = path.length();
        while (json.nextToken() != JsonToken.END_OBJECT) {
            Effort.step();
            path.append(json.currentName());
            Place inner = place.at(path);
            int before = kept.length();
            quote(json.currentName(), kept.append(before > start ? "," : "")).append(':');
            json.nextToken();
            if (matches(inner.excludes(), path)) {
                json.skipChildren();
                kept.setLength(before);
            } else if (!copyValue(json, path, inner, kept) && !inner.included()) {
                kept.setLength(before);
            }
            path.setLength(prefixLength);
        }
        return kept.append('}').length() > start + 1;
    }

    private boolean copyValue(JsonParser json, StringBuilder path, Place place, StringBuilder kept) throws IOException {
        if (json.hasToken(JsonToken.START_OBJECT)) {
            boolean copied = copyObject(json, path.append('.'), place, kept);
            path.setLength(path.length() - 1);
            return copied;
        } else if (json.hasToken(JsonToken.START_ARRAY)) {
            int start = kept.append('[').length();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                int before = kept.length();
                if (!copyValue(json, path, place, kept.append(before > start ? "," : ""))) {
                    kept.setLength(before);
                }
            }
            return kept.append(']').length() > start + 1;
        } else if (place.included() && json.hasToken(JsonToken.VALUE_STRING)) {
            quote(json.getText(), kept);
        } else if (place.included()) {
            kept.append(json.getText());
        }
        return place.included();
    }

    /** How far each pattern has got in a path. A key then costs no more for lying under long ones. */
    private record Place(boolean included, List<Glob.Progress> includes, List<Glob.Progress> excludes) {
        Place at(StringBuilder longer) {
            List<Glob.Progress> further = included ? List.of() : over(includes, longer);
            return new Place(included || matches(further, longer), further, over(excludes, longer));
        }

        private static List<Glob.Progress> over(List<Glob.Progress> patterns, StringBuilder path) {
            return patterns.stream().map(pattern -> pattern.over(path)).toList();
        }
    }

    private static List<Glob.Progress> begin(List<String> patterns) {
        return patterns.stream()
                .flatMap(name -> Stream.of(name, name + ".*"))
                .map(Glob.Progress::of)
                .toList();
    }

    private static boolean matches(List<Glob.Progress> patterns, StringBuilder path) {
        return patterns.stream().anyMatch(pattern -> pattern.matches(path));
    }

    private static StringBuilder quote(String text, StringBuilder out) {
        JsonStringEncoder.getInstance().quoteAsString(text, out.append('"'));
        return out.append('"');
    }
}
