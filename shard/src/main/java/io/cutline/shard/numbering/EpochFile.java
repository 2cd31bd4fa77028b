package io.cutline.shard.numbering;

import io.cutline.core.wire.Codec;
import io.cutline.shard.numbering.Epochs.Epoch;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RandomAccessInput;

/**
 * An epoch's sorted numbers, which never change: the rows that they began with, their keys, and what they were in the epoch before.
 * A row's <i>rank</i> is its place among those rows by sequence number. Any thread may ask for readers, each of which is for one.
 */
final class EpochFile implements Closeable {
    private static final String FORMAT = "CutlineNumbering";
    private static final int VERSION = 0;

    /** An {@link Extent} of the same key. The index is left out, since a copy of the file may be restored to another. */
    record Before(long epoch, int sorted, long sortedDigest, int count, long digest) {
        static Before of(Extent extent) {
            NumberingName name = extent.name();
            return new Before(name.epoch(), name.sorted(), name.digest(), extent.count(), extent.digest());
        }

        Extent beside(NumberingName next) {
            NumberingName name = new NumberingName(next.index(), next.shard(), next.key(), epoch, sorted, sortedDigest);
            return new Extent(name, count, digest, Optional.empty());
        }
    }

    record Summary(Epoch epoch, KeyList keys, long digest, Optional<Before> before) {}

    /**
     * The rows of an epoch, by rank.
     *
     * @param keyPlaces where each row's key is among {@code keys}: its number {@code before}, if that is present
     */
    record Rows(long[] seqNos, int[] keyPlaces, KeyList.Keys keys, Optional<Before> before) {}

    private final IndexInput file;
    private final Summary summary;
    private final long firstAt;

    /** Takes the input over, unless it throws. Its checksum has been verified. */
    EpochFile(Epoch epoch, IndexInput file) throws IOException {
        this.file = file;
        CodecUtil.checkHeader(file, FORMAT, VERSION, VERSION);
        firstAt = file.getFilePointer();
        long lengthAt = file.length() - CodecUtil.footerLength() - Integer.BYTES;
        file.seek(lengthAt);
        byte[] encoded = new byte[file.readInt()];
        file.seek(lengthAt - encoded.length);
        file.readBytes(encoded, 0, encoded.length);
        summary = Codec.of(Summary.class).decode(encoded);
        if (!summary.epoch().equals(epoch)) {
            throw new CorruptIndexException("it holds %s, and not %s".formatted(summary.epoch(), epoch), file);
        }
    }

    static void write(Epoch epoch, Rows rows, int[] rankOfNumber, IndexOutput out) throws IOException {
        CodecUtil.writeHeader(out, FORMAT, VERSION);
        for (long seqNo : rows.seqNos()) {
            out.writeLong(seqNo);
        }
        int[] numberOfRank = new int[rankOfNumber.length];
        int[] places = new int[rankOfNumber.length];
        for (int number = 0; number < rankOfNumber.length; number++) {
            numberOfRank[rankOfNumber[number]] = number;
            places[number] = rows.keyPlaces()[rankOfNumber[number]];
        }
        write(numberOfRank, out);
        write(rankOfNumber, out);
        if (rows.before().isPresent()) {
            write(places, out);
        }
        KeyList.Writer keys = new KeyList.Writer(out);
        long digest = 0;
        for (int place : places) {
            var key = rows.keys().at(place);
            keys.add(key);
            digest = KeyList.digestAfter(digest, key);
        }
        byte[] summary = Codec.of(Summary.class).encode(new Summary(epoch, keys.finish(), digest, rows.before()));
        out.writeBytes(summary, summary.length);
        out.writeInt(summary.length);
        CodecUtil.writeFooter(out);
    }

    private static void write(int[] values, IndexOutput out) throws IOException {
        for (int value : values) {
            out.writeInt(value);
        }
    }

    int size() {
        return summary.keys().size();
    }

    long digest() {
        return summary.digest();
    }

    Optional<Before> before() {
        return summary.before();
    }

    KeyList keys() {
        return summary.keys();
    }

    KeyList.Keys keyOfNumber() throws IOException {
        return summary.keys().reader(file);
    }

    IntToLongFunction seqNoOfRank() {
        RandomAccessInput seqNos = section(0, Long.BYTES);
        return rank -> {
            try {
                return seqNos.readLong((long) Long.BYTES * rank);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    IntUnaryOperator numberOfRank() {
        return ints(0);
    }

    IntUnaryOperator rankOfNumber() {
        return ints(1);
    }

    /** Only if there is a {@link #before}. */
    IntUnaryOperator previousOfNumber() {
        return ints(2);
    }

    private IntUnaryOperator ints(int position) {
        RandomAccessInput values = section(Long.BYTES + Integer.BYTES * position, Integer.BYTES);
        return place -> {
            try {
                return values.readInt((long) Integer.BYTES * place);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** Both are bytes for each number. */
    private RandomAccessInput section(int before, int own) {
        try {
            return file.randomAccessSlice(firstAt + (long) before * size(), (long) own * size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
