package io.cutline.harness.dashboards;

import io.cutline.harness.load.Indices;
import io.cutline.tools.client.Router;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A cluster, with bulks and connections spread over the nodes that answer. */
public final class CutlineStore extends Store {
    private static final String ID = "_id";

    private final Router router;
    private final Indices indices;
    private final int replicas;
    private final boolean oneShard;
    private final boolean cache;

    /** @param oneShard whether each index has one shard, and not the number that its table declares */
    public CutlineStore(Router router, int replicas, boolean oneShard, boolean cache) {
        this.router = router;
        this.replicas = replicas;
        this.oneShard = oneShard;
        this.cache = cache;
        indices = new Indices(router);
    }

    @Override
    void create(Table table) {
        Map<String, String> types = new LinkedHashMap<>();
        table.columns.forEach(column -> types.put(column.name(), column.type()));
        types.remove(ID);
        indices.create(table.name, oneShard ? 1 : table.shards, replicas, types);
    }

    @Override
    void insert(List<Write> rows) {
        indices.load(ndjson(rows), rows.size());
    }

    @Override
    void finishLoad(List<Table> tables) {
        tables.forEach(table -> indices.requireCount(table.name, table.size));
    }

    @Override
    Optional<String> write(List<Write> bulk) {
        return indices.send(ndjson(bulk), bulk.size());
    }

    private static String ndjson(List<Write> writes) {
        var body = new StringBuilder();
        for (Write write : writes) {
            body.append("{\"" + (write.deletes() ? "delete" : "index") + "\":{\"_index\":\"" + write.table().name
                    + "\",\"_id\":\"" + write.id() + "\"}}\n");
            if (!write.deletes()) {
                write.appendJson(body, write.table().key().name().equals(ID) ? 1 : 0);
                body.append('\n');
            }
        }
        return body.toString();
    }

    @Override
    int serverFor(int client) {
        return router.choose(client);
    }

    @Override
    Connection connect(int server) throws SQLException {
        Connection connection = router.node(server).connect();
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.cache = " + (cache ? "on" : "off"));
        }
        return connection;
    }

    @Override
    void suspect(int server) {
        router.suspect(server);
    }
}
