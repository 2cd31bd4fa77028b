package io.cutline.exec.task;

/** Lets tests of other packages look into a request. */
public final class Fragments {
    private Fragments() {}

    public static Fragment in(Packed packed) {
        return ProgramCall.unpack(packed).fragment();
    }
}
