package io.cutline.shard.numbering;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Some numbers of one shard, each with a code, as bytes that can be passed on unopened.
 *
 * @param extent reaches past the highest number, and as little further as it can
 * @param size how many numbers it has
 * @param newest the keys of the numbers that its shard has just given. A node that gets sets often so never has to ask for any
 */
public record NumberSet(Extent extent, int size, byte[] edgeBytes, byte[] codeBytes, Optional<KeysByNumber> newest) {
    /** By hand, since a request has one for each shard of an origin. */
    public static final Codec<NumberSet> CODEC = new Codec<>() {
        @Override
        public void write(WireOut out, NumberSet set) {
            writeName(out, set.extent.name());
            out.writeCount(set.extent.count());
            out.writeLong(set.extent.digest());
            out.writeBoolean(set.extent.next().isPresent());
            set.extent.next().ifPresent(next -> writeName(out, next));
            out.writeCount(set.size);
            out.writeBytes(set.edgeBytes);
            out.writeBytes(set.codeBytes);
            out.writeBoolean(set.newest.isPresent());
            set.newest.ifPresent(newest -> {
                out.writeCount(newest.from());
                out.writeCount(newest.lengths().length);
                Arrays.stream(newest.lengths()).forEach(length -> out.writeCount(length - KeysByNumber.NULL));
                out.writeBytes(newest.bytes());
            });
        }

        @Override
        public NumberSet read(WireIn in) {
            Extent extent = new Extent(
                    readName(in),
                    in.readCount(),
                    in.readLong(),
                    in.readBoolean() ? Optional.of(readName(in)) : Optional.empty());
            return new NumberSet(
                    extent,
                    in.readCount(),
                    in.readBytes(),
                    in.readBytes(),
                    in.readBoolean() ? Optional.of(readSpelling(extent.name(), in)) : Optional.empty());
        }

        private static KeysByNumber readSpelling(NumberingName name, WireIn in) {
            int from = in.readCount();
            int[] lengths = IntStream.generate(() -> in.readCount() + KeysByNumber.NULL)
                    .limit(in.readCount())
                    .toArray();
            return new KeysByNumber(name, from, lengths, in.readBytes());
        }

        private static void writeName(WireOut out, NumberingName name) {
            out.writeLong(name.index().getMostSignificantBits());
            out.writeLong(name.index().getLeastSignificantBits());
            out.writeCount(name.shard());
            out.writeString(name.key());
            out.writeLong(name.epoch());
            out.writeCount(name.sorted());
            out.writeLong(name.digest());
        }

        private static NumberingName readName(WireIn in) {
            return new NumberingName(
                    new UUID(in.readLong(), in.readLong()),
                    in.readCount(),
                    in.readString(),
                    in.readLong(),
                    in.readCount(),
                    in.readLong());
        }
    };

    public NumberSet(Extent extent, int size, byte[] edgeBytes, byte[] codeBytes) {
        this(extent, size, edgeBytes, codeBytes, Optional.empty());
    }

    /** Takes a set's numbers in rising order. */
    public interface Sink {
        /** Bit {@code i} of {@code keys} stands for the number {@code 64 * block + i}. They all have this code, and there is at least one. */
        void add(int block, long keys, int code);
    }

    /**
     * @param numbers rising
     * @param codes one for each number, and none negative
     */
    public static NumberSet of(Extent extent, int[] numbers, int[] codes) {
        byte[] edges = numbers.length <= Edges.FEW_NUMBERS ? Edges.encode(numbers) : edgesOfMany(numbers);
        return new NumberSet(
                extent, numbers.length, edges, CodeRuns.encode(codes, codes.length, IntUnaryOperator.identity()));
    }

    private static byte[] edgesOfMany(int[] numbers) {
        int firstChunk = numbers[0] >>> 12;
        SparseBits bits = new SparseBits();
        bits.reset((numbers[numbers.length - 1] >>> 6) + 1 - (firstChunk << 6));
        for (int number : numbers) {
            bits.add(number - (firstChunk << 12));
        }
        return Edges.encode(bits, firstChunk);
    }

    /** The same numbers, with each code replaced by its entry in a map. */
    public NumberSet withCodes(int[] map) {
        return new NumberSet(extent, size, edgeBytes, CodeRuns.mapped(codeBytes, map), newest);
    }

    public void forEach(Sink sink) {
        Edges.decode(edgeBytes, new CodeRuns(codeBytes, sink));
    }

    /** In rising order. */
    public int[] numbers() {
        int[] numbers = new int[size];
        int[] count = {0};
        Edges.decode(edgeBytes, (block, keys) -> {
            for (long left = keys; left != 0; left &= left - 1) {
                numbers[count[0]++] = block << 6 | Long.numberOfTrailingZeros(left);
            }
        });
        return numbers;
    }

    /** One for each of the {@link #numbers}. */
    public int[] codes() {
        int[] codes = new int[size];
        int[] count = {0};
        forEach((_, keys, code) -> {
            int from = count[0];
            count[0] += Long.bitCount(keys);
            Arrays.fill(codes, from, count[0], code);
        });
        return codes;
    }

    /** Puts each number in exactly one set of at most {@code most}, which a cap on terms may call for. */
    public List<NumberSet> split(int most) {
        if (size <= most) {
            return List.of(this);
        }
        int[] numbers = numbers();
        int[] codes = codes();
        List<NumberSet> pieces = new ArrayList<>();
        for (int from = 0; from < size; from += most) {
            int to = Math.min(size, from + most);
            pieces.add(of(extent, Arrays.copyOfRange(numbers, from, to), Arrays.copyOfRange(codes, from, to)));
        }
        return pieces;
    }

    /** About what it takes, in memory or sent. */
    public long sizeInBytes() {
        return 64L
                + edgeBytes.length
                + codeBytes.length
                + newest.map(keys -> keys.bytes().length).orElse(0);
    }
}
