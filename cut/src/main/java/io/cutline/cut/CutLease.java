package io.cutline.cut;

/** A cut in use. Every replica keeps its numbers readable until this is closed, or this node falls silent. */
public interface CutLease extends AutoCloseable {
    Cut cut();

    /** The cut holds every write acknowledged more than this long ago. Errs high. */
    long ageMillis();

    @Override
    void close();
}
