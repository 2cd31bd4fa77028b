package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import picocli.CommandLine.Option;

/** The one node that a backup or a restore talks to. */
final class NodeOptions {
    static final String USUAL_HTTP = "127.0.0.1:9240";

    @Option(names = "--http", paramLabel = "HOST:PORT", description = "Any node.")
    String http = USUAL_HTTP;

    @Option(
            names = "--sql",
            paramLabel = "HOST:PORT",
            description = "The same node's SQL address (default: the one that it advertises).")
    String sql;

    Node node() {
        if (sql == null) {
            sql = advertisedSql();
        }
        return new Node(http, 0, sql, http, null);
    }

    private String advertisedSql() {
        RestClient rest = new RestClient(http);
        JsonNode name = rest.get("/").require().path("name");
        return rest.get("/_cat/nodes?format=json&h=name,sql")
                .require()
                .valueStream()
                .filter(node -> node.path("name").equals(name))
                .map(node -> node.path("sql").asText())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the node at " + http + " is in no cluster yet"));
    }
}
