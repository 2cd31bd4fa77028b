package io.cutline.cluster.discovery;

import io.cutline.metadata.NodeInfo;
import io.cutline.net.transport.AddressedTransport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells the transport where each node is, by the metadata and by greetings. Where those differ, the node may have moved while the
 * metadata had no leader, or the greeting may be from a second process of its name. So the listed address stands for as long as a node
 * of that name answers there. Thread-safe.
 */
final class AddressBook {
    /** A node that has greeted from another address than the listed one. */
    record Dispute(String node, String listed, String claimed) {}

    private final AddressedTransport transport;
    private final Map<String, String> claims = new HashMap<>();
    private Map<String, NodeInfo> listed = Map.of();

    AddressBook(AddressedTransport transport) {
        this.transport = transport;
    }

    /** The first state replaces a roster's addresses, but may itself be older than a greeting. */
    synchronized void list(Map<String, NodeInfo> nodes) {
        for (NodeInfo node : nodes.values()) {
            NodeInfo before = listed.get(node.name());
            if (before == null
                    ? !claims.containsKey(node.name())
                    : !before.transport().equals(node.transport()) || (node.up() && !before.up())) {
                claims.remove(node.name());
                transport.learn(node.name(), node.transport());
            }
        }
        listed = nodes;
    }

    synchronized void greetedBy(Hello peer) {
        claims.put(peer.name(), peer.address());
        if (disputeOver(peer.name()).isEmpty()) {
            transport.learn(peer.name(), peer.address());
        }
    }

    /** The addresses from which these nodes have greeted. */
    synchronized List<String> claimedBy(List<String> nodes) {
        return nodes.stream().map(claims::get).filter(Objects::nonNull).toList();
    }

    synchronized Set<String> greeters() {
        return new TreeSet<>(claims.keySet());
    }

    synchronized List<Dispute> disputes() {
        return claims.keySet().stream()
                .flatMap(node -> disputeOver(node).stream())
                .toList();
    }

    private Optional<Dispute> disputeOver(String node) {
        return Optional.ofNullable(listed.get(node))
                .map(info -> new Dispute(node, info.transport(), claims.getOrDefault(node, info.transport())))
                .filter(dispute -> !dispute.listed().equals(dispute.claimed()));
    }

    /** Takes the answer to a greeting of the listed address. Silence settles nothing for good, as that node may only be paused. */
    synchronized void settle(Dispute dispute, Optional<Hello> answer) {
        if (disputeOver(dispute.node()).equals(Optional.of(dispute))) {
            if (answer.filter(hello -> hello.name().equals(dispute.node())).isPresent()) {
                claims.put(dispute.node(), dispute.listed());
            }
            transport.learn(dispute.node(), claims.get(dispute.node()));
        }
    }
}
