package io.cutline.core.rpc;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;

/** A call got no answer: there was no connection, or it broke, or time ran out. The request may have been handled. */
public final class NoReply extends CutlineException {
    public NoReply(String node, String why) {
        super(ErrorCode.UNAVAILABLE, "no reply from node " + node + ": " + why);
    }

    /** Silence is routine, and the trace would show only a network thread. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
