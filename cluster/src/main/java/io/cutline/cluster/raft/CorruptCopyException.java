package io.cutline.cluster.raft;

import java.io.IOException;

/** A copy's files are damaged, so opening it again will not help: it must be rebuilt from a peer. */
public final class CorruptCopyException extends IOException {
    public CorruptCopyException(String message, Throwable cause) {
        super(message, cause);
    }
}
