package io.cutline.snapshot.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.IOFunction;

/** Blobs by key. Each call sees every change that ended before it began, on whichever node. Thread-safe. */
public interface BlobStore {
    /** If the caller has bound it, a store across a network runs it as a blob's bytes move. Its CancellationException ends the call. */
    ScopedValue<Runnable> ON_PROGRESS = ScopedValue.newInstance();

    /** Durably, and all at once. */
    void write(String key, byte[] bytes, int length) throws IOException;

    /** Empty if there is no such blob. The reader may be started again. */
    <T> Optional<T> read(String key, IOFunction<InputStream, T> reader) throws IOException;

    /** The sizes of all blobs in a folder and below it, by key. One that comes or goes meanwhile may be left out. */
    Map<String, Long> list(String folder) throws IOException;

    /** It need not exist. */
    void delete(String key) throws IOException;

    /** How many small calls are worth making side by side. */
    int callsAtOnce();
}
