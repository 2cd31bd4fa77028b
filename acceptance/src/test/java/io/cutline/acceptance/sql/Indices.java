package io.cutline.acceptance.sql;

import io.cutline.acceptance.Visibility;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Loads tables into the cluster by a crooked path, so that shards also hold overwritten and deleted versions. */
final class Indices {
    private static final int BULK_ITEMS = 2000;

    private final RestClient rest;

    Indices(RestClient rest) {
        this.rest = rest;
    }

    void load(Table table, Layout layout) {
        create(table, layout);
        int rows = table.rows().size();
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            Map<String, Object> right = table.document(row);
            Map<String, Object> stale = table.document((row + 1) % rows);
            switch (row % 8) {
                case 0 -> {
                    first.add(item("index", row, stale));
                    second.add(item("index", row, right));
                }
                case 1 -> {
                    first.add(item("index", row, stale));
                    second.add(item("update", row, Map.of("doc", right)));
                }
                case 2 -> {
                    first.add(item("index", rows + row, right));
                    second.add(action("delete", rows + row));
                    second.add(item("create", row, right));
                }
                default -> first.add(item("index", row, right));
            }
        }
        send(table, first);
        send(table, second);
    }

    /** Writes only the documents in which the two differ. */
    void change(Table from, Table to) {
        List<String> items = new ArrayList<>();
        for (int row = 0; row < Math.max(from.rows().size(), to.rows().size()); row++) {
            if (row >= to.rows().size()) {
                items.add(action("delete", row));
            } else if (row >= from.rows().size()
                    || !from.rows().get(row).equals(to.rows().get(row))) {
                items.add(item("index", row, to.document(row)));
            }
        }
        send(to, items);
    }

    void drop(Table table) {
        rest.delete("/" + table.name()).require();
    }

    private void create(Table table, Layout layout) {
        Map<String, Object> properties = new LinkedHashMap<>();
        table.fields().forEach((name, type) -> properties.put(name, Map.of("type", type)));
        Map<String, Object> settings =
                Map.of("number_of_shards", layout.shards(), "max_terms_count", layout.maxTerms());
        rest.put(
                        "/" + table.name(),
                        Json.write(Map.of("settings", settings, "mappings", Map.of("properties", properties))))
                .require();
    }

    private static String action(String action, int id) {
        return Json.write(Map.of(action, Map.of("_id", String.valueOf(id)))) + "\n";
    }

    private static String item(String action, int id, Map<String, ?> body) {
        return action(action, id) + Json.write(body) + "\n";
    }

    private void send(Table table, List<String> items) {
        for (int from = 0; from < items.size(); from += BULK_ITEMS) {
            String body = String.join("", items.subList(from, Math.min(items.size(), from + BULK_ITEMS)));
            RestClient.Response response = rest.post("/" + table.name() + "/_bulk", body);
            if (response.require().path("errors").asBoolean()) {
                throw new IllegalStateException("loading " + table.name() + " failed: " + response.body());
            }
        }
        Visibility.awaitOf(rest, table.name());
    }
}
