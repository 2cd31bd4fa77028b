package io.cutline.acceptance.fuzz;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** One HTTP request: a line with its method and path, and then its body. */
record HttpTarget(Victim victim) implements Target {
    /** Leaves out what would create or delete an index, or drain the node. An index that exists has its body read first. */
    private static final Pattern REPEATABLE =
            Pattern.compile("PUT /makers|[A-Z]+ /(_bulk|_sql|_cat|(makers|parts)/_)[!-~\\x80-\\xff]*");

    @Override
    public void feed(byte[] input) throws IOException {
        String[] parts = new String(input, StandardCharsets.ISO_8859_1).split("\n", 2);
        if (parts.length == 2 && REPEATABLE.matcher(parts[0]).matches()) {
            String reply = victim.request(parts[0], parts[1].getBytes(StandardCharsets.ISO_8859_1));
            // One item of a bulk can fail without a line in the log.
            if (!reply.startsWith("HTTP/1.1 ") || reply.contains("\"type\":\"internal_exception\"")) {
                throw new AssertionError("the node replied: " + reply);
            }
        }
    }
}
