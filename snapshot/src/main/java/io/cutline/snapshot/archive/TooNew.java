package io.cutline.snapshot.archive;

import java.io.IOException;

/** A sound record is of a wire level that this cluster has yet to reach. */
public final class TooNew extends IOException {
    TooNew(String message) {
        super(message);
    }
}
