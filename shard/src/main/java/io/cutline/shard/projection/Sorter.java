package io.cutline.shard.projection;

import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Supersessions;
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
import java.util.stream.IntStream;

/** Copies the rows that some readers see into a run that is sorted by key. A row whose key is NULL is left out. */
final class Sorter {
    /** Up to this many rows, text is copied too. Reading it from the shards would cost more than all the rest of a scan. */
    private static final int MOST_ROWS_WITH_TEXT = 1 << 17;

    /** The rows of one part that are copied. Counting through all parts, the first of them is {@code first}. */
    private record Share(int member, Part part, int[] rows, int first) {}

    private final List<PartsReader> readers;
    private final SharedField key;
    private final long roomBytes;
    private final List<Share> shares = new ArrayList<>();
    private final List<RowsBySeqNo> rowsByMember = new ArrayList<>();
    private int size;
    private int[] positions;
    private long bytes;

    Sorter(List<PartsReader> readers, SharedField key, long roomBytes) {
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
        Codes unsorted = copyCodes(key);
        if (unsorted == null) {
            return Optional.empty();
        }
        long[] values = new long[size];
        Arrays.setAll(values, unsorted::get);
        KeyRanges ranges = new KeyRanges(values, positions);
        Codes origins = copyOrigins();
        bytes = ranges.bytes() + origins.bytes() + (long) Projection.TRACKING_BYTES_PER_ROW * size;
        Map<SharedField, Codes> codes = new HashMap<>();
        Map<SharedField, String[]> texts = new HashMap<>();
        for (SharedField field : fields) {
            Codes column = copyCodes(field);
            if (column != null) {
                codes.put(field, column);
                bytes += column.bytes();
            } else if (size <= MOST_ROWS_WITH_TEXT) {
                texts.put(field, copyText(field));
            }
        }
        return bytes > roomBytes || !codes.containsKey(key)
                ? Optional.empty()
                : Optional.of(new Run(codes, texts, origins, new Supersessions(), ranges, true));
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
                int count = part.supersessions().keepVisible(rows, rows.length, seqNo);
                if (count > 0) {
                    shares.add(new Share(member, part, Arrays.copyOf(rows, count), size));
                    size += count;
                }
            }
        }
        return true;
    }

    private Codes copyOrigins() {
        Origins origins = Origins.among(readers.size());
        readers.forEach(_ -> rowsByMember.add(new RowsBySeqNo(size / readers.size())));
        long[] values = new long[size];
        for (Share share : shares) {
            for (int i = 0; i < share.rows().length; i++) {
                long seqNo = share.part().seqNo(share.rows()[i]);
                int position = positions[share.first() + i];
                values[position] = origins.pack(share.member(), seqNo);
                rowsByMember.get(share.member()).add(seqNo, position);
            }
        }
        return toCodes(values, new BitSet(), null);
    }

    /** Null unless every part has codes from the field's present dictionary. */
    private Codes copyCodes(SharedField field) {
        Dictionary dictionary = field.dictionary();
        long[] values = new long[size];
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
        return toCodes(values, nulls, dictionary);
    }

    private static Codes toCodes(long[] values, BitSet nulls, Dictionary dictionary) {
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

    /** Stops short once there is no room, and the run is then not used. */
    private String[] copyText(SharedField field) throws IOException {
        String[] texts = new String[size];
        for (Share share : shares) {
            Object[] read = new Object[bytes > roomBytes ? 0 : share.rows().length];
            share.part().readText(field.column().name(), share.rows(), read.length, read, 0);
            for (int i = 0; i < read.length; i++) {
                texts[positions[share.first() + i]] = (String) read[i];
                bytes += Projection.bytesOf((String) read[i]);
            }
        }
        return texts;
    }
}
