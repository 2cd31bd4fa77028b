package io.cutline.metadata;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One value that the metadata's leader keeps in the metadata log, for a layer above. Only that layer can read it. */
public interface MetadataBlob {
    /** The term in which this node leads the metadata, with every earlier post applied. It may have been deposed. None while the metadata waits for an override. */
    OptionalLong leadingTerm();

    /** The start of the {@link CutIds} of the history that this node leads. */
    long cutIds();

    /** Of the state that has been applied here, which its catalog may be behind. */
    long stateVersion();

    /** The newest post applied here, or no bytes. */
    byte[] current();

    /** Replaces the value, and gives the version of the state at that place in the log. It takes effect only within {@code term}. On failure the outcome is unknown. */
    CompletableFuture<Long> post(long term, byte[] value);

    /** Records in the state that the index has lost writes in its present epoch. It may fail in silence, and can be repeated. */
    void noteLoss(long term, IndexInfo index);
}
