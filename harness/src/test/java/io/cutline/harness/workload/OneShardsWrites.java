package io.cutline.harness.workload;

import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Prints the writes to one shard of the profile {@code full}, for the shard module's {@code StorageBenchmark}. Its arguments are {@code
 * orders}, {@code suppliers} or {@code messy}, a number of documents, and how many minutes of the workload's writes of orders follow.
 */
final class OneShardsWrites {
    private static final int WRITES_IN_FIVE_MINUTES = 300 * 19_000 / 480;
    private static final int RECENT = 100_000;

    private final Dataset data = new Dataset(Profile.FULL, 7);
    private final Random random = new Random(7);
    private final List<Long> ids = new ArrayList<>();
    private final Table table;

    private OneShardsWrites(Table table) {
        this.table = table;
    }

    public static void main(String[] arguments) {
        var writes = new OneShardsWrites(arguments[0].equals("suppliers") ? Table.SUPPLIERS : Table.ORDERS);
        var out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, StandardCharsets.UTF_8);
        for (int left = Integer.parseInt(arguments[1]); left > 0; left--) {
            out.println(arguments[0].equals("messy") ? writes.messy() : writes.line(writes.nextId()));
        }
        out.println();
        for (int minute = 0; minute < Integer.parseInt(arguments[2]); minute += 5) {
            for (int i = 0; i < WRITES_IN_FIVE_MINUTES; i++) {
                out.println(writes.change());
            }
            out.println();
        }
        out.flush();
    }

    /** Routing by hash leaves a shard ids that are a random distance apart. */
    private long nextId() {
        double gap = Math.log(1 - random.nextDouble()) / Math.log(1 - 1.0 / Profile.FULL.shards(table));
        ids.add((ids.isEmpty() ? 0 : ids.getLast() + 1) + (long) gap);
        return ids.getLast();
    }

    private String line(long id) {
        return id + "\t" + data.document(table, id).source();
    }

    private String change() {
        int kind = random.nextInt(95);
        if (kind < 35) {
            return line(nextId());
        }
        int among = kind < 60 && random.nextInt(5) > 0 ? Math.min(RECENT, ids.size()) : ids.size();
        long id = ids.get(ids.size() - 1 - random.nextInt(among));
        return kind < 60 ? line(id).replace("delivered", "shipped") : Long.toString(id);
    }

    /** An order as less tidy writers send it: a UUID, spaces, ISO dates, unmapped fields, escapes and other orders of keys. */
    private String messy() {
        List<Object> order = data.document(table, nextId()).values();
        String created = Instant.ofEpochMilli((Long) order.get(4)).toString();
        List<String> members = new ArrayList<>(List.of(
                "\"domain\": " + (order.get(0) == null ? "null" : "\"" + order.get(0) + "\""),
                "\"buyer_id\": " + order.get(1),
                "\"status\": \"" + order.get(2) + "\"",
                "\"amount_cents\": " + order.get(3) + (random.nextInt(20) == 0 ? ".0" : ""),
                "\"created_at\": \"" + created.replace("Z", random.nextInt(10) == 0 ? "+00:00" : "Z") + "\"",
                "\"description\": \"" + order.get(5) + (random.nextInt(20) == 0 ? " caf\\u00e9\"" : "\""),
                "\"channel\": \"" + List.of("web", "edi", "app").get(random.nextInt(3)) + "\""));
        if (random.nextBoolean()) {
            members.add("\"lines\": [{\"sku\": \"P-" + random.nextInt(1_000_000) + "\", \"qty\": " + random.nextInt(20)
                    + "}]");
        }
        if (random.nextInt(5) == 0) {
            Collections.shuffle(members, new Random(random.nextInt(10)));
        }
        return new UUID(random.nextLong(), random.nextLong()) + "\t{" + String.join(", ", members) + "}";
    }
}
