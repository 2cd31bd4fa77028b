package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** The fields of one message from the client, read in order. Reading past the end is the client's error. */
final class Message {
    private final ByteBuffer body;

    Message(byte[] body) {
        this.body = ByteBuffer.wrap(body);
    }

    char character() {
        return (char) need(1).get();
    }

    int uint16() {
        return Short.toUnsignedInt(need(2).getShort());
    }

    int int32() {
        return need(4).getInt();
    }

    ByteBuffer bytes(int length) {
        ByteBuffer slice = need(length).slice(body.position(), length);
        body.position(body.position() + length);
        return slice;
    }

    ByteBuffer rest() {
        return bytes(body.remaining());
    }

    /** Up to the next zero byte. */
    String string() {
        int end = body.position();
        while (end < body.limit() && body.get(end) != 0) {
            end++;
        }
        ByteBuffer text = bytes(end - body.position());
        need(1).get();
        return utf8(text);
    }

    /** The last field. What follows a zero byte inside it would otherwise be dropped: the rest of a WHERE, say. */
    String lastString() {
        String text = string();
        requireEnd();
        return text;
    }

    void requireEnd() {
        if (body.hasRemaining()) {
            throw ErrorCode.PROTOCOL_VIOLATION.error("invalid message format");
        }
    }

    /** A list of format codes: true for binary. */
    Formats formats() {
        boolean[] binary = new boolean[uint16()];
        for (int i = 0; i < binary.length; i++) {
            int code = uint16();
            if (code > 1) {
                throw ErrorCode.PROTOCOL_VIOLATION.error("unsupported format code: ", code);
            }
            binary[i] = code == 1;
        }
        return new Formats(binary);
    }

    static String utf8(ByteBuffer bytes) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException _) {
            throw ErrorCode.INVALID_ENCODING.error("invalid byte sequence for encoding \"UTF8\"");
        }
    }

    private ByteBuffer need(int length) {
        if (length < 0 || body.remaining() < length) {
            throw ErrorCode.PROTOCOL_VIOLATION.error("insufficient data left in message");
        }
        return body;
    }
}
