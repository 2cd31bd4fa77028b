package io.cutline.raft;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;

/** A submitted entry was not applied and never will be, so it is safe to submit again. */
public final class NotAppended extends CutlineException {
    public NotAppended(ErrorCode code, String why) {
        super(code, why);
    }
}
