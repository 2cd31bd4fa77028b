package io.cutline.snapshot.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;

/**
 * One node's way to blobs in memory. A list takes a step for each key.
 *
 * @param step comes before each call and after each change, and may hold the node up or fail it
 */
public record MemoryStore(NavigableMap<String, byte[]> blobs, IORunnable step) implements BlobStore {
    @Override
    public void write(String key, byte[] bytes, int length) throws IOException {
        step.run();
        blobs.put(key, Arrays.copyOf(bytes, length));
        step.run();
    }

    @Override
    public <T> Optional<T> read(String key, IOFunction<InputStream, T> reader) throws IOException {
        step.run();
        byte[] bytes = blobs.get(key);
        return bytes == null ? Optional.empty() : Optional.of(reader.apply(new ByteArrayInputStream(bytes)));
    }

    @Override
    public Map<String, Long> list(String folder) throws IOException {
        Map<String, Long> sizes = new TreeMap<>();
        for (String last = folder; ; ) {
            step.run();
            Map.Entry<String, byte[]> next = blobs.higherEntry(last);
            if (next == null || !next.getKey().startsWith(folder)) {
                return sizes;
            }
            last = next.getKey();
            sizes.put(last, (long) next.getValue().length);
        }
    }

    @Override
    public void delete(String key) throws IOException {
        step.run();
        blobs.remove(key);
        step.run();
    }

    @Override
    public int callsAtOnce() {
        return 1;
    }
}
