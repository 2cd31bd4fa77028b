package io.cutline.server.rest;

import com.google.common.primitives.Bytes;
import io.cutline.server.http.Spool;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/** Gives the items that {@link BulkParser} would, some at a time, for a bulk that is too large to hold as items. */
final class BulkSlices {
    /** What is cut to this length is still too long for a document, even without a carriage return. */
    private static final int LONGEST_LINE = Action.MAX_DOCUMENT_BYTES + 2;

    private static final int SHORTEST_ITEM_BYTES = 8;

    private final InputStream body;
    private final BulkParser parser;
    private final long sliceBytes;
    private final LongConsumer holding;
    private final byte[] buffer = new byte[16 << 10];
    private int position;
    private int end;
    private int lineNumber;
    private long bytesRead;
    private long heldBytes;

    /** @param holding is told all that the slice will hold, whenever that is about to grow. It may throw */
    BulkSlices(InputStream body, String defaultIndex, long sliceBytes, LongConsumer holding) {
        this.body = body;
        this.sliceBytes = sliceBytes;
        this.holding = holding;
        parser = new BulkParser(new byte[0], defaultIndex);
    }

    /** Whether the body and its items could take more than so many bytes. */
    static boolean exceeds(Spool body, long bytes) {
        long spareItems = (bytes - body.size()) / BulkParser.ITEM_OVERHEAD_BYTES;
        if (spareItems > 0 && spareItems <= body.size() / SHORTEST_ITEM_BYTES) {
            byte[] text = body.whole();
            for (int at = -1; (at = BulkParser.endOfLine(text, at + 1, text.length)) < text.length; ) {
                spareItems--;
            }
        }
        return spareItems <= 0;
    }

    /** Empty at the end. The tally is as for {@link BulkParser#parse}. */
    List<BulkItem> next(ObjIntConsumer<String> tally) {
        List<BulkItem> items = new ArrayList<>();
        heldBytes = 0;
        while ((heldBytes < sliceBytes || items.isEmpty()) && hasMore()) {
            long start = bytesRead;
            byte[] line = nextLine();
            if (line.length > Action.MAX_DOCUMENT_BYTES) {
                throw BulkParser.noAction(lineNumber);
            }
            if (BulkParser.isBlank(line, 0, line.length)) {
                heldBytes -= line.length;
                continue;
            }
            hold(BulkParser.ITEM_OVERHEAD_BYTES);
            items.add(parser.item(line, 0, line.length, lineNumber, this::nextLine));
            if (items.getLast() instanceof BulkItem.Valid valid) {
                tally.accept(valid.index(), (int) (bytesRead - start));
            }
        }
        return items;
    }

    private void hold(int bytes) {
        heldBytes += bytes;
        holding.accept(heldBytes);
    }

    private byte[] nextLine() {
        lineNumber++;
        List<byte[]> pieces = new ArrayList<>(1);
        int length = 0;
        for (boolean ended = false; !ended && hasMore(); ) {
            int from = position;
            position = BulkParser.endOfLine(buffer, position, end);
            int kept = Math.min(position - from, LONGEST_LINE - length);
            if (kept > 0) {
                hold(kept);
                pieces.add(Arrays.copyOfRange(buffer, from, from + kept));
                length += kept;
            }
            ended = position < end;
            position += ended ? 1 : 0;
            bytesRead += position - from;
        }
        if (length > 0 && pieces.getLast()[pieces.getLast().length - 1] == '\r') {
            byte[] last = pieces.removeLast();
            pieces.add(Arrays.copyOf(last, last.length - 1));
            heldBytes--;
        }
        return pieces.size() == 1 ? pieces.getFirst() : Bytes.concat(pieces.toArray(byte[][]::new));
    }

    private boolean hasMore() {
        if (position == end) {
            try {
                end = body.readNBytes(buffer, 0, buffer.length);
                position = 0;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return position < end;
    }
}
