package io.cutline.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * What can be read of a file. One that opens and then cannot be read is damaged, like one whose bytes have changed.
 *
 * @param flaw why some of the bytes are zeros in place of the file's
 */
record FileBytes(byte[] bytes, Optional<CorruptReplicaException> flaw) {
    /** A read that meets a bad sector gives the bytes before it, and only the next one fails. */
    private static final int BYTES_PER_READ = 64 << 10;

    private static final int BLOCK_BYTES = 4096;

    static FileBytes of(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = new byte[Math.toIntExact(Files.size(file))];
            int done = 0;
            Optional<CorruptReplicaException> flaw = Optional.empty();
            for (int more = 1; more > 0 && done < bytes.length; done += Math.max(more, 0)) {
                try {
                    more = in.read(bytes, done, Math.min(BYTES_PER_READ, bytes.length - done));
                } catch (ClosedChannelException interrupted) {
                    throw interrupted;
                } catch (IOException e) {
                    if (flaw.isEmpty()) {
                        flaw = Optional.of(new CorruptReplicaException(
                                file + " cannot be read after " + done + " bytes: " + e.getMessage(), e));
                    }
                    more = (int) in.skip(Math.min(BLOCK_BYTES - done % BLOCK_BYTES, bytes.length - done));
                }
            }
            return new FileBytes(done == bytes.length ? bytes : Arrays.copyOf(bytes, done), flaw);
        }
    }

    /** Throws CorruptReplicaException unless all of it can be read. */
    static byte[] allOf(Path file) throws IOException {
        FileBytes read = of(file);
        if (read.flaw().isPresent()) {
            throw read.flaw().get();
        }
        return read.bytes();
    }
}
