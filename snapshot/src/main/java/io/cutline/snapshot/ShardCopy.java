package io.cutline.snapshot;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.cutline.core.disk.Durable;
import io.cutline.shard.Shard;
import io.cutline.shard.store.Rewind;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.Piece;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32;
import org.apache.lucene.util.IOUtils;

/** Copies one shard's files to a repository, or back. For one thread. */
final class ShardCopy {
    /** Lucene begins a file with the random id of its segment or commit, and ends it with a checksum of the whole. */
    private static final int FINGERPRINT_BYTES = 256;

    /** A restore must not take the room that other indices' logs need. */
    private static final long LEAST_FREE_BYTES = 512 << 20;

    private final Archive archive;
    private final Streams.Pace pace;
    private byte[] buffer = new byte[0];

    ShardCopy(Archive archive, Streams.Pace pace) {
        this.archive = archive;
        this.pace = pace;
    }

    /** Commits a shard that has reached {@code seqNo}, and sends those of its files that are not among the {@code known}. */
    List<Manifest.File> send(UUID snapshot, Shard shard, Path folder, long seqNo, List<Manifest.File> known)
            throws IOException {
        shard.commit();
        try (Shard.CommitFiles commit = shard.pinCommit()) {
            Rewind.requirePossible(folder, commit.names(), seqNo);
            List<Manifest.File> files = new ArrayList<>();
            for (String name : commit.names()) {
                if (Rewind.needs(name)) {
                    files.add(send(snapshot, folder.resolve(name), known));
                }
            }
            // This fails if the shard has closed meanwhile, and another replica's files may have taken those names.
            shard.pinCommit().close();
            return files;
        }
    }

    private Manifest.File send(UUID snapshot, Path path, List<Manifest.File> known) throws IOException {
        String name = path.getFileName().toString();
        long bytes = Files.size(path);
        String fingerprint = fingerprintOf(path, bytes);
        for (Manifest.File file : known) {
            if (file.name().equals(name)
                    && file.bytes() == bytes
                    && file.fingerprint().equals(fingerprint)) {
                return file;
            }
        }
        return new Manifest.File(name, bytes, fingerprint, sendPieces(snapshot, path, bytes));
    }

    private static String fingerprintOf(Path path, long bytes) throws IOException {
        ByteSource file = MoreFiles.asByteSource(path);
        return ByteSource.concat(
                        file.slice(0, FINGERPRINT_BYTES),
                        file.slice(Math.max(0, bytes - FINGERPRINT_BYTES), FINGERPRINT_BYTES))
                .hash(Hashing.sha256())
                .toString();
    }

    /** Checks the very bytes that it sends against Lucene's checksum, so that no snapshot vouches for a file that had rotted. */
    private List<Piece> sendPieces(UUID snapshot, Path path, long bytes) throws IOException {
        List<Piece> pieces = new ArrayList<>();
        CRC32 checksum = new CRC32();
        long checkedBytes = Math.max(0, bytes - Long.BYTES);
        try (InputStream in = Files.newInputStream(path)) {
            for (long at = 0; at < bytes; at += Piece.BYTES) {
                int length = makeRoomFor(bytes, pieces.size());
                readFully(in, length);
                checksum.update(buffer, 0, Math.clamp(checkedBytes - at, 0, length));
                pieces.add(archive.put(snapshot, buffer, length));
            }
        }
        if (!Arrays.equals(
                MoreFiles.asByteSource(path).slice(checkedBytes, Long.BYTES).read(),
                Longs.toByteArray(checksum.getValue()))) {
            throw new IOException(path + " does not match its checksum");
        }
        return pieces;
    }

    private void readFully(InputStream in, int length) throws IOException {
        // In steps, since a channel keeps a native buffer of that size for each thread.
        int step = 128 << 10;
        for (int at = 0; at < length; at += step) {
            ByteStreams.readFully(in, buffer, at, Math.min(step, length - at));
        }
    }

    /** Makes the folder of a shard that is as it was at the cut. The folder appears whole or not at all. */
    void fetch(Manifest.Shard shard, Path folder) throws IOException {
        Path draft = folder.resolveSibling(folder.getFileName() + ".part");
        IOUtils.rm(draft);
        Files.createDirectory(draft);
        for (Manifest.File file : shard.files()) {
            fetch(file, draft.resolve(file.name()));
        }
        Rewind.to(shard.seqNo(), draft);
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(folder.getParent());
    }

    private void fetch(Manifest.File file, Path path) throws IOException {
        try (FileChannel out = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (int i = 0; i < file.pieces().size(); i++) {
                int length = makeRoomFor(file.bytes(), i);
                if (path.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
                    throw new IOException("the disk has less than " + (LEAST_FREE_BYTES >> 20) + " MB free");
                }
                archive.get(file.pieces().get(i), buffer, length);
                new ByteArrayInputStream(buffer, 0, length).transferTo(Channels.newOutputStream(out));
                // Piece by piece, or the logs' syncs would wait behind a whole file.
                out.force(false);
            }
        }
    }

    /** Waits for the turn of a file's piece, and gives its size. */
    private int makeRoomFor(long fileBytes, int position) throws IOException {
        int length = Manifest.File.sizeOfPiece(fileBytes, position);
        pace.before(length);
        if (buffer.length < length) {
            buffer = new byte[length];
        }
        return length;
    }
}
