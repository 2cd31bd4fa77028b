package io.cutline.shard.codec;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOSupplier;

/**
 * The id of every entry, and the way back. That is a hash table on disk, which lists each bucket's entries, last first, with a few more
 * bits of their hashes. Every write asks each segment for its id, and most lack it, so a filter on the heap comes first.
 */
final class IdColumn {
    private static final int PER_BUCKET = 4;
    private static final int PRINT_BITS = 4;
    private static final int PRINT_MASK = (1 << PRINT_BITS) - 1;

    /** A byte for each, which lets one stranger in thirty pass. */
    private static final int PER_FILTER_WORD = 8;

    private static final SecureRandom SECRETS = new SecureRandom();

    private static final String GREATEST = "greatest_id";

    /** Where ids are counted up, no new one need be looked for. Null if it is not known. */
    private final BytesRef greatest;

    private final Hash hash;
    private final long[] filter;
    private final int buckets;
    private final Numbers bucketStarts;
    private final Numbers table;
    private final Texts ids;

    /** Each segment has secrets of its own, so that nobody can choose ids that share a bucket. */
    private record Hash(long left, long right) {
        long of(BytesRef id) {
            long state = fold(right, id.length);
            int at = id.offset;
            int end = at + id.length;
            for (; at + Long.BYTES <= end; at += Long.BYTES) {
                state = fold(state, (long) BitUtil.VH_LE_LONG.get(id.bytes, at));
            }
            long rest = 0;
            for (; at < end; at++) {
                rest = (rest << Byte.SIZE) | Byte.toUnsignedLong(id.bytes[at]);
            }
            return fold(fold(state, rest), 0);
        }

        private long fold(long state, long word) {
            long one = state ^ left;
            long other = word ^ right;
            return (one * other) ^ Math.unsignedMultiplyHigh(one, other);
        }
    }

    IdColumn(SegmentInfo segment, IndexInput file, DataInput directory, List<CodeTables.Stored> tables)
            throws IOException {
        int entries = segment.maxDoc();
        String known = segment.getAttribute(GREATEST);
        greatest = known == null ? null : new BytesRef(Base64.getDecoder().decode(known));
        hash = new Hash(directory.readLong(), directory.readLong());
        filter = new long[Math.ceilDiv(entries, PER_FILTER_WORD)];
        directory.readLongs(filter, 0, filter.length);
        buckets = Math.ceilDiv(entries, PER_BUCKET);
        bucketStarts = new Numbers(file, directory);
        table = new Numbers(file, directory);
        ids = directory.readByte() == 1 ? SerialIds.read(file, directory) : new CodedTexts(file, directory, tables);
    }

    /** @param values has one for every entry */
    static void write(SegmentInfo segment, IOSupplier<BinaryDocValues> values, IndexOutput file, DataOutput directory)
            throws IOException {
        int entries = segment.maxDoc();
        BytesRefBuilder greatest = new BytesRefBuilder();
        Hash hash = new Hash(SECRETS.nextLong(), SECRETS.nextLong());
        long[] filter = new long[Math.ceilDiv(entries, PER_FILTER_WORD)];
        int[] hashes = new int[entries];
        SerialIds.Pattern pattern = new SerialIds.Pattern();
        BinaryDocValues each = values.get();
        for (int entry = 0; entry < entries; entry++) {
            if (each.nextDoc() != entry) {
                throw new IllegalArgumentException("entry " + entry + " has no id");
            }
            BytesRef id = each.binaryValue();
            long bits = hash.of(id);
            hashes[entry] = upper(bits);
            filter[placeOf(hashes[entry], filter.length)] |= filterBits(bits);
            pattern.add(id);
            if (IdFinder.isAbove(id, greatest.get())) {
                greatest.copyBytes(id);
            }
        }
        segment.putAttribute(GREATEST, Base64.getEncoder().encodeToString(greatest.toBytesRef().bytes));
        directory.writeLong(hash.left);
        directory.writeLong(hash.right);
        for (long word : filter) {
            directory.writeLong(word);
        }
        writeTable(hashes, file, directory);
        directory.writeByte((byte) (pattern.holds() ? 1 : 0));
        if (pattern.holds()) {
            writeSerials(pattern, values.get(), file, directory);
        } else {
            CodedTexts.write(values, Grain.OF_TEXTS, CodedTexts.LEAST_CODED_BYTES, _ -> {}, file, directory);
        }
    }

    private static void writeTable(int[] hashes, IndexOutput file, DataOutput directory) throws IOException {
        int buckets = Math.ceilDiv(hashes.length, PER_BUCKET);
        int[] starts = new int[buckets + 1];
        for (int hash : hashes) {
            starts[placeOf(hash, buckets)]++;
        }
        for (int bucket = 1; bucket <= buckets; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        int[] table = new int[hashes.length];
        for (int entry = 0; entry < hashes.length; entry++) {
            table[--starts[placeOf(hashes[entry], buckets)]] =
                    Math.multiplyExact(entry, 1 << PRINT_BITS) | (hashes[entry] & PRINT_MASK);
        }
        for (int[] numbers : List.of(starts, table)) {
            long start = file.getFilePointer();
            Numbers.Writer writer = new Numbers.Writer(file);
            for (int number : numbers) {
                writer.add(number);
            }
            writer.finish(start, directory);
        }
    }

    private static void writeSerials(
            SerialIds.Pattern pattern, BinaryDocValues ids, IndexOutput file, DataOutput directory) throws IOException {
        pattern.write(directory);
        long start = file.getFilePointer();
        Numbers.Writer writer = new Numbers.Writer(file);
        while (ids.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            writer.add(pattern.numberOf(ids.binaryValue()));
        }
        writer.finish(start, directory);
    }

    private static int upper(long hash) {
        return (int) (hash >>> Integer.SIZE);
    }

    private static int placeOf(int hash, int places) {
        return (int) ((Integer.toUnsignedLong(hash) * places) >>> Integer.SIZE);
    }

    private static long filterBits(long hash) {
        return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
    }

    Texts ids() {
        return ids;
    }

    final class Finder implements IdFinder {
        private final Numbers.Cursor starts = bucketStarts.new Cursor();
        private final Numbers.Cursor entries = table.new Cursor();
        private final Texts.Reader spellings = ids.reader();
        private BytesRef wanted;
        private int print;
        private int at;
        private int end;

        @Override
        public int last(BytesRef id) throws IOException {
            if (greatest != null && IdFinder.isAbove(id, greatest)) {
                return NONE;
            }
            long bits = hash.of(id);
            if ((filterBits(bits) & ~filter[placeOf(upper(bits), filter.length)]) != 0) {
                return NONE;
            }
            int bucket = placeOf(upper(bits), buckets);
            wanted = id;
            print = upper(bits) & PRINT_MASK;
            at = (int) starts.get(bucket);
            end = (int) starts.get(bucket + 1);
            return previous();
        }

        @Override
        public int previous() throws IOException {
            while (at < end) {
                int listed = (int) entries.get(at++);
                if ((listed & PRINT_MASK) == print
                        && spellings.get(listed >>> PRINT_BITS).bytesEquals(wanted)) {
                    return listed >>> PRINT_BITS;
                }
            }
            return NONE;
        }

        @Override
        public Optional<BytesRef> greatest() {
            return Optional.ofNullable(greatest);
        }

        @Override
        public BytesRef idOf(int entry) throws IOException {
            return spellings.get(entry);
        }

        @Override
        public Optional<IdSerials> serials() {
            return ids instanceof SerialIds serial ? Optional.of(serial.serials()) : Optional.empty();
        }
    }
}
