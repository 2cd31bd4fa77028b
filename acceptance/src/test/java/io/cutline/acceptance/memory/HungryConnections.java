package io.cutline.acceptance.memory;

import io.cutline.tools.client.Node;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Many connections to one node, which all stop where the node holds something for them, and stay until this is closed. */
final class HungryConnections implements AutoCloseable {
    private static final String GREETING = sized("\0\3\0\0user\0cutline\0\0");
    private static final String HEADERS = ("n".repeat(18) + ": " + "v".repeat(17) + "\r\n").repeat(190);

    private enum Shape {
        HALF_A_STATEMENT(GREETING + "Q" + sized(" ".repeat(65_000)).substring(0, 64_000)),
        ROWS_WITHOUT_A_SYNC(GREETING + "P" + sized("\0SELECT repeat('x', 58000)\0\0\0") + "B" + sized("\0".repeat(8))
                + "E" + sized("\0".repeat(5))),
        HALF_A_HEAD("POST /_sql HTTP/1.1\r\n" + HEADERS),
        HALF_A_BODY("POST /_sql HTTP/1.1\r\nContent-Length: 99\r\nContent-Encoding: gzip\r\n" + HEADERS + "\r\n\37"),
        HALF_A_REFUSED_BODY("POST /_none/_none/_none/_none HTTP/1.1\r\nContent-Length: 9\r\n" + HEADERS + "\r\n{");

        private final String bytes;

        Shape(String bytes) {
            this.bytes = bytes;
        }
    }

    private final List<Socket> sockets = new ArrayList<>();

    /** Says what it has done. */
    String open(Node node, int count, RandomGenerator random) {
        Shape shape = Shape.values()[random.nextInt(Shape.values().length)];
        URI port = URI.create("//" + (shape.bytes.startsWith(GREETING) ? node.sql() : node.http()));
        byte[] bytes = shape.bytes.getBytes(StandardCharsets.ISO_8859_1);
        int dropped = 0;
        for (int i = 0; i < count; i++) {
            try {
                sockets.add(new Socket(port.getHost(), port.getPort()));
                sockets.getLast().getOutputStream().write(bytes);
            } catch (IOException _) {
                dropped++;
            }
        }
        return "%d connections to %s with %s, of which %d were dropped at once"
                .formatted(count, node.name(), shape, dropped);
    }

    /** As in PostgreSQL's protocol, with a character for each byte. */
    private static String sized(String body) {
        byte[] length = ByteBuffer.allocate(Integer.BYTES)
                .putInt(Integer.BYTES + body.length())
                .array();
        return new String(length, StandardCharsets.ISO_8859_1) + body;
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
