package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.sql.session.Activity;

/** Lists and cancels the queries that this node coordinates. */
public final class QueryEndpoints {
    private final Activity activity;

    public QueryEndpoints(Activity activity) {
        this.activity = activity;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("GET", "/_cat/queries", this::list, CatTable.PARAMS);
        router.forAnyUser().add("POST", "/_queries/{id}/_cancel", this::cancel);
    }

    private Reply list(Request request) {
        CatTable table = new CatTable("id", "user", "elapsed_ms", "sql");
        for (Activity.Running query : activity.running(request.caller())) {
            table.add(query.id(), query.user(), query.elapsed().toMillis(), query.sql());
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
