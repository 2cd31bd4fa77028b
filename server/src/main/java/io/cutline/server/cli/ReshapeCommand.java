package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.UrlEscapers;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Begins a reshape, and shows how far it has got. */
@Command(
        name = "reshape",
        description = {
            "Changes the shards, groups or types of a live index, and waits for the switch.",
            "With no option it watches the reshape that is under way. That goes on if the command is interrupted."
        })
final class ReshapeCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final int BAR = 30;
    private static final int MISFITS_SHOWN = 10;

    @CommandLine.ParentCommand
    AdminCommand admin;

    @Parameters(paramLabel = "INDEX")
    String index;

    @Option(names = "--shards", paramLabel = "N", description = "The new number_of_shards.")
    Optional<Integer> shards = Optional.empty();

    @Option(names = "--groups", paramLabel = "N", description = "The new number_of_groups.")
    Optional<String> groups = Optional.empty();

    @Option(
            names = "--type",
            paramLabel = "FIELD=TYPE",
            description =
                    "A field's new type. It keeps its sub-fields, and the options that the type takes. It may be repeated.")
    Map<String, String> types = new LinkedHashMap<>();

    @Option(names = "--revert", description = "Goes back to the old index, with every write since.")
    boolean reverts;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RestClient rest = new RestClient(admin.http);
        String named = "/" + UrlEscapers.urlPathSegmentEscaper().escape(index);
        String path = named + "/_reshape";
        ObjectNode body = Json.object();
        shards.ifPresent(count -> body.withObjectProperty("settings").put("number_of_shards", count));
        groups.ifPresent(count -> body.withObjectProperty("settings").put("number_of_groups", count));
        if (reverts && !(body.isEmpty() && types.isEmpty())) {
            throw new IllegalArgumentException("--revert takes no other option");
        } else if (!types.isEmpty()) {
            JsonNode described = rest.require("GET", named + "/_mapping", TIMEOUT, JsonNode::isObject);
            if (!described.has(index)) {
                throw new IllegalArgumentException("[" + index + "] is no index's own name");
            }
            body.putObject("mappings")
                    .set("properties", RetypedFields.of(described.path(index).path("mappings"), types));
        }
        if (reverts || !body.isEmpty()) {
            rest.require(
                    "POST",
                    reverts ? path + "/_revert" : path,
                    Optional.of(body),
                    TIMEOUT,
                    reply -> reply.has("accepted"));
        }
        String shown = "";
        while (true) {
            JsonNode now = rest.require("GET", path, TIMEOUT, reply -> reply.has("stage"));
            String line = describe(now);
            if (!line.equals(shown)) {
                System.out.println(line);
            }
            shown = line;
            String stage = now.path("stage").asText();
            if (stage.equals("stopped")
                    || (!stage.equals("copying")
                            && now.path("will_switch").asBoolean()
                            && !now.path("misfits").isEmpty())) {
                showMisfits(now.path("misfits"), path);
                throw new IOException(
                        stage.equals("stopped")
                                ? "the reshape has stopped, and the index serves as usual. To clear it: DELETE " + path
                                : "the switch waits until those documents are changed or deleted");
            } else if (!now.path("will_switch").asBoolean()
                    && List.of("ready", "keeping").contains(stage)) {
                System.out.println("The " + now.path("serving").asText() + " index serves, and the other follows it.");
                return 0;
            }
            Thread.sleep(LOOK_EVERY);
        }
    }

    private static void showMisfits(JsonNode misfits, String path) {
        for (int i = 0; i < Math.min(MISFITS_SHOWN, misfits.size()); i++) {
            System.err.println(
                    misfits.get(i).path("_id") + ": " + misfits.get(i).path("reason"));
        }
        if (misfits.size() > MISFITS_SHOWN) {
            System.err.println("GET " + path + " lists " + (misfits.size() - MISFITS_SHOWN) + " more.");
        }
    }

    private static String describe(JsonNode reshape) {
        long documents = reshape.path("documents").asLong();
        long copied = Math.min(documents, reshape.path("copied").asLong());
        String stage = reshape.path("stage").asText();
        int filled =
                List.of("copying", "stopped").contains(stage) ? (int) (BAR * copied / Math.max(1, documents)) : BAR;
        return "[%s%s] %s, %,d of %,d documents%s"
                .formatted(
                        "#".repeat(filled),
                        " ".repeat(BAR - filled),
                        stage,
                        copied,
                        documents,
                        reshape.hasNonNull("problem") ? ": " + reshape.get("problem") : "");
    }
}
