package io.cutline.server.rest;

import io.cutline.cluster.ClusterNode;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;

/** The command that ends an upgrade, and those for a node that doubts its place in the cluster, which act on that node alone. */
public record HistoryEndpoints(ClusterNode node) {
    public void addTo(Router router) {
        router.add("POST", "/_cluster/_rejoin", this::rejoin);
        router.add("POST", "/_cluster/_confirm_alone", this::confirmAlone);
        router.add("POST", "/_cluster/_finish_upgrade", this::finishUpgrade);
    }

    private Reply finishUpgrade(Request request) {
        request.requireNoBody();
        node.upgrade().finish().join();
        return Reply.acknowledged();
    }

    private Reply rejoin(Request request) {
        request.requireNoBody();
        boolean joined = node.rejoin().join();
        return Reply.of(200, Json.object().put("acknowledged", true).put("stopping", !joined));
    }

    private Reply confirmAlone(Request request) {
        request.requireNoBody();
        node.confirmAlone();
        return Reply.acknowledged();
    }
}
