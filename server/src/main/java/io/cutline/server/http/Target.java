package io.cutline.server.http;

import io.cutline.core.ErrorCode;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A request's path and query string, decoded. */
record Target(List<String> segments, Map<String, String> query) {
    static Target parse(String uri) {
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(uri);
            Map<String, String> query = new LinkedHashMap<>();
            decoder.parameters().forEach((name, values) -> query.put(name, values.getLast()));
            // Split first: an escaped slash is part of an id.
            List<String> segments = new ArrayList<>();
            String path = decoder.rawPath().replaceFirst("^(https?://[^/]*)?/", "");
            for (String raw : path.isEmpty() ? new String[0] : path.split("/")) {
                segments.add(unescape(raw));
            }
            return new Target(segments, query);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | CharacterCodingException _) {
            throw ErrorCode.BAD_REQUEST.error("the URL is not percent-encoded UTF-8");
        }
    }

    /** The usual decoders replace bad UTF-8, which would make two different ids into one. */
    private static String unescape(String raw) throws CharacterCodingException {
        ByteBuffer bytes = ByteBuffer.allocate(raw.length());
        int at = 0;
        while (at < raw.length()) {
            boolean escaped = raw.charAt(at) == '%';
            bytes.put((byte) (escaped ? HexFormat.fromHexDigits(raw, at + 1, at + 3) : raw.charAt(at)));
            at += escaped ? 3 : 1;
        }
        return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
    }
}
