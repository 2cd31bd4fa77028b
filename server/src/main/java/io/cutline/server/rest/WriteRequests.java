package io.cutline.server.rest;

import com.google.common.primitives.Ints;
import io.cutline.ingest.ImportRounds;
import io.cutline.ingest.RestoreClaim;
import io.cutline.ingest.WriteRequest;
import io.cutline.metadata.ClientPresence;
import io.cutline.server.http.Request;

/** Reads from an HTTP request for whom it writes. */
final class WriteRequests {
    static final String RESTORE_KEY = "restore_key";

    /** See {@link ImportRounds}. */
    static final String IMPORT_ROUND = "import_round";

    /** Without security, it names the writer's team. */
    static final String APPLICATION_NAME = "application_name";

    private WriteRequests() {}

    /** On the request's own thread, which knows its client. */
    static WriteRequest of(Request request) {
        RestoreClaim restore = restoreOf(request);
        long round = restore.isMade()
                ? 0
                : Conditions.count(IMPORT_ROUND, request.param(IMPORT_ROUND).orElse("0"));
        return new WriteRequest(
                request.caller(),
                ClientPresence.current(),
                request.memory()::coverWork,
                restore,
                Ints.saturatedCast(round),
                request.param(APPLICATION_NAME).orElse(""));
    }

    static RestoreClaim restoreOf(Request request) {
        return new RestoreClaim(request.param(RESTORE_KEY), request.flag(RestoreClaim.EARLIER_ZONES));
    }
}
