package io.cutline.raft;

import io.cutline.core.disk.Durable;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;

/**
 * A small file that holds one record, with a checksum and a format, which is the {@link WireLevel} that it was written at. A crash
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
        byte[] body = Codec.of(type).encode(value);
        replace(
                file,
                ByteBuffer.allocate(HEADER_BYTES + body.length)
                        .putInt(checksum(format, body))
                        .putInt(format)
                        .put(body)
                        .array());
    }

    /** Durably, and all at once. */
    static void replace(Path file, byte[] bytes) throws IOException {
        Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), bytes);
        IOUtils.fsync(draft, false);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(file.getParent());
    }

    /** Empty if there is no such file. Throws CorruptReplicaException if it is damaged. */
    public static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
        Optional<Contents> contents = contentsOf(file);
        try {
            return contents.map(read -> Codec.of(type).decode(read.body()));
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

    private record Contents(int version, byte[] body) {}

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
        byte[] body = new byte[bytes.remaining()];
        bytes.get(body);
        if (checksum != checksum(version, body)) {
            throw new CorruptReplicaException(file + " does not match its checksum", null);
        }
        if (version < OLDEST_READABLE || version > WireLevel.NEWEST) {
            throw new IOException(
                    ("%s has format %d, and this version of Cutline reads only formats %d to %d. Nothing was changed. "
                                    + "Run the version that wrote it; `cutline backup` there and `cutline restore` here move the indices")
                            .formatted(file, version, OLDEST_READABLE, WireLevel.NEWEST));
        }
        return Optional.of(new Contents(version, body));
    }

    private static int checksum(int version, byte[] body) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(version).array());
        crc.update(body);
        return (int) crc.getValue();
    }
}
