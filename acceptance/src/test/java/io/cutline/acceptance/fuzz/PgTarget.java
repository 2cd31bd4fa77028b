package io.cutline.acceptance.fuzz;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A PostgreSQL conversation. The input is messages, each a type and a body, with "~~" between. Lengths are filled in. */
record PgTarget(Victim victim) implements Target {
    private static final String GREETING = "\0\0\0\20\0\3\0\0user\0u\0\0";

    @Override
    public void feed(byte[] input) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(GREETING.getBytes(StandardCharsets.ISO_8859_1));
        for (String message : new String(input, StandardCharsets.ISO_8859_1).split("~~")) {
            if (!message.isEmpty()) {
                out.write(message.charAt(0));
                out.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(Integer.BYTES + message.length() - 1)
                        .array());
                out.writeBytes(message.substring(1).getBytes(StandardCharsets.ISO_8859_1));
            }
        }
        out.write('X');
        victim.exchange(victim.sql, out.toByteArray());
    }
}
