package io.cutline.snapshot.archive;

import java.io.IOException;

/** A repository lacks a blob that it should have, or has other bytes in it. */
public sealed class Damaged extends IOException {
    public Damaged(String message) {
        super(message);
    }

    /** A folder that is not mounted looks so too. */
    public static final class Missing extends Damaged {
        final String key;

        public Missing(String key) {
            super(key + " is missing");
            this.key = key;
        }
    }
}
