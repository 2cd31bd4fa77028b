package io.cutline.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.CutlineException;

/** A failure with more to put in the reply's {@code error} than a type and a reason. */
public final class DetailedError extends CutlineException {
    private final transient ObjectNode details;

    public DetailedError(CutlineException failure, ObjectNode details) {
        super(failure.code(), failure.getMessage(), failure);
        this.details = details;
    }

    ObjectNode details() {
        return details;
    }
}
