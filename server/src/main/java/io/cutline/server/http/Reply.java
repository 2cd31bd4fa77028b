package io.cutline.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.CutlineException;
import java.io.IOException;
import java.util.Map;

/** An endpoint's answer. */
public sealed interface Reply {
    /** Writes a body while it is being sent. An early failure becomes an error reply, and a late one breaks the stream. */
    interface Writer {
        void write(JsonGenerator json) throws IOException;
    }

    /** About what was built for it and is not yet charged. It is kept until the client has read the last byte. */
    long builtBytes();

    record Streamed(int status, Writer body, long builtBytes) implements Reply {
        public Streamed(int status, Writer body) {
            this(status, body, 0);
        }
    }

    record Text(String contentType, String body, Map<String, String> headers) implements Reply {
        public Text(String contentType, String body) {
            this(contentType, body, Map.of());
        }

        /** The text, and its encoding. */
        @Override
        public long builtBytes() {
            return 2L * body.length();
        }
    }

    static Streamed of(int status, JsonNode body) {
        return new Streamed(status, json -> json.writeTree(body), TreeSize.of(body));
    }

    static Reply acknowledged() {
        return of(200, Json.object().put("acknowledged", true));
    }

    static Streamed error(CutlineException failure) {
        ObjectNode cause = Json.object().put("type", failure.code().restType()).put("reason", failure.getMessage());
        ObjectNode error = cause.deepCopy().put("sqlstate", failure.code().sqlState());
        if (failure instanceof DetailedError detailed) {
            error.setAll(detailed.details());
        }
        error.putArray("root_cause").add(cause);
        int status = failure.code().httpStatus();
        return of(status, Json.object().<ObjectNode>set("error", error).put("status", status));
    }
}
