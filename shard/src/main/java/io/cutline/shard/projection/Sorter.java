package io.cutline.shard.projection;

import io.cutline.core.data.Batch;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Copies the rows that some readers see into a run that is sorted by key. A row whose key is NULL is left out. */
final class Sorter {
    /** Text that takes more than this for the average row is left out. */
    private static final int MOST_TEXT_BYTES = 128;

    /** The rows of one part that are copied. Counting through all parts, the first of them is {@code first}. */
    private record Share(int member, Part part, int[] rows, int first) {}

    private final ProjectionScope scope;
    private final List<PartsReader> readers;
    private final SharedField key;
    private final long roomBytes;
    private final List<Share> shares = new ArrayList<>();
    private final List<RowsBySeqNo> rowsByMember = new ArrayList<>();
    private int size;
    private int[] positions;
    /** One column after another passes through this. */
    private long[] values;

    private long bytes;

    Sorter(ProjectionScope scope, List<PartsReader> readers, SharedField key, long roomBytes) {
        this.scope = scope;
        this.readers = readers;
        this.key = key;
        this.roomBytes = roomBytes;
    }

    /** Empty if the key has no codes, or the run outgrows its room. */
    Optional<Run> sort(Set<SharedField> fields) throws IOException {
        if (!chooseRows()) {
            return Optional.empty();
        }
        positions = IntStream.range(0, size).toArray();
        values = new long[size];
        // Nothing has moved yet, so this leaves the keys in the order of the shares.
        if (copyCodes(key) == null) {
            return Optional.empty();
        }
        KeyRanges ranges = new KeyRanges(values, partitionEnds(), positions);
        Codes origins = copyOrigins();
        bytes = ranges.bytes() + origins.bytes() + (long) Projection.TRACKING_BYTES_PER_ROW * size;
        Map<SharedField, Codes> codes = new HashMap<>();
        Map<SharedField, Texts> texts = new HashMap<>();
        for (SharedField field : fields) {
            Codes column = copyCodes(field);
            if (column != null) {
                codes.put(field, column);
                bytes += column.bytes();
            } else {
                copyText(field).ifPresent(text -> texts.put(field, text));
            }
        }
        return bytes > roomBytes || !codes.containsKey(key)
                ? Optional.empty()
                : Optional.of(new Run(codes, texts, origins, new EndVersions(), ranges));
    }

    List<RowsBySeqNo> rowsByMember() {
        return rowsByMember;
    }

    long bytes() {
        return bytes;
    }

    private boolean chooseRows() {
        for (int member = 0; member < readers.size(); member++) {
            long seqNo = readers.get(member).seqNo();
            for (Part part : readers.get(member).parts()) {
                int end = part.rowsThrough(seqNo);
                if (end == 0) {
                    continue;
                }
                Codes keys = part.columns().get(key).codes(end);
                if (keys == null) {
                    return false;
                }
                int[] rows =
                        IntStream.range(0, end).filter(row -> !keys.isNull(row)).toArray();
                int count = part.endVersions().keepVisible(rows, rows.length, seqNo);
                if (count > 0) {
                    shares.add(new Share(member, part, Arrays.copyOf(rows, count), size));
                    size += count;
                }
            }
        }
        return true;
    }

    /** For each partition, how many rows it and the partitions before it have. */
    private int[] partitionEnds() {
        return IntStream.rangeClosed(1, scope.partitions().size())
                .map(scope::firstMember)
                .map(end -> shares.stream()
                        .filter(share -> share.member() < end)
                        .mapToInt(share -> share.rows().length)
                        .sum())
                .toArray();
    }

    private Codes copyOrigins() {
        Origins origins = Origins.among(readers.size());
        readers.forEach(_ -> rowsByMember.add(new RowsBySeqNo(size / readers.size())));
        for (Share share : shares) {
            for (int i = 0; i < share.rows().length; i++) {
                long seqNo = share.part().seqNo(share.rows()[i]);
                int position = positions[share.first() + i];
                values[position] = origins.pack(share.member(), seqNo);
                rowsByMember.get(share.member()).add(seqNo, position);
            }
        }
        return toCodes(new BitSet(), null);
    }

    /** Null unless every part has codes from the field's present dictionary. */
    private Codes copyCodes(SharedField field) {
        Dictionary dictionary = field.dictionary();
        BitSet nulls = new BitSet();
        for (Share share : shares) {
            int[] rows = share.rows();
            Codes source = share.part().columns().get(field).codes(rows[rows.length - 1] + 1);
            if (source == null || !Objects.equals(source.dictionary(), dictionary)) {
                return null;
            }
            for (int i = 0; i < rows.length; i++) {
                values[positions[share.first() + i]] = source.get(rows[i]);
                if (source.isNull(rows[i])) {
                    nulls.set(positions[share.first() + i]);
                }
            }
        }
        return toCodes(nulls, dictionary);
    }

    private Codes toCodes(BitSet nulls, Dictionary dictionary) {
        Codes.Builder builder = new Codes.Builder(values.length, dictionary);
        for (int row = 0; row < values.length; row++) {
            if (nulls.get(row)) {
                builder.addNull();
            } else {
                builder.add(values[row]);
            }
        }
        return builder.build();
    }

    /** Empty if it is too wide. */
    private Optional<Texts> copyText(SharedField field) throws IOException {
        Texts texts = new Texts(size);
        Object[] read = new Object[Batch.TARGET_ROWS];
        for (Share share : shares) {
            for (int from = 0; from < share.rows().length; from += read.length) {
                int[] rows = Arrays.copyOfRange(share.rows(), from, Math.min(share.rows().length, from + read.length));
                long[] bytesRead = {0};
                IntPredicate narrow = more -> {
                    bytesRead[0] += more;
                    return bytesRead[0] <= 2L * Batch.TARGET_BYTES;
                };
                if (share.part().readText(field.column(), rows, rows.length, read, 0, narrow) < rows.length) {
                    return Optional.empty();
                }
                for (int i = 0; i < rows.length; i++) {
                    texts.add((String) read[i]);
                }
                if (texts.bytes() > Math.min((long) MOST_TEXT_BYTES * size, roomBytes - bytes)) {
                    return Optional.empty();
                }
            }
        }
        Texts moved = texts.moved(positions);
        bytes += moved.bytes();
        return Optional.of(moved);
    }
}
