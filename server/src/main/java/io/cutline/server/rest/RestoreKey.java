package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Request;

/** Binds the requests of {@code cutline restore} to the index that it made, and keeps others' writes out until that is whole. */
final class RestoreKey {
    static final String NAME = "restore_key";

    private RestoreKey() {}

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
