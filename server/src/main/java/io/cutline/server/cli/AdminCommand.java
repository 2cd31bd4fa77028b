package io.cutline.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Upkeep of a running cluster, through any node's REST port. */
@Command(
        name = "admin",
        description = "Founds or upgrades a cluster, drains a node, reshapes an index, or recovers from a loss.",
        subcommands = {AdoptCommand.class, ReshapeCommand.class})
final class AdminCommand {
    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            scope = CommandLine.ScopeType.INHERIT,
            description = "Any node that is up. Default: ${DEFAULT-VALUE}.")
    String http = "127.0.0.1:" + Layout.DEFAULT_HTTP_PORT;

    @Command(name = "init", description = "Founds a new cluster. Run it once, against a seed, when every seed is up.")
    void init() throws IOException {
        call("POST", "/_cluster/_init");
    }

    @Command(
            name = "drain",
            description = "Starts moving every replica off a node. /_cat/nodes shows how many are left.")
    void drain(@Parameters(paramLabel = "NODE") String node) throws IOException {
        call("PUT", "/_nodes/" + escape(node) + "/_drain");
    }

    @Command(name = "undrain", description = "Lets a drained node hold replicas again.")
    void undrain(@Parameters(paramLabel = "NODE") String node) throws IOException {
        call("DELETE", "/_nodes/" + escape(node) + "/_drain");
    }

    @Command(name = "forget-node", description = "Removes a node that is down and holds no replica.")
    void forgetNode(@Parameters(paramLabel = "NODE") String node) throws IOException {
        call("DELETE", "/_nodes/" + escape(node));
    }

    @Command(
            name = "accept-data-loss",
            description =
                    "Lets an index go on with the replicas that are up, as they are. Acknowledged writes may be lost.")
    void acceptDataLoss(@Parameters(paramLabel = "INDEX") String index) throws IOException {
        call("POST", "/" + escape(index) + "/_accept_data_loss");
    }

    @Command(
            name = "accept-metadata-loss",
            description =
                    "Lets the metadata go on with the voters that are up. Recently created indices may be lost, and every role, and every user but the first, is suspended.")
    void acceptMetadataLoss() throws IOException {
        LivingMajority.requireNone(new RestClient(http));
        call("POST", "/_cluster/_accept_metadata_loss");
    }

    @Command(
            name = "resume",
            description =
                    "Ends the suspension of users and roles after a loss of metadata. First repeat any recent change to them.")
    void resume(@Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) throws IOException {
        call("POST", "/_security/_resume/" + escape(String.join(",", names)));
    }

    @Command(
            name = "rejoin",
            description =
                    "Makes the node at --http join the nodes that went on without it. What only it holds is lost to the cluster.")
    void rejoin() throws IOException {
        JsonNode reply = call("POST", "/_cluster/_rejoin");
        reply.optional("definitions")
                .ifPresent(file -> System.out.println(
                        "Its users, roles, aliases, views and templates are saved on that node, in " + file.asText()));
        if (reply.path("stopping").asBoolean()) {
            System.out.println("The node is stopping. Start it again, and it joins the others.");
        }
    }

    @Command(
            name = "confirm-alone",
            description =
                    "Lets the node at --http start on a folder of an earlier version, if its cluster has no other node.")
    void confirmAlone() throws IOException {
        call("POST", "/_cluster/_confirm_alone");
    }

    @Command(
            name = "finish-upgrade",
            description = "Raises the wire level, once every node runs the new build. There is no way back afterwards.")
    void finishUpgrade(
            @Option(
                            names = "--keep-wildcard",
                            paramLabel = "NAME,...",
                            description = "The users and roles whose right on * is meant to cover every index.")
                    Optional<String> kept)
            throws IOException {
        call(
                "POST",
                "/_cluster/_finish_upgrade"
                        + kept.map(names -> "?keep_wildcard=" + URLEncoder.encode(names, StandardCharsets.UTF_8))
                                .orElse(""));
    }

    private JsonNode call(String method, String path) throws IOException {
        JsonNode reply = new RestClient(http).require(method, path, Duration.ofMinutes(2));
        System.out.println("acknowledged");
        return reply;
    }

    private static String escape(String segment) {
        return UrlEscapers.urlPathSegmentEscaper().escape(segment);
    }
}
