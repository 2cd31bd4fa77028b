package io.cutline.server.http;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.exec.spill.SpillFolder;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;

/** Bytes that are written once and then read. The first stay in memory, and any more go to a temporary file. For one thread. */
public final class Spool extends OutputStream {
    private static final int FIRST_PIECE_BYTES = 1024;
    private static final int PIECE_BYTES = 64 << 10;

    private final long memoryBytes;
    private final Path folder;

    /** In pieces, since an array that doubles would hold up to three times as much. */
    private final List<Supplier<byte[]>> pieces = new ArrayList<>();

    private final List<Spool> companions = new ArrayList<>(0);
    private ByteBuffer last = ByteBuffer.allocate(0);
    private long size;

    /** Null until it is needed. */
    private FileChannel file;

    /** @param folder is not used until there are more than {@code memoryBytes} */
    Spool(long memoryBytes, Path folder) {
        this.memoryBytes = memoryBytes;
        this.folder = folder;
    }

    public static Spool inMemory() {
        return new Spool(Long.MAX_VALUE, null);
    }

    /** Another in the same folder, which is closed with this one. */
    public Spool companion(long itsMemoryBytes) {
        companions.add(new Spool(folder == null ? Long.MAX_VALUE : itsMemoryBytes, folder));
        return companions.getLast();
    }

    public long size() {
        return size;
    }

    public long heldBytes() {
        return Math.min(size, memoryBytes);
    }

    @Override
    public void write(int one) {
        write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            if (!last.hasRemaining()) {
                endPiece();
                last = ByteBuffer.allocate(Math.clamp(size, FIRST_PIECE_BYTES, PIECE_BYTES));
            }
            int count = Math.min(length - done, last.remaining());
            last.put(bytes, offset + done, count);
            done += count;
            size += count;
        }
    }

    private void endPiece() {
        if (last.position() > 0) {
            byte[] piece = last.hasRemaining() ? Arrays.copyOf(last.array(), last.position()) : last.array();
            pieces.add(size <= memoryBytes ? () -> piece : store(piece));
            last = ByteBuffer.allocate(0);
        }
    }

    private Supplier<byte[]> store(byte[] piece) {
        try {
            file = file == null ? SpillFolder.newFileIn(folder) : file;
            long position = file.position();
            for (ByteBuffer rest = ByteBuffer.wrap(piece); rest.hasRemaining(); ) {
                file.write(rest);
            }
            int length = piece.length;
            int checksum = checksumOf(piece);
            return () -> load(position, length, checksum);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private byte[] load(long position, int length, int checksum) {
        ByteBuffer piece = ByteBuffer.allocate(length);
        try {
            while (piece.hasRemaining()) {
                if (file.read(piece, position + piece.position()) < 0) {
                    throw new EOFException("it is cut short");
                }
            }
            if (checksumOf(piece.array()) != checksum) {
                throw new IOException("it is damaged");
            }
            return piece.array();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private static int checksumOf(byte[] piece) {
        return Hashing.crc32c().hashBytes(piece).asInt();
    }

    private static CutlineException failure(IOException cause) {
        return ErrorCode.UNAVAILABLE.error("the temporary file for this large request failed: ", cause.getMessage());
    }

    /** From the first byte. */
    public InputStream open() {
        endPiece();
        return new SequenceInputStream(Iterators.asEnumeration(
                Iterators.transform(pieces.iterator(), piece -> new ByteArrayInputStream(piece.get()))));
    }

    /** All the bytes as one array, which takes the place of the pieces. */
    public byte[] whole() {
        endPiece();
        if (pieces.size() != 1) {
            ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(size));
            pieces.forEach(piece -> all.put(piece.get()));
            pieces.clear();
            pieces.add(all::array);
        }
        return pieces.getFirst().get();
    }

    /** Forgets the bytes, but not its companions'. */
    public void discard() {
        pieces.clear();
        last = ByteBuffer.allocate(0);
        size = 0;
        IOUtils.closeWhileHandlingException(file);
    }

    @Override
    public void close() {
        discard();
        companions.forEach(Spool::close);
    }
}
