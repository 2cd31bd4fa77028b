package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.numbering.Epochs.Epoch;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/** Sorts the rows of an epoch and writes its file. The numbers depend on nothing but the rows' values and sequence numbers. */
final class EpochWriter {
    /** Its sequence number, its place in two orders, and one column's value and code. */
    static final int BYTES_PER_ROW = 48;

    private EpochWriter() {}

    /**
     * @param reader at the epoch's sequence number
     * @param previous the same in the epoch before, whose keys are then copied
     */
    static void write(
            Epoch epoch, PartsReader reader, Optional<NumberedReader> previous, ColumnCache cache, EpochFiles files)
            throws IOException {
        if (!files.hasRoomFor(reader.source().count())) {
            throw new IOException("the disk is nearly full");
        }
        StoredRows rows = StoredRows.visible(cache, reader);
        int[] rankOfNumber = sort(rows, epoch.order());
        if (previous.isPresent()) {
            EpochFile.Rows copied = copiedFrom(previous.get(), rows);
            files.write(epoch, out -> EpochFile.write(epoch, copied, rankOfNumber, out));
            return;
        }
        // Segments give their keys only in the order of the rows, and there may be too many for the heap.
        try (EpochFiles.Scratch scratch = files.scratch(epoch)) {
            KeyList byRank;
            try (IndexOutput out = scratch.create()) {
                KeyList.Writer keys = new KeyList.Writer(out);
                rows.forEachKey(epoch.key(), keys::add);
                byRank = keys.finish();
            }
            try (IndexInput in = scratch.open()) {
                int[] ranks = IntStream.range(0, rankOfNumber.length).toArray();
                EpochFile.Rows read = new EpochFile.Rows(rows.seqNos(), ranks, byRank.reader(in), Optional.empty());
                files.write(epoch, out -> EpochFile.write(epoch, read, rankOfNumber, out));
            }
        }
    }

    private static EpochFile.Rows copiedFrom(NumberedReader previous, StoredRows rows) throws IOException {
        int[] numbers = new int[rows.size()];
        int rank = 0;
        for (StoredRows.OfPart some : rows.parts()) {
            for (int slot : previous.numbering().slotsOf(some.part(), some.rows())) {
                numbers[rank++] = previous.seen().numberOf(previous.numbering().required(slot));
            }
        }
        return new EpochFile.Rows(
                rows.seqNos(),
                numbers,
                previous.numbering().keys(previous.seen()),
                Optional.of(EpochFile.Before.of(previous.extent())));
    }

    /** A stable counting sort by each column, the last first. */
    private static int[] sort(StoredRows rows, List<Column> order) throws IOException {
        int[] ranks = IntStream.range(0, rows.size()).toArray();
        for (Column column : order.reversed()) {
            ranks = sortBy(column, rows, ranks);
        }
        return ranks;
    }

    private static int[] sortBy(Column column, StoredRows rows, int[] ranks) throws IOException {
        int[] codes = new int[ranks.length];
        int[] starts;
        try {
            starts = new int[ValueTable.of(rows, column, codes).size() + 1];
        } catch (ValueTable.TooManyTexts _) {
            return ranks;
        }
        for (int code : codes) {
            starts[code + 1]++;
        }
        for (int code = 1; code < starts.length; code++) {
            starts[code] += starts[code - 1];
        }
        int[] sorted = new int[ranks.length];
        for (int rank : ranks) {
            sorted[starts[codes[rank]]++] = rank;
        }
        return sorted;
    }
}
