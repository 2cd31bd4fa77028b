package io.cutline.snapshot.archive;

import java.io.IOException;

/** A repository lacks a blob that it should have, or has other bytes in it. Trying again will not help. */
public final class Damaged extends IOException {
    public Damaged(String message) {
        super(message);
    }
}
