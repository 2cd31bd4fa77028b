package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.core.ErrorCode;
import io.cutline.cut.CutService;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Waiting until SQL sees what has been written. GET, and a {@code _count} of everything, need no wait. */
public final class Refresh {

    private Refresh() {}

    /** Call it before writing, so that a bad value refuses the request while nothing has been applied. */
    public static boolean isAskedFor(Request request) {
        // Waiting gains a write that the next query sees, on any node. It is off because the reply then waits for a
        // new cut, whose usual cost was not measured. Ask for it where a query follows the write at once. See
        // journal/bugs/15c-refresh-gives-up-in-silence.md.
        String value = request.param("refresh").orElse("false");
        return switch (value) {
            case "", "true", "wait_for" -> true;
            case "false" -> false;
            default ->
                throw ErrorCode.BAD_REQUEST.error("refresh must be true, false or wait_for, but is [", value, "]");
        };
    }

    /** A reply to saved writes must stay a success, so this field alone says that SQL may not see them yet. */
    static void report(JsonGenerator json, boolean timedOut) throws IOException {
        if (timedOut) {
            json.writeBooleanField("refresh_timed_out", true);
        }
    }

    /**
     * Returns the indices whose writes did not become visible in time. It never throws, because they are saved either
     * way. Each index waits by itself, so that one which has lost a shard does not spoil it for the rest.
     */
    public static List<IndexInfo> await(CutService cuts, List<IndexInfo> indices) {
        List<CompletableFuture<Boolean>> waits =
                indices.stream().map(index -> cuts.awaitVisible(List.of(index))).toList();
        return IntStream.range(0, indices.size())
                .filter(i -> !waits.get(i).join())
                .mapToObj(indices::get)
                .toList();
    }
}
