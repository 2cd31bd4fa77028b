package io.cutline.tools.files;

import io.cutline.tools.client.Node;
import picocli.CommandLine.Option;

/** The one node that a backup or a restore talks to. */
final class NodeOptions {
    static final String USUAL_HTTP = "127.0.0.1:9240";

    @Option(names = "--http", paramLabel = "HOST:PORT", description = "Any node.")
    String http = USUAL_HTTP;

    @Option(names = "--sql", paramLabel = "HOST:PORT", description = "The same node's SQL address.")
    String sql = "127.0.0.1:5440";

    Node node() {
        return new Node(http, 0, sql, http, null);
    }
}
