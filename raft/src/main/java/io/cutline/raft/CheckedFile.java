package io.cutline.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Ints;
import io.cutline.core.disk.Durable;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireLevel;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;

/**
 * A file that holds one record, with a checksum and a format, which is the {@link WireLevel} that it was written at. A crash
 * leaves the old record or the new.
 */
public final class CheckedFile {
    private static final int OLDEST_READABLE = 4;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private CheckedFile() {}

    public static <T> void write(Path file, Class<T> type, T value) throws IOException {
        write(file, type, value, WireLevel.ofProcess().inForce());
    }

    public static <T> void write(Path file, Class<T> type, T value, int format) throws IOException {
        Path draft = draftOf(file);
        try (FileChannel out = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
            CRC32C checksum = new CRC32C();
            OutputStream stream = Channels.newOutputStream(out.position(Integer.BYTES));
            Consumer<ByteBuffer> append = piece -> {
                try {
                    stream.write(piece.array(), piece.arrayOffset(), piece.limit());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                checksum.update(piece);
            };
            append.accept(ByteBuffer.wrap(Ints.toByteArray(format)));
            Codec.of(type).stream(value, append);
            out.position(0);
            stream.write(Ints.toByteArray((int) checksum.getValue()));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        putInPlace(draft, file);
    }

    /** Durably, and all at once. */
    static void replace(Path file, byte[] bytes) throws IOException {
        putInPlace(Files.write(draftOf(file), bytes), file);
    }

    private static Path draftOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".new");
    }

    private static void putInPlace(Path draft, Path file) throws IOException {
        IOUtils.fsync(draft, false);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(file.getParent());
    }

    /** Empty if there is no such file. Throws CorruptReplicaException if it is damaged. */
    public static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
        Optional<Contents> contents = contentsOf(file);
        try {
            return contents.map(read -> Codec.of(type).read(new WireIn(read.whole(), HEADER_BYTES)));
        } catch (IllegalArgumentException e) {
            // The checksum is right, so this is no damage, and the file must not be set aside.
            throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** 0 if the file is missing or damaged. */
    public static int formatOf(Path file) throws IOException {
        try {
            return contentsOf(file).map(Contents::version).orElse(0);
        } catch (CorruptReplicaException damaged) {
            return 0;
        }
    }

    private record Contents(int version, byte[] whole) {}

    private static Optional<Contents> contentsOf(Path file) throws IOException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.wrap(FileBytes.allOf(file));
        if (bytes.remaining() < HEADER_BYTES) {
            throw new CorruptReplicaException(file + " is cut short", null);
        }
        int checksum = bytes.getInt();
        int version = bytes.getInt();
        CRC32C found = new CRC32C();
        found.update(bytes.position(Integer.BYTES));
        if (checksum != (int) found.getValue()) {
            throw new CorruptReplicaException(file + " does not match its checksum", null);
        }
        if (version < OLDEST_READABLE || version > WireLevel.NEWEST) {
            throw new IOException(
                    ("%s has format %d, and this version of Cutline reads only formats %d to %d. Nothing was changed. "
                                    + "Run the version that wrote it; `cutline backup` there and `cutline restore` here move the indices")
                            .formatted(file, version, OLDEST_READABLE, WireLevel.NEWEST));
        }
        return Optional.of(new Contents(version, bytes.array()));
    }
}
