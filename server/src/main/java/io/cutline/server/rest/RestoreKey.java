package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Request;
import io.cutline.shard.Write;
import java.util.function.UnaryOperator;

/** Binds the requests of {@code cutline restore} to the index that it made, and keeps others' writes out until that is whole. */
final class RestoreKey {
    static final String NAME = "restore_key";

    static final String EARLIER_ZONES = "earlier_zones";

    private RestoreKey() {}

    /** Marks the documents that a request creates, if it says that they were written below wire level 8. */
    static UnaryOperator<Write> zonesOf(Request request) {
        if (!request.flag(EARLIER_ZONES)) {
            return UnaryOperator.identity();
        } else if (!isIn(request)) {
            throw ErrorCode.BAD_REQUEST.error(EARLIER_ZONES, " is only for a restore");
        }
        WireLevel.require(9, EARLIER_ZONES);
        return write -> write instanceof Write.Create create ? create.withEarlierZones() : write;
    }

    static String of(IndexInfo index) {
        return index.uuid().toString();
    }

    static boolean isIn(Request request) {
        return request.param(NAME).isPresent();
    }

    /** A request without a key goes by the name. */
    static void requireFits(Request request, IndexInfo index) {
        if (request.param(NAME)
                .filter(key ->
                        !key.equals(of(index)) || index.describeUnfinished().isEmpty())
                .isPresent()) {
            throw ErrorCode.INDEX_NOT_FOUND.error(
                    "the index [", index.name(), "] that this restore was filling has been replaced or opened");
        }
    }

    static void requireMayWrite(Request request, IndexInfo index) {
        if (isIn(request)) {
            requireFits(request, index);
        } else {
            index.requireWhole();
        }
    }
}
