package io.cutline.shard.numbering;

import io.cutline.shard.Shard;
import io.cutline.shard.numbering.Epochs.Epoch;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;

/** The files of a shard's epochs. They lie beside its segments, under names that Lucene leaves alone. Thread-safe. */
public final class EpochFiles {
    private static final String PREFIX = "numbering-";
    private static final String UNFINISHED = ".unfinished";

    /** About twenty times what a file takes, so that numberings never take the room that writes need. */
    private static final int FREE_BYTES_PER_ROW = 1000;

    private final Directory disk;
    private final Directory checking;
    private final LongSupplier freeBytes;
    private final Set<String> unsynced = ConcurrentHashMap.newKeySet();
    private int pins;

    /** @param checking the same folder, whose inputs give out no byte that differs from what was written */
    public EpochFiles(Directory disk, Directory checking, LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
        this.disk = disk;
        this.checking = checking;
    }

    private static String nameOf(Epoch epoch) {
        return PREFIX + epoch.number();
    }

    private List<String> names() throws IOException {
        return Arrays.stream(disk.listAll())
                .filter(name -> name.startsWith(PREFIX))
                .toList();
    }

    boolean hasRoomFor(long rows) {
        return freeBytes.getAsLong() >= FREE_BYTES_PER_ROW * rows;
    }

    boolean has(Epoch epoch) throws IOException {
        return names().contains(nameOf(epoch));
    }

    /** The file gets its name only once it is whole. If the power fails before the next commit, its checksum shows that. */
    void write(Epoch epoch, IOConsumer<IndexOutput> content) throws IOException {
        try (Scratch file = new Scratch(nameOf(epoch) + UNFINISHED)) {
            try (IndexOutput out = file.create()) {
                content.accept(out);
            }
            disk.rename(file.name, nameOf(epoch));
            unsynced.add(nameOf(epoch));
        }
    }

    /** For a commit, so that no scan waits for the disk. */
    synchronized void sync() throws IOException {
        List<String> names = List.copyOf(unsynced);
        if (!names.isEmpty()) {
            disk.sync(finished().stream().filter(names::contains).toList());
            unsynced.removeAll(names);
        }
    }

    EpochFile open(Epoch epoch) throws IOException {
        IndexInput input = checking.openInput(nameOf(epoch), IOContext.DEFAULT);
        try {
            return new EpochFile(epoch, input);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(input);
            throw e;
        }
    }

    Scratch scratch(Epoch epoch) {
        return new Scratch(nameOf(epoch) + ".keys" + UNFINISHED);
    }

    /** A file that is deleted on closing. */
    final class Scratch implements Closeable {
        private final String name;

        private Scratch(String name) {
            this.name = name;
        }

        IndexOutput create() throws IOException {
            return disk.createOutput(name, IOContext.DEFAULT);
        }

        /** For this thread only, since closing a mapping that threads may share stops them all for a moment. */
        IndexInput open() throws IOException {
            return disk.openInput(name, IOContext.READONCE);
        }

        @Override
        public void close() {
            IOUtils.deleteFilesIgnoringExceptions(disk, name);
        }
    }

    /** When the shard opens. A file that its commit does not know may be of entries that the log has lost since. */
    void keepOnly(Collection<Epoch> epochs) throws IOException {
        List<String> doomed = new ArrayList<>(names());
        doomed.removeAll(epochs.stream().map(EpochFiles::nameOf).toList());
        IOUtils.deleteFiles(disk, doomed);
    }

    /** Deletes the finished files of all other epochs. False if that has to wait, since files are being copied. */
    synchronized boolean sweep(Supplier<Collection<Epoch>> needed) throws IOException {
        if (pins > 0) {
            return false;
        }
        // Listed first, so that an epoch which begins meanwhile is in both or in neither.
        List<String> doomed = new ArrayList<>(finished());
        doomed.removeAll(needed.get().stream().map(EpochFiles::nameOf).toList());
        IOUtils.deleteFiles(disk, doomed);
        return true;
    }

    private List<String> finished() throws IOException {
        return names().stream().filter(name -> !name.endsWith(UNFINISHED)).toList();
    }

    /** Adds the finished files to a commit's, and takes that over. Whoever opens the copy deletes those that the commit does not know. */
    public synchronized Shard.CommitFiles pinWith(Shard.CommitFiles commit) throws IOException {
        List<String> names = new ArrayList<>(commit.names());
        try {
            names.addAll(finished());
        } catch (IOException | RuntimeException e) {
            commit.close();
            throw e;
        }
        pins++;
        return Shard.CommitFiles.of(names, () -> {
            unpin();
            commit.close();
        });
    }

    private synchronized void unpin() {
        pins--;
    }
}
