package io.cutline.server.cli;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The contents of {@code cluster.json}.
 *
 * @param seeds the founders' transport addresses
 * @param basePort null for the default ports
 * @param heap null to size it from the machine
 * @param security the folder that all its nodes are secured with, or null
 * @param unfounded true until {@code cluster start} has founded the cluster, which it then never does again
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record Layout(
        List<Member> nodes,
        List<String> seeds,
        Integer basePort,
        String heap,
        String rebuildAfter,
        String security,
        boolean unfounded) {
    static final int DEFAULT_SQL_PORT = 5440;
    static final int DEFAULT_HTTP_PORT = 9240;
    private static final int DEFAULT_TRANSPORT_PORT = 9440;
    private static final int PORTS_PER_NODE = 3;

    /** @param pid that of its last process, which may have ended */
    record Member(String name, long pid, String sql, String http, String transport, String data, String log) {
        Member withPid(long newPid) {
            return new Member(name, newPid, sql, http, transport, data, log);
        }
    }

    /** The node with this number, before it has a process. */
    static Member member(Path dir, Integer basePort, int number) {
        String name = "n" + number;
        IntFunction<String> address = port -> "127.0.0.1:" + port;
        int first = basePort == null ? 0 : basePort + PORTS_PER_NODE * number;
        return new Member(
                name,
                0,
                address.apply(basePort == null ? DEFAULT_SQL_PORT + number : first),
                address.apply(basePort == null ? DEFAULT_HTTP_PORT + number : first + 1),
                address.apply(basePort == null ? DEFAULT_TRANSPORT_PORT + number : first + 2),
                dir.resolve(name).toString(),
                dir.resolve(name + ".log").toString());
    }

    /** Every node is given all as its seeds, so that a founder that has lost its disk waits for those added since. */
    List<String> transports() {
        return nodes.stream().map(Member::transport).toList();
    }

    Optional<Login> login() {
        return Optional.ofNullable(security).map(folder -> Login.trusting(Path.of(folder)));
    }

    RestClient rest(Member node) {
        return new RestClient(node.http(), login());
    }

    Member node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no node " + name + ", only "
                        + nodes.stream().map(Member::name).toList()));
    }

    /** With this node in place of the one of its name, or else at the end. */
    Layout with(Member member) {
        Map<String, Member> byName = new LinkedHashMap<>();
        nodes.forEach(node -> byName.put(node.name(), node));
        byName.put(member.name(), member);
        return new Layout(List.copyOf(byName.values()), seeds, basePort, heap, rebuildAfter, security, unfounded);
    }

    /** The folder that the nodes' files were in when this was written. */
    Path home() {
        return Path.of(nodes.getFirst().data()).getParent();
    }

    /** The same nodes with their files in another folder, and no processes. */
    Layout movedTo(Path dir) {
        List<Member> moved = IntStream.range(0, nodes.size())
                .mapToObj(number -> member(dir, basePort, number))
                .toList();
        return new Layout(moved, seeds, basePort, heap, rebuildAfter, security, unfounded);
    }

    Layout founded() {
        return new Layout(nodes, seeds, basePort, heap, rebuildAfter, security, false);
    }
}
