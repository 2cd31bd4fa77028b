package io.cutline.shard.store;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NRTCachingDirectory;
import org.apache.lucene.store.ReadOnceHint;
import org.apache.lucene.util.IOSupplier;

/**
 * A shard's folder. Lucene writes a dozen files for a segment and then packs them into one. Small ones are kept in memory
 * until then, so the disk sees three files for a segment, and the process one mapping.
 */
final class ShardFiles extends NRTCachingDirectory {
    /** A file in memory is garbage twice its size, which for larger merges costs more than the files do. */
    private static final long SMALL_MERGE_BYTES = 1 << 20;

    private static final Set<String> LASTING_EXTENSIONS = Set.of("cfs", "cfe", "si");

    /** Of the segments' files that were verified as the shard opened, until they are mapped. So each is read through only once. */
    private final Map<String, BlockChecksums> verified = new ConcurrentHashMap<>();

    private volatile CorruptIndexException damage;

    private volatile boolean readingOnce;

    ShardFiles(Directory disk) {
        super(disk, 0, 0);
    }

    @Override
    protected boolean doCacheWrite(String name, IOContext context) {
        String extension = IndexFileNames.getExtension(name);
        boolean lasting =
                name.contains(IndexFileNames.SEGMENTS) || (extension != null && LASTING_EXTENSIONS.contains(extension));
        return !lasting
                && (context.mergeInfo() == null || context.mergeInfo().estimatedMergeBytes() <= SMALL_MERGE_BYTES);
    }

    /** Lucene itself checks what it reads only once. No lock is held while a large file is read through. */
    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    public IndexInput openInput(String name, IOContext context) throws IOException {
        if (readingOnce) {
            return super.openInput(name, IOContext.READONCE);
        }
        if (context.hints().contains(ReadOnceHint.INSTANCE)) {
            return super.openInput(name, context);
        }
        BlockChecksums known = verified.remove(name);
        BlockChecksums checksums = known == null ? checksumsOf(name) : known;
        try {
            return CheckedInput.open(super.openInput(name, context), checksums, found -> damage = found);
        } catch (IOException | RuntimeException e) {
            checksums.close();
            throw e;
        }
    }

    private BlockChecksums checksumsOf(String name) throws IOException {
        BlockChecksums checksums = new BlockChecksums(CheckedInput.blocksIn(fileLength(name)));
        // Through a mapping of its own, or every page of every file would count as this process's memory.
        try (IndexInput once = super.openInput(name, IOContext.READONCE)) {
            return CheckedInput.blamingDisk(once, () -> {
                CheckedInput.takeChecksums(once, checksums);
                return checksums;
            });
        } catch (IOException | RuntimeException e) {
            checksums.close();
            throw e;
        }
    }

    /** This is how Lucene makes a commit the newest. Its spare comes first, so that no crash leaves it without one. */
    @Override
    public void rename(String source, String dest) throws IOException {
        boolean commits = dest.startsWith(IndexFileNames.SEGMENTS);
        if (commits) {
            SpareCommit.write(in, source, dest);
        }
        super.rename(source, dest);
        if (commits) {
            in.syncMetaData();
            SpareCommit.dropAllBut(in, dest);
        }
    }

    /** For a shard that came from a peer, a snapshot or an earlier build, or whose spare has rotted. Its commit must be sound. */
    private void renewSpare() throws IOException {
        SpareCommit.renew(in, SegmentInfos.getLastCommitSegmentsFileName(this));
    }

    long freeDiskBytes() {
        return unwrap(in) instanceof FSDirectory disk
                ? disk.getDirectory().toFile().getUsableSpace()
                : Long.MAX_VALUE;
    }

    @Override
    public void close() throws IOException {
        verified.values().forEach(BlockChecksums::close);
        super.close();
    }

    /**
     * A new writer reads the fields of each segment, and closes it again. It gets mappings for its own thread, since closing one that
     * threads may share stops them all for a moment. The files must just have been verified, and nothing else be reading them.
     */
    IndexWriter openWriter(IndexWriterConfig config) throws IOException {
        if (holdsShard()) {
            renewSpare();
        }
        readingOnce = true;
        try {
            return new IndexWriter(this, config);
        } finally {
            readingOnce = false;
        }
    }

    /** Damage that some read has met. That read failed. */
    Optional<CorruptIndexException> damage() {
        return Optional.ofNullable(damage);
    }

    /** Whether a shard was ever made here. Its first commit comes before any segment, so segments alone mean damage. */
    boolean holdsShard() throws IOException {
        return Arrays.stream(listAll())
                .anyMatch(name -> name.startsWith("_") || name.startsWith(IndexFileNames.SEGMENTS));
    }

    /** Checks none of its segments' files. */
    SegmentInfos readNewest() throws IOException {
        String name = SegmentInfos.getLastCommitSegmentsFileName(this);
        if (name == null) {
            throw new CorruptIndexException("there are segments and no commit", toString());
        }
        verify(List.of(name));
        return blamingDamage(() -> readVerified(name));
    }

    /** Reads the newest commit against its checksums. */
    SegmentInfos verifyNewest() throws IOException {
        SegmentInfos commit = readNewest();
        for (String file : commit.files(false)) {
            if (IndexFileNames.matchesExtension(file, "cfs")) {
                verified.put(file, blamingDamage(() -> checksumsOf(file)));
            } else {
                verify(List.of(file));
            }
        }
        return commit;
    }

    /** Lucene blames a format only in a file whose checksum holds. Every replica would have it, so none may be thrown away for it. */
    private SegmentInfos readVerified(String commit) throws IOException {
        try {
            return SegmentInfos.readCommit(this, commit);
        } catch (IndexFormatTooOldException | IndexFormatTooNewException | IllegalArgumentException e) {
            throw new IOException(
                    "the shard is whole, but another version of Lucene wrote it. Start the release that did: "
                            + e.getMessage(),
                    e);
        }
    }

    void verify(Collection<String> names) throws IOException {
        for (String name : names) {
            blamingDamage(() -> {
                try (IndexInput file = openInput(name, IOContext.READONCE)) {
                    return CodecUtil.checksumEntireFile(file);
                }
            });
        }
    }

    boolean areSound(Collection<String> names) throws IOException {
        try {
            verify(names);
            return true;
        } catch (CorruptIndexException _) {
            return false;
        }
    }

    /** Lucene has many words for a damaged or missing file. The caller needs one. */
    private <T> T blamingDamage(IOSupplier<T> read) throws IOException {
        try {
            return CheckedInput.blamingDisk(this, read);
        } catch (NoSuchFileException | FileNotFoundException | EOFException | IllegalArgumentException e) {
            throw new CorruptIndexException("damaged or missing file: " + e.getMessage(), toString(), e);
        }
    }
}
