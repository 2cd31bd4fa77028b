package io.cutline.server.rest;

import com.google.common.base.Strings;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.sql.session.Activity;
import io.cutline.sql.session.ClusterActivity;
import java.time.Instant;

/** Lists the queries of this node and of the cluster, and cancels this node's. */
public final class QueryEndpoints {
    private final Activity activity;
    private final ClusterActivity everywhere;

    public QueryEndpoints(Activity activity, ClusterActivity everywhere) {
        this.everywhere = everywhere;
        this.activity = activity;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("GET", "/_cat/queries", this::list, CatTable.PARAMS);
        router.forAnyUser().add("GET", "/_cat/activity", this::listEverywhere, CatTable.PARAMS);
        router.forAnyUser().add("GET", "/_cat/recent_queries", this::listRecent, CatTable.PARAMS);
        router.forAnyUser().add("POST", "/_queries/{id}/_cancel", this::cancel);
    }

    private Reply list(Request request) {
        CatTable table = new CatTable("id", "user", "elapsed_ms", "sql");
        for (Activity.Running query : activity.running(request.caller())) {
            table.add(query.id(), query.user(), query.elapsed().toMillis(), query.sql());
        }
        return table.toReply(request);
    }

    private Reply listEverywhere(Request request) {
        CatTable table = new CatTable("node", "state", "id", "pid", "user", "elapsed_ms", "sql");
        for (ClusterActivity.Listing listing : everywhere.list(request.caller()).join()) {
            listing.gap().ifPresent(gap -> table.add(listing.node(), gap));
            for (Activity.Running query : listing.queries()) {
                table.add(
                        listing.node(),
                        "active",
                        query.id(),
                        query.processId(),
                        query.user(),
                        query.elapsed().toMillis(),
                        query.sql());
            }
        }
        return table.toReply(request);
    }

    private Reply listRecent(Request request) {
        CatTable table = new CatTable("node", "state", "ended", "user", "elapsed_ms", "sqlstate", "error", "sql");
        for (ClusterActivity.History history :
                everywhere.history(request.caller()).join()) {
            if (!history.answered()) {
                table.add(history.node(), ClusterActivity.SILENT);
            }
            for (Activity.Ended ended : history.queries()) {
                Activity.Running query = ended.query();
                table.add(
                        history.node(),
                        ended.state(),
                        Instant.ofEpochMilli(ended.endMillis()),
                        query.user(),
                        query.elapsed().toMillis(),
                        ended.sqlState(),
                        Strings.emptyToNull(ended.error()),
                        query.sql());
            }
        }
        return table.toReply(request);
    }

    private Reply cancel(Request request) {
        String id = request.segment("id");
        if (!id.matches("\\d{1,18}") || !activity.cancel(Long.parseLong(id), request.caller())) {
            throw ErrorCode.QUERY_NOT_FOUND.error("no query [", id, "] is running on this node");
        }
        return Reply.acknowledged();
    }
}
