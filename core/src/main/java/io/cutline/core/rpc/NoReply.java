package io.cutline.core.rpc;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;

/** A call got no answer: there was no connection, or it broke, or time ran out. The request may have been handled. */
public final class NoReply extends CutlineException {
    private final boolean refused;

    public NoReply(String node, String why) {
        this(node, why, false);
    }

    public NoReply(String node, String why, boolean refused) {
        super(ErrorCode.UNAVAILABLE, "no reply from node " + node + ": " + why);
        this.refused = refused;
    }

    /** Whether the node's machine said that nothing listens at its port. A firewall may say so too. */
    public boolean wasRefused() {
        return refused;
    }

    /** Silence is routine, and the trace would show only a network thread. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
