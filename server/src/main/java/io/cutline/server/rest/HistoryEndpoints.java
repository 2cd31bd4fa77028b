package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.cutline.cluster.ClusterNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Rights;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Role;
import io.cutline.metadata.User;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The command that ends an upgrade, and those for a node that doubts its place in the cluster, which act on that node alone. */
public record HistoryEndpoints(ClusterNode node) {
    private static final String KEEP_WILDCARD = "keep_wildcard";

    /** From this level on, a grant on all tables names each. */
    private static final int NAMED_GRANTS_SINCE = 9;

    public void addTo(Router router) {
        router.add("GET", "/_cluster/_other_voters", _ -> otherVoters());
        router.add("POST", "/_cluster/_rejoin", this::rejoin);
        router.add("POST", "/_cluster/_confirm_alone", this::confirmAlone);
        router.add("POST", "/_cluster/_finish_upgrade", this::finishUpgrade, KEEP_WILDCARD);
    }

    private Reply finishUpgrade(Request request) {
        request.requireNoBody();
        if (!WireLevel.allows(NAMED_GRANTS_SINCE)) {
            requireWildcardsMeant(request);
        }
        node.upgrade().finish().join();
        return Reply.acknowledged();
    }

    /** An earlier build stored a grant on all tables as a right on {@code *}, and let a revocation of one table succeed and take nothing. */
    private void requireWildcardsMeant(Request request) {
        ClusterState state = node.catalog().sync().join();
        Map<String, Rights> held = new TreeMap<>(Maps.transformValues(state.users(), User::rights));
        held.putAll(Maps.transformValues(state.roles(), Role::rights));
        held.values().removeIf(rights -> !rights.byPattern().containsKey(Rights.EVERY_INDEX));
        held.remove(request.caller().name());
        request.param(KEEP_WILDCARD)
                .map(Splitter.on(',')::splitToList)
                .orElse(List.of())
                .forEach(held::remove);
        if (!held.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error(
                    held.keySet(),
                    " have a right on *, which covers every index, also later ones and those that a REVOKE named. ",
                    "An earlier build stored GRANT ... ON ALL TABLES so too. Revoke it ON ALL TABLES and grant what is to stay, ",
                    "or name those for whom * is meant: finish-upgrade --keep-wildcard ",
                    String.join(",", held.keySet()));
        }
    }

    private Reply rejoin(Request request) {
        request.requireNoBody();
        ObjectNode reply = Json.object().put("acknowledged", true);
        boolean joined = node.rejoin(dropped -> reply.put(
                        "definitions",
                        DroppedDefinitions.save(dropped, node.dataFolder()).toString()))
                .join();
        return Reply.of(200, reply.put("stopping", !joined));
    }

    private Reply otherVoters() {
        ObjectNode json = Json.object();
        ObjectNode addresses = json.putObject("http");
        node.otherVoters().forEach(voter -> addresses.put(voter.name(), voter.http()));
        return Reply.of(200, json);
    }

    private Reply confirmAlone(Request request) {
        request.requireNoBody();
        node.confirmAlone();
        return Reply.acknowledged();
    }
}
