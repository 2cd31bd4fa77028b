package io.cutline.harness.train;

import io.cutline.tools.client.RestClient;
import java.time.Instant;
import java.util.random.RandomGenerator;

/** Three tables of the same columns. In each, {@code k} and {@code n} name a row of the next, and {@code num} and {@code name} its own. */
final class Tables {
    static final int COUNT = 3;
    static final int GROUPS = 40;
    static final int WORDS = 500;
    static final int MINUTES = 100_000;

    private static final int[] ROWS = {150_000, 10_000, 300};
    private static final int[] SHARDS = {18, 6, 1};

    private Tables() {}

    static int rows(int table) {
        return ROWS[Math.min(table, COUNT - 1)];
    }

    static void create(RestClient rest, int table) {
        rest.put("/t" + table, """
                {"settings": {"number_of_shards": %d, "number_of_replicas": 1}, "mappings": {"properties": {
                  "name": {"type": "keyword"}, "num": {"type": "long"}, "k": {"type": "keyword"}, "n": {"type": "long"},
                  "g": {"type": "keyword"}, "i": {"type": "integer"}, "x": {"type": "double"}, "b": {"type": "boolean"},
                  "at": {"type": "date"}, "words": {"type": "text"}}}}""".formatted(SHARDS[table])).require();
    }

    static void put(StringBuilder bulk, int table, int row, RandomGenerator random) {
        action(bulk, "index", table, row);
        int next = (int) (rows(table + 1) * Math.pow(random.nextDouble(), 2));
        bulk.append("{\"name\":\"r" + row + "\",\"num\":" + row);
        if (random.nextInt(50) > 0) {
            bulk.append(",\"k\":\"r" + next + "\",\"n\":" + next);
        }
        bulk.append(",\"g\":\"g" + random.nextInt(GROUPS) + "\",\"i\":" + random.nextInt(GROUPS))
                .append(",\"x\":" + random.nextInt(10_000) / 100.0 + ",\"b\":" + random.nextBoolean())
                .append(",\"at\":\"" + Instant.ofEpochSecond(60L * random.nextInt(MINUTES)))
                .append("\",\"words\":\"w" + random.nextInt(WORDS) + " w" + random.nextInt(WORDS) + "\"}\n");
    }

    /** One write of any kind, to any row. An update of a deleted row fails, which is as well. */
    static void change(StringBuilder bulk, RandomGenerator random) {
        int table = random.nextInt(10) == 0 ? 1 : 0;
        int row = random.nextInt(rows(table));
        switch (random.nextInt(10)) {
            case 0 -> action(bulk, "delete", table, row);
            case 1 -> {
                action(bulk, "update", table, row);
                bulk.append("{\"doc\":{\"b\":true}}\n");
            }
            default -> put(bulk, table, row, random);
        }
    }

    private static void action(StringBuilder bulk, String action, int table, int row) {
        bulk.append("{\"" + action + "\":{\"_index\":\"t" + table + "\",\"_id\":\"r" + row + "\"}}\n");
    }
}
