package io.cutline.server.pg;

import io.cutline.core.ErrorCode;

/** Which values are binary. No codes mean all text, one code is for every value, and otherwise each has its own. */
record Formats(boolean[] binary) {
    static final Formats TEXT = new Formats(new boolean[0]);
    static final Formats BINARY = new Formats(new boolean[] {true});

    boolean isBinary(int position) {
        return binary.length > 0 && binary[binary.length == 1 ? 0 : position];
    }

    Formats requireFor(int count, String what) {
        if (binary.length > 1 && binary.length != count) {
            throw ErrorCode.PROTOCOL_VIOLATION.error(
                    "bind message has ", binary.length, " formats for ", count, " ", what);
        }
        return this;
    }
}
