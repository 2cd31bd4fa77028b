package io.cutline.raft;

import java.io.IOException;

/** A replica has committed entries that its group has lost. Its files are sound, and may be the only copy of those. */
public final class LostEntriesException extends IOException {
    LostEntriesException() {
        super("this replica has applied entries that its group has lost");
    }
}
