package io.cutline.exec.spill;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.wire.Codec;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;

/** A temporary file of batches. Their places and checksums stay in memory, so no damage to the file can go unseen. */
public final class SpillFile implements AutoCloseable {
    private static final Codec<Batch> CODEC = Codec.of(Batch.class);

    record Block(long position, int length, int checksum) {}

    private final Spill spill;
    private final FileChannel channel;
    private long size;

    SpillFile(Spill spill, FileChannel channel) {
        this.spill = spill;
        this.channel = channel;
    }

    public SpillRun newRun() {
        return new SpillRun(this, spill);
    }

    Block append(Batch rows) {
        byte[] bytes = CODEC.encode(rows);
        Block block = new Block(size, bytes.length, checksum(bytes));
        spill.charge(bytes.length);
        size += bytes.length;
        try {
            for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                channel.write(rest, block.position() + rest.position());
            }
        } catch (IOException e) {
            throw Spill.failure(e);
        }
        return block;
    }

    Batch read(Block block) {
        ByteBuffer bytes = ByteBuffer.allocate(block.length());
        try {
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, block.position() + bytes.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw Spill.failure(e);
        }
        if (checksum(bytes.array()) != block.checksum()) {
            throw ErrorCode.INTERNAL.error("a temporary file is damaged at byte ", block.position());
        }
        return CODEC.decode(bytes.array());
    }

    private static int checksum(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return (int) sum.getValue();
    }

    /** Deletes the file, with all its runs. */
    @Override
    public void close() {
        IOUtils.closeWhileHandlingException(channel);
        spill.release(this, size);
    }
}
