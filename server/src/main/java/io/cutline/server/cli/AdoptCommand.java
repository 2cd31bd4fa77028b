package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes back an index that was deleted or forgotten. */
@Command(
        name = "adopt",
        description = {
            "Makes an index of the replicas that nodes keep in deleted/ or forgotten/, with their versions, tombstones and mapping.",
            "With no arguments it lists what can be adopted. If it is interrupted, run it again."
        })
final class AdoptCommand implements Callable<Integer> {
    /** Each replica is read through, and may be copied. */
    private static final Duration PATIENCE = Duration.ofHours(6);

    @CommandLine.ParentCommand
    AdminCommand admin;

    @Parameters(paramLabel = "NAME-UUID", arity = "0..1", description = "As it is listed.")
    Optional<String> source = Optional.empty();

    @Option(names = "--as", paramLabel = "NEW", description = "The new index's name, which must be free.")
    Optional<String> name = Optional.empty();

    @Option(
            names = "--from",
            paramLabel = "PATTERNS",
            description = "Takes only the replicas whose NODE:FOLDER matches, such as '*:forgotten/*'.")
    String from = "*";

    @Option(names = "--shards", paramLabel = "N", description = "How many the index had, if the command asks.")
    Optional<Integer> shards = Optional.empty();

    /**
     * Gains an index where no replica can be shown to have every write. It is off because the index may then lack
     * acknowledged writes. Turn it on once the nodes that the refusal names cannot be started. See journal/adopt.md.
     */
    @Option(
            names = "--accept-data-loss",
            description =
                    "Goes on with what there is, though it may lack writes. A shard with no replica begins empty.")
    boolean acceptsLoss;

    @Override
    public Integer call() throws IOException {
        if (source.isPresent() != name.isPresent()) {
            throw new IllegalArgumentException("give both NAME-UUID and --as NEW, or neither for a list");
        } else if (source.isEmpty()) {
            list();
            return 0;
        }
        String path = "/_adopt/%s?as=%s&from=%s&accept_data_loss=%s&wait_for_completion%s"
                .formatted(
                        UrlEscapers.urlPathSegmentEscaper().escape(source.get()),
                        UrlEscapers.urlFormParameterEscaper().escape(name.get()),
                        UrlEscapers.urlFormParameterEscaper().escape(from),
                        acceptsLoss,
                        shards.map(count -> "&shards=" + count).orElse(""));
        JsonNode reply = new RestClient(admin.http).require("POST", path, PATIENCE);
        reply.path("doubts").forEach(doubt -> System.err.println("It may lack writes: " + doubt.asText()));
        System.out.println("Adopted as " + name.get() + ". Aliases, views and named cuts are not taken back.");
        return 0;
    }

    private void list() throws IOException {
        JsonNode reply = new RestClient(admin.http)
                .require("GET", "/_adopt", Duration.ofMinutes(2), json -> json.has("indices"));
        for (JsonNode index : reply.path("indices")) {
            System.out.println(index.path("source").asText() + "  set aside "
                    + index.path("set_aside").asText());
            index.path("replicas").forEach(replica -> System.out.println("    " + replica.asText()));
        }
        if (!reply.path("silent_nodes").isEmpty()) {
            throw new IOException("nodes " + reply.path("silent_nodes") + " did not answer, and may have more");
        } else if (reply.path("indices").isEmpty()) {
            System.out.println("No node keeps a deleted or forgotten replica.");
        }
    }
}
