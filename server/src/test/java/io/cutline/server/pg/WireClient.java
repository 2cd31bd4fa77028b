package io.cutline.server.pg;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Speaks the protocol by hand, and gives the server's messages as a transcript such as {@code T D(0) C(SELECT 1) Z(I)}. */
final class WireClient implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;
    private CancelKey key;

    WireClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new java.io.BufferedInputStream(socket.getInputStream()));
    }

    static WireClient connect(int port) throws IOException {
        WireClient client = new WireClient(port);
        client.greet(3 << 16, "user", "cutline", "").readUntilReady();
        return client;
    }

    CancelKey key() {
        return key;
    }

    WireClient raw(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
        return this;
    }

    /** A message without a type. */
    WireClient greet(Object... fields) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var out = new DataOutputStream(bytes);
        for (Object field : fields) {
            switch (field) {
                case String text -> out.write((text + "\0").getBytes(StandardCharsets.UTF_8));
                case Character value -> out.write(value);
                case Short value -> out.writeShort(value);
                case Integer value -> out.writeInt(value);
                default -> out.write((byte[]) field);
            }
        }
        return raw(ByteBuffer.allocate(4 + bytes.size())
                .putInt(4 + bytes.size())
                .put(bytes.toByteArray())
                .array());
    }

    WireClient send(char type, Object... fields) throws IOException {
        return raw(new byte[] {(byte) type}).greet(fields);
    }

    WireClient parseAndBind(String portal, String sql) throws IOException {
        return send('P', "", sql, (short) 0).send('B', portal, "", (short) 0, (short) 0, (short) 0);
    }

    String query(String sql) throws IOException {
        return send('Q', sql).readUntilReady();
    }

    String sync() throws IOException {
        return send('S').readUntilReady();
    }

    int readByte() throws IOException {
        return in.read();
    }

    /** Ends with {@code EOF} if the server hangs up first. ParameterStatus is left out. */
    String readUntilReady() throws IOException {
        List<String> seen = new ArrayList<>();
        do {
            seen.add(readMessage());
        } while (!seen.getLast().matches("Z.*|EOF"));
        seen.removeIf("S"::equals);
        return String.join(" ", seen);
    }

    String readMessage() throws IOException {
        int type = in.read();
        if (type < 0) {
            return "EOF";
        }
        byte[] body = in.readNBytes(in.readInt() - 4);
        Message message = new Message(body);
        return (char) type
                + switch (type) {
                    case 'Z' -> "(" + message.character() + ")";
                    case 'C' -> "(" + message.string() + ")";
                    case 'D' -> "(" + new String(body, 6, body.length - 6, StandardCharsets.UTF_8) + ")";
                    case 'E' ->
                        Arrays.stream(new String(body, StandardCharsets.UTF_8).split("\0"))
                                .filter(field -> field.matches("[SCPH].*"))
                                .map(field -> field.substring(1))
                                .collect(Collectors.joining(",", "(", ")"));
                    case 't' ->
                        IntStream.range(0, message.uint16())
                                .mapToObj(_ -> message.int32())
                                .toList()
                                .toString();
                    case 'K' -> {
                        key = new CancelKey(message.int32(), message.int32());
                        yield "";
                    }
                    default -> "";
                };
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
