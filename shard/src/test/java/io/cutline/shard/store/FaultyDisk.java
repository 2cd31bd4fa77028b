package io.cutline.shard.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IORunnable;

/** A disk that lets a test act or fail before each write, and which loses power when closed: a file that was never synced is cut in half. */
final class FaultyDisk extends FilterDirectory {
    private final Path folder;
    private final IORunnable beforeWrite;
    private final Set<String> unsynced = ConcurrentHashMap.newKeySet();

    FaultyDisk(Path folder, IORunnable beforeWrite) throws IOException {
        super(LuceneShardStore.map(folder));
        this.folder = folder;
        this.beforeWrite = beforeWrite;
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        beforeWrite.run();
        unsynced.add(name);
        return super.createOutput(name, context);
    }

    @Override
    public void sync(Collection<String> names) throws IOException {
        beforeWrite.run();
        unsynced.removeAll(names);
    }

    @Override
    public void syncMetaData() throws IOException {
        beforeWrite.run();
    }

    @Override
    public void rename(String from, String to) throws IOException {
        beforeWrite.run();
        super.rename(from, to);
    }

    @Override
    public void close() throws IOException {
        super.close();
        for (String name : unsynced) {
            Path file = folder.resolve(name);
            if (Files.exists(file)) {
                // A new file, since readers may still map the old one.
                byte[] bytes = Files.readAllBytes(file);
                Files.delete(file);
                Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
            }
        }
        unsynced.clear();
    }
}
