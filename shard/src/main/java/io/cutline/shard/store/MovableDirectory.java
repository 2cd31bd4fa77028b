package io.cutline.shard.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;

/** A folder that can be renamed while it is in use. Open files follow a rename by themselves, so only look-ups of names wait for it. */
final class MovableDirectory extends BaseDirectory {
    private final IOFunction<Path, Directory> disk;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private Path folder;
    private Directory current;

    MovableDirectory(Path folder, IOFunction<Path, Directory> disk) throws IOException {
        super(NoLockFactory.INSTANCE);
        this.disk = disk;
        this.folder = folder;
        current = disk.apply(folder);
    }

    /** Does nothing if the folder is there already. */
    void moveTo(Path target) throws IOException {
        lock.writeLock().lock();
        try {
            if (!target.equals(folder)) {
                Files.move(folder, target, StandardCopyOption.ATOMIC_MOVE);
                folder = target;
                current.close();
                current = disk.apply(target);
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    private <T> T call(IOFunction<Directory, T> call) throws IOException {
        lock.readLock().lock();
        try {
            return call.apply(current);
        } finally {
            lock.readLock().unlock();
        }
    }

    private void run(IOConsumer<Directory> step) throws IOException {
        call(directory -> {
            step.accept(directory);
            return null;
        });
    }

    @Override
    public String[] listAll() throws IOException {
        return call(Directory::listAll);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        run(directory -> directory.deleteFile(name));
    }

    @Override
    public long fileLength(String name) throws IOException {
        return call(directory -> directory.fileLength(name));
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return call(directory -> directory.createOutput(name, context));
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
        return call(directory -> directory.createTempOutput(prefix, suffix, context));
    }

    @Override
    public void sync(Collection<String> names) throws IOException {
        run(directory -> directory.sync(names));
    }

    @Override
    public void syncMetaData() throws IOException {
        run(Directory::syncMetaData);
    }

    @Override
    public void rename(String source, String dest) throws IOException {
        run(directory -> directory.rename(source, dest));
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        return call(directory -> directory.openInput(name, context));
    }

    @Override
    public Set<String> getPendingDeletions() throws IOException {
        return call(Directory::getPendingDeletions);
    }

    @Override
    public void close() throws IOException {
        run(Directory::close);
    }

    @Override
    public String toString() {
        return String.valueOf(folder);
    }
}
