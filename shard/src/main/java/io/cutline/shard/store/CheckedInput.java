package io.cutline.shard.store;

import io.cutline.shard.memory.ReadAhead;
import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/**
 * A file, or a slice of one, that gives out no byte which has changed since it was opened.
 *
 * <p>Lucene has one checksum for a whole file, and so reads without it. This keeps one in memory for each small block, and checks
 * a copy of the block before it serves from that copy.
 */
final class CheckedInput extends IndexInput implements RandomAccessInput {
    private static final int BLOCK_BYTES = 512;

    private record File(IndexInput input, BlockChecksums checksums, Consumer<CorruptIndexException> onDamage) {}

    private final File file;
    private final long start;
    private final long length;
    private long position;
    /** Only the first reader of a file closes it. */
    private boolean owner;

    private IndexInput source;
    private ReadAhead ahead;
    private byte[] block;
    // The part of this slice that the block holds, and where in the slice the block's first byte would be.
    private long heldFrom;
    private long heldTo;
    private long blockAt;

    private CheckedInput(File file, long start, long length) {
        super("a checked file");
        this.file = file;
        this.start = start;
        this.length = length;
    }

    /** The checksum of each block of a file, which must end in Lucene's checksum. */
    static void takeChecksums(IndexInput input, BlockChecksums into) throws IOException {
        byte[] bytes = new byte[BLOCK_BYTES];
        long expected = CodecUtil.retrieveChecksum(input);
        long covered = input.length() - Long.BYTES;
        // Of the same copies, so that it vouches for the bytes that the blocks' checksums came from.
        CRC32 whole = new CRC32();
        for (int number = 0; number < blocksIn(input.length()); number++) {
            into.set(number, readBlock(input, number, bytes));
            whole.update(bytes, 0, Math.clamp(covered - (long) number * BLOCK_BYTES, 0, BLOCK_BYTES));
        }
        if (whole.getValue() != expected) {
            throw new CorruptIndexException("the file does not match its checksum", input);
        }
    }

    /**
     * Runs a read of a mapped file, and its check. The JVM cuts short a copy from a sector that cannot be read, and throws an
     * InternalError a moment later, which is while the check fails.
     */
    static <T> T blamingDisk(Object file, IOSupplier<T> checkedRead) throws IOException {
        try {
            return checkedRead.get();
        } catch (InternalError fault) {
            throw new CorruptIndexException("a part of the file cannot be read", file.toString(), fault);
        }
    }

    static int blocksIn(long bytes) {
        return Math.toIntExact(Math.ceilDiv(bytes, BLOCK_BYTES));
    }

    /** Takes the input and the checksums over. */
    static CheckedInput open(IndexInput input, BlockChecksums checksums, Consumer<CorruptIndexException> onDamage) {
        CheckedInput whole = new CheckedInput(new File(input, checksums, onDamage), 0, input.length());
        whole.owner = true;
        return whole;
    }

    private static int readBlock(IndexInput input, int number, byte[] into) throws IOException {
        input.seek((long) number * BLOCK_BYTES);
        int count = (int) Math.min(BLOCK_BYTES, input.length() - input.getFilePointer());
        input.readBytes(into, 0, count);
        CRC32C checksum = new CRC32C();
        checksum.update(into, 0, count);
        return (int) checksum.getValue();
    }

    /** Makes the block hold this byte of the slice, and gives its place there. */
    private int hold(long at) throws IOException {
        if (at < heldFrom || at >= heldTo) {
            load(at);
        }
        return (int) (at - blockAt);
    }

    private void load(long at) throws IOException {
        if (at < 0 || at >= length) {
            throw new EOFException("read at " + at + " of " + length + " bytes, in " + file.input());
        }
        if (block == null) {
            source = file.input().clone();
            ahead = new ReadAhead(source);
            block = new byte[BLOCK_BYTES];
        }
        int number = (int) ((start + at) / BLOCK_BYTES);
        heldTo = heldFrom;
        ahead.reach(start + at);
        // First, so that its miss of the CPU's cache overlaps the block's.
        int expected = file.checksums().get(number);
        try {
            blamingDisk(file.input(), () -> {
                if (readBlock(source, number, block) != expected) {
                    throw new CorruptIndexException("block " + number + " has changed on disk", file.input());
                }
                return block;
            });
        } catch (CorruptIndexException damage) {
            file.onDamage().accept(damage);
            throw damage;
        }
        blockAt = (long) number * BLOCK_BYTES - start;
        heldFrom = Math.max(0, blockAt);
        heldTo = Math.min(length, blockAt + BLOCK_BYTES);
    }

    @Override
    public byte readByte(long at) throws IOException {
        int place = hold(at);
        return block[place];
    }

    @Override
    public short readShort(long at) throws IOException {
        return (short) ((readByte(at) & 0xFF) | readByte(at + 1) << 8);
    }

    @Override
    public int readInt(long at) throws IOException {
        int place = hold(at);
        return at + Integer.BYTES <= heldTo
                ? (int) BitUtil.VH_LE_INT.get(block, place)
                : (readShort(at) & 0xFFFF) | readShort(at + 2) << 16;
    }

    @Override
    public long readLong(long at) throws IOException {
        int place = hold(at);
        return at + Long.BYTES <= heldTo
                ? (long) BitUtil.VH_LE_LONG.get(block, place)
                : Integer.toUnsignedLong(readInt(at)) | (long) readInt(at + 4) << 32;
    }

    @Override
    public void readBytes(long at, byte[] into, int offset, int count) throws IOException {
        for (int done = 0; done < count; ) {
            int place = hold(at + done);
            int more = (int) Math.min(count - done, heldTo - at - done);
            System.arraycopy(block, place, into, offset + done, more);
            done += more;
        }
    }

    @Override
    public byte readByte() throws IOException {
        return readByte(advance(Byte.BYTES));
    }

    @Override
    public int readInt() throws IOException {
        return readInt(advance(Integer.BYTES));
    }

    @Override
    public long readLong() throws IOException {
        return readLong(advance(Long.BYTES));
    }

    @Override
    public void readBytes(byte[] into, int offset, int count) throws IOException {
        readBytes(advance(count), into, offset, count);
    }

    private long advance(int count) {
        position += count;
        return position - count;
    }

    @Override
    public long getFilePointer() {
        return position;
    }

    @Override
    public void seek(long to) {
        position = to;
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public CheckedInput slice(String description, long offset, long count) {
        Objects.checkFromIndexSize(offset, count, length);
        return new CheckedInput(file, start + offset, count);
    }

    @Override
    public CheckedInput clone() {
        CheckedInput copy = new CheckedInput(file, start, length);
        copy.position = position;
        return copy;
    }

    @Override
    public void close() throws IOException {
        if (owner) {
            IOUtils.close(file.input(), file.checksums());
        }
    }

    @Override
    public void prefetch(long offset, long count) {}

    @Override
    public Optional<Boolean> isLoaded() {
        return Optional.empty();
    }

    @Override
    public String toString() {
        return file.input().toString();
    }
}
