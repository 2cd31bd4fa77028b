package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;

/** A list of longs in a file. Each {@link NumberBlock} is followed by its bits. */
final class Numbers {
    private final IndexInput file;
    private final long start;

    /** Where each block is, from the start. Empty if all the numbers are the constant. */
    private final int[] blocks;

    private final long constant;

    /** @param directory is at what {@link Writer#finish} wrote */
    Numbers(IndexInput file, DataInput directory) throws IOException {
        this.file = file;
        start = directory.readVLong();
        constant = directory.readZLong();
        blocks = new int[directory.readVInt()];
        for (int block = 0, at = 0; block < blocks.length; block++) {
            blocks[block] = at;
            at += directory.readVInt();
        }
    }

    /** Reads in any order, and quickest in sequence. For one thread. */
    final class Cursor implements ColumnValues.Longs {
        /** After so many reads of one block, the next is unpacked whole. */
        private static final int READS_OF_A_SCAN = NumberBlock.SIZE / 4;

        private IndexInput in;
        private int blockNumber = -1;
        private NumberBlock block;
        private long firstBit;
        private int reads;
        private long[] unpacked;
        private int unpackedNumber = -1;

        @Override
        public long get(int index) throws IOException {
            int place = index & (NumberBlock.SIZE - 1);
            int number = index >>> NumberBlock.SHIFT;
            return number == unpackedNumber ? unpacked[place] : getPacked(number, place);
        }

        private long getPacked(int number, int place) throws IOException {
            if (number != blockNumber) {
                boolean scanning = number == blockNumber + 1
                        && (reads >= READS_OF_A_SCAN || (unpacked != null && unpackedNumber == blockNumber));
                enter(number);
                // The last block may be short.
                if (scanning && number + 1 < blocks.length) {
                    unpack();
                }
            }
            reads++;
            int width = block.width();
            long bits = width == 0 ? 0 : BitWriter.read(in, firstBit + (long) place * width);
            return block.number(place, bits >>> (Long.SIZE - width));
        }

        private void enter(int number) throws IOException {
            if (blocks.length == 0) {
                block = NumberBlock.constant(constant);
            } else {
                in = in == null ? file.clone() : in;
                in.seek(start + blocks[number]);
                block = NumberBlock.read(in);
                firstBit = Byte.SIZE * in.getFilePointer();
            }
            blockNumber = number;
            reads = 0;
        }

        private void unpack() throws IOException {
            unpacked = unpacked == null ? new long[NumberBlock.SIZE] : unpacked;
            int width = block.width();
            long bits = 0;
            for (int place = 0, good = 0; place < unpacked.length; place++, good -= width) {
                if (good < width) {
                    bits = BitWriter.read(in, firstBit + (long) place * width);
                    good = BitWriter.BITS_READ;
                }
                unpacked[place] = block.number(place, bits >>> (Long.SIZE - width));
                bits <<= width;
            }
            unpackedNumber = blockNumber;
        }
    }

    /** Nothing else may write to its output until it has finished. */
    static final class Writer {
        private final DataOutput out;
        private final byte[] headBytes = new byte[NumberBlock.MOST_BYTES];
        private final ByteBuffersDataOutput lengths = new ByteBuffersDataOutput();
        private final BitWriter bits;
        private final long[] held = new long[NumberBlock.SIZE];
        private int count;
        private int blocks;
        private long first;
        private boolean varies;

        Writer(DataOutput out) {
            this.out = out;
            bits = new BitWriter(out);
        }

        void add(long number) throws IOException {
            held[count++] = number;
            if (count == held.length) {
                flush();
            }
        }

        private void flush() throws IOException {
            if (count == 0) {
                return;
            }
            first = blocks++ == 0 ? held[0] : first;
            NumberBlock block = NumberBlock.fit(held, count);
            varies |= block.step() != 0 || block.base() != first;
            ByteArrayDataOutput head = new ByteArrayDataOutput(headBytes);
            block.write(head);
            out.writeBytes(headBytes, head.getPosition());
            for (int i = 0; i < count && block.width() > 0; i++) {
                bits.add(held[i], block.width());
            }
            bits.flush();
            lengths.writeVInt(head.getPosition() + Math.ceilDiv(count * block.width(), Byte.SIZE));
            count = 0;
        }

        /** @param start where in the file its first byte is */
        void finish(long start, DataOutput directory) throws IOException {
            flush();
            directory.writeVLong(start);
            directory.writeZLong(first);
            directory.writeVInt(varies ? blocks : 0);
            if (varies) {
                lengths.copyTo(directory);
            }
        }
    }
}
