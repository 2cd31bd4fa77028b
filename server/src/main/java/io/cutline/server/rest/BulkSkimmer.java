package io.cutline.server.rest;

import com.google.common.base.Verify;
import io.cutline.server.http.Spool;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/** Goes through a bulk that may well be refused. It parses one action line of each {@link ActionShape}, and keeps only those. */
final class BulkSkimmer {
    /** A shorter body is parsed about as soon as it is skimmed. */
    private static final int LEAST_BYTES = 16 << 10;

    private static final int MOST_SHAPES = 16;

    /** Every action takes it. */
    private static final byte[] ANY_SOURCE = "{\"doc\":{}}".getBytes(StandardCharsets.UTF_8);

    private record Kind(ActionShape shape, BulkItem.Valid first) {}

    private final InputStream body;
    private final BulkParser parser;
    private final List<Kind> kinds = new ArrayList<>();
    private final byte[] buffer = new byte[4 * ActionShape.MOST_BYTES];
    private int position;
    private int end;
    private boolean hasAll;
    private int lineNumber;

    private BulkSkimmer(InputStream body, String defaultIndex) {
        this.body = body;
        parser = new BulkParser(new byte[0], defaultIndex);
    }

    /**
     * Tells the tally about what {@link BulkParser#parse} would. An item that is wrong in its id or its source may be told too.
     *
     * @return false if that would save little, and then the tally is not whole
     */
    static boolean skim(Spool body, String defaultIndex, ObjIntConsumer<String> tally) {
        try {
            return body.size() >= LEAST_BYTES
                    && new BulkSkimmer(body.open(), defaultIndex).skim(tally, Optional.empty());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    interface Visitor {
        /** @param id may be null */
        void visit(Action action, String index, String id) throws IOException;
    }

    /** For a body that has been skimmed to its end. */
    static void forEachItem(Spool body, String defaultIndex, Visitor visitor) throws IOException {
        Verify.verify(new BulkSkimmer(body.open(), defaultIndex).skim((_, _) -> {}, Optional.of(visitor)));
    }

    private boolean skim(ObjIntConsumer<String> tally, Optional<Visitor> visitor) throws IOException {
        while (fill()) {
            int lineEnd = lineEnd();
            if (lineEnd - position > ActionShape.MOST_BYTES) {
                return false;
            }
            if (BulkParser.isBlank(buffer, position, lineEnd)) {
                skipLine();
                continue;
            }
            Optional<Kind> alike = kindOf(lineEnd);
            if (alike.isEmpty()) {
                return false;
            }
            BulkItem.Valid first = alike.get().first;
            if (visitor.isPresent()) {
                visitor.get().visit(first.action(), first.index(), idOf(alike.get(), lineEnd));
            }
            int bytes = skipLine() + (first.action() == Action.DELETE ? 0 : 1 + skipLine());
            tally.accept(first.index(), bytes);
        }
        return true;
    }

    private String idOf(Kind kind, int lineEnd) {
        return kind.shape
                .plainId(buffer, position, lineEnd)
                .map(id -> id.isEmpty() ? kind.first.write().id() : id)
                .orElseGet(() -> parse(lineEnd) instanceof BulkItem.Valid item
                        ? item.write().id()
                        : null);
    }

    private BulkItem parse(int lineEnd) {
        return parser.item(buffer, position, lineEnd, lineNumber + 1, ANY_SOURCE::clone);
    }

    private Optional<Kind> kindOf(int lineEnd) {
        for (Kind kind : kinds) {
            if (kind.shape.fits(buffer, position, lineEnd)) {
                return Optional.of(kind);
            }
        }
        if (kinds.size() < MOST_SHAPES && parse(lineEnd) instanceof BulkItem.Valid first) {
            kinds.addFirst(new Kind(new ActionShape(buffer, position, lineEnd), first));
            return Optional.of(kinds.getFirst());
        }
        return Optional.empty();
    }

    /** Gives its length. */
    private int skipLine() throws IOException {
        lineNumber++;
        int length = 0;
        while (fill()) {
            int lineEnd = lineEnd();
            length += lineEnd - position;
            position = Math.min(lineEnd + 1, end);
            if (lineEnd < end) {
                break;
            }
        }
        return length;
    }

    private int lineEnd() {
        return BulkParser.endOfLine(buffer, position, end);
    }

    /** Afterwards the buffer holds more than the longest action line, or all the rest. False if there is none. */
    private boolean fill() throws IOException {
        if (!hasAll && end - position <= ActionShape.MOST_BYTES) {
            System.arraycopy(buffer, position, buffer, 0, end - position);
            end -= position;
            position = 0;
            end += body.readNBytes(buffer, end, buffer.length - end);
            hasAll = end < buffer.length;
        }
        return position < end;
    }
}
