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
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one shard's files to a repository, or back. For one thread. */
final class ShardCopy {
    private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);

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

    /** Commits a shard that has reached {@code seqNo}, and sends those of its files that are not among the {@code known}, or are damaged there. */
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
                    && file.fingerprint().equals(fingerprint)
                    && isSound(file)) {
                return file;
            }
        }
        return new Manifest.File(name, bytes, fingerprint, sendPieces(snapshot, path, bytes));
    }

    /** Reads a file in the repository as a restore would. */
    private boolean isSound(Manifest.File file) throws IOException {
        for (int i = 0; i < file.pieces().size(); i++) {
            int length = makeRoomFor(file.bytes(), i);
            try {
                archive.get(file.pieces().get(i), buffer, length);
            } catch (IOException e) {
                LOG.warn(
                        "Sending {} again, since an earlier snapshot's copy cannot be used: {}",
                        file.name(),
                        Parts.reasonOf(e));
                return false;
            }
        }
        return true;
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
                // A store may acknowledge other bytes than it was sent.
                archive.get(pieces.getLast(), buffer, length);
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

    /**
     * Makes the folder of a shard that is as it was at the cut. The folder appears whole or not at all, and it keeps the pieces that an
     * earlier call has fetched.
     *
     * @param onProgress is run for each piece that is new here
     */
    void fetch(Manifest.Shard shard, Path folder, Runnable onProgress) throws IOException {
        Path draft = Files.createDirectories(folder.resolveSibling(folder.getFileName() + ".part"));
        Set<Path> wanted =
                shard.files().stream().map(file -> draft.resolve(file.name())).collect(Collectors.toSet());
        // A rewind that was cut short leaves files of its own.
        IOUtils.rm(MoreFiles.listFiles(draft).stream()
                .filter(path -> !wanted.contains(path))
                .toArray(Path[]::new));
        for (Manifest.File file : shard.files()) {
            fetch(file, draft.resolve(file.name()), onProgress);
        }
        Rewind.to(shard.seqNo(), draft);
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(folder.getParent());
    }

    private void fetch(Manifest.File file, Path path, Runnable onProgress) throws IOException {
        try (FileChannel out = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            int next = soundPiecesOf(file, path);
            long kept = Math.min(file.bytes(), (long) next * Piece.BYTES);
            out.truncate(kept).position(kept);
            if (kept > 0) {
                out.force(false);
            }
            for (; next < file.pieces().size(); next++) {
                int length = makeRoomFor(file.bytes(), next);
                requireRoomFor(path);
                archive.get(file.pieces().get(next), buffer, length);
                append(out, length);
                onProgress.run();
            }
        }
    }

    static void requireRoomFor(Path file) throws IOException {
        if (file.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
            throw new IOException("the disk has less than " + (LEAST_FREE_BYTES >> 20) + " MB free");
        }
    }

    /** How many, from the first, the local file has. */
    private static int soundPiecesOf(Manifest.File file, Path path) throws IOException {
        int count = 0;
        while (count < file.pieces().size()
                && file.pieces()
                        .get(count)
                        .matches(MoreFiles.asByteSource(path).slice((long) count * Piece.BYTES, Piece.BYTES))) {
            count++;
        }
        return count;
    }

    private void append(FileChannel out, int length) throws IOException {
        long before = out.position();
        try {
            new ByteArrayInputStream(buffer, 0, length).transferTo(Channels.newOutputStream(out));
            // Piece by piece, or the logs' syncs would wait behind a whole file.
            out.force(false);
        } catch (IOException e) {
            // What a failed sync leaves in memory would pass for sound.
            out.truncate(before);
            throw e;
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
