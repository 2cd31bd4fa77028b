package io.cutline.acceptance.memory;

import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random bulks for a few ids, whose documents cost far more to parse, index or update than their size suggests. */
record HungryDocuments(RandomGenerator random, String index) {
    private static final int IDS = 6;
    private static final int[] SIZES = {100_000, 2_000_000, 15_000_000};

    String nextBulk() {
        int bytes = SIZES[random.nextInt(SIZES.length)];
        return switch (random.nextInt(5)) {
            case 0 -> action("update").concat("{\"doc\":{\"n\":1}}\n").repeat(2_000);
            case 1 -> action("update") + "{\"doc_as_upsert\":true,\"doc\":" + document(bytes) + "}\n";
            case 2 -> action("index").concat("{}\n").repeat(bytes / 150);
            case 3 -> (action("index") + document(bytes) + "\n").repeat(4);
            default -> action("index") + document(bytes) + "\n";
        };
    }

    /** Values that share a hash in Lucene, or more wide rows than a memtable holds, for a scan or a projection to keep. */
    String nextForFlushes() {
        int bits = 10 + random.nextInt(5);
        Stream<String> colliding = IntStream.range(0, 1 << bits).mapToObj(n -> colliding(n, bits));
        return switch (random.nextInt(3)) {
            case 0 ->
                colliding
                        .map(key -> action("index") + "{\"n\":0,\"k\":\"" + key + "\"}\n")
                        .collect(Collectors.joining());
            case 1 -> action("index") + colliding.collect(Collectors.joining(" ", "{\"n\":0,\"body\":\"", "\"}\n"));
            default ->
                IntStream.range(0, 60)
                        .mapToObj(n -> action("index") + "{\"n\":0,\"k\":\"k" + n + "\",\"f0\":\"" + "y".repeat(400_000)
                                + "\"}\n")
                        .collect(Collectors.joining());
        };
    }

    /** The two pieces have the same effect on MurmurHash, whatever its seed. */
    private static String colliding(int number, int bits) {
        return IntStream.range(0, bits)
                .mapToObj(bit -> (number >> bit & 1) == 0 ? "lⰴaa'l" : "ăѩaav0")
                .collect(Collectors.joining());
    }

    private String action(String name) {
        return "{\"" + name + "\":{\"_index\":\"" + index + "\",\"_id\":\"" + random.nextInt(IDS) + "\"}}\n";
    }

    private String document(int bytes) {
        String field = "\"f" + random.nextInt(3) + "\":";
        String members = switch (random.nextInt(6)) {
            case 0 -> field + "[" + "1,".repeat(bytes / 2) + "1]";
            case 1 -> field + "[" + "{},".repeat(bytes / 3) + "{}]";
            case 2 -> field + "{" + numbered("\"", "\":{},", bytes) + "\"\":1}";
            case 3 -> "\"body\":\"" + numbered("w", " ", bytes) + "\"";
            case 4 -> "\"body\":\"€" + "x ".repeat(bytes / 2) + "\"";
            default -> field + "\"" + "y".repeat(bytes) + "\"";
        };
        return "{\"n\":0,\"k\":\"" + "k".repeat(random.nextInt(32_000)) + "\"," + members + "}";
    }

    /** Distinct items, of about this many bytes in all. */
    private static String numbered(String before, String after, int bytes) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; text.length() < bytes; i++) {
            text.append(before).append(Integer.toString(i, Character.MAX_RADIX)).append(after);
        }
        return text.toString();
    }
}
