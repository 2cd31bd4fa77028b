package io.cutline.tools.client;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options that name running nodes, on any machines. */
public final class Addresses {
    @Option(
            names = "--http",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Uses the running nodes at these addresses.")
    List<String> http = new ArrayList<>();

    @Option(
            names = "--sql",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Their SQL addresses, in the same order.")
    List<String> sql = new ArrayList<>();

    /** None if no address was given. */
    public List<Node> nodes() {
        if (http.size() != sql.size()) {
            throw new IllegalStateException("--http and --sql must each name every node");
        }
        return IntStream.range(0, http.size())
                .mapToObj(i -> new Node(http.get(i), 0, sql.get(i), http.get(i), null))
                .toList();
    }
}
