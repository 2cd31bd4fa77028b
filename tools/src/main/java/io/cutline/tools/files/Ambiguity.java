package io.cutline.tools.files;

import java.io.IOException;

/** A file can be read in two ways. The message names the place, both readings, and the option that chooses. */
final class Ambiguity extends IOException {
    private static final long serialVersionUID = 1;

    Ambiguity(String message) {
        super(message);
    }
}
