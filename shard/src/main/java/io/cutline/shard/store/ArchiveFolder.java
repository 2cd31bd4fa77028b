package io.cutline.shard.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.FilterIndexOutput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.Lock;
import org.apache.lucene.store.NoLockFactory;

/** One {@link Archive}'s files, as a Lucene index of their own. They lie beside the shard's, under a prefix that its writer leaves alone. */
final class ArchiveFolder extends FilterDirectory {
    static final String PREFIX = "kept-";

    private final String prefix;

    ArchiveFolder(Directory shard, long number) {
        super(shard);
        prefix = prefixOf(number);
    }

    static String prefixOf(long number) {
        return PREFIX + number + "-";
    }

    @Override
    public String[] listAll() throws IOException {
        return Arrays.stream(in.listAll())
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toArray(String[]::new);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        in.deleteFile(prefix + name);
    }

    @Override
    public long fileLength(String name) throws IOException {
        return in.fileLength(prefix + name);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return withoutPrefix(in.createOutput(prefix + name, context));
    }

    @Override
    public IndexOutput createTempOutput(String start, String suffix, IOContext context) throws IOException {
        return withoutPrefix(in.createTempOutput(prefix + start, suffix, context));
    }

    private IndexOutput withoutPrefix(IndexOutput file) {
        return new FilterIndexOutput(file.toString(), file.getName().substring(prefix.length()), file) {};
    }

    @Override
    public void sync(Collection<String> names) throws IOException {
        in.sync(names.stream().map(name -> prefix + name).toList());
    }

    @Override
    public void rename(String from, String to) throws IOException {
        in.rename(prefix + from, prefix + to);
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        return in.openInput(prefix + name, context);
    }

    @Override
    public Lock obtainLock(String name) {
        return NoLockFactory.INSTANCE.obtainLock(this, name);
    }

    @Override
    public Set<String> getPendingDeletions() {
        return Set.of();
    }

    /** The shard's folder stays open. */
    @Override
    public void close() {}
}
