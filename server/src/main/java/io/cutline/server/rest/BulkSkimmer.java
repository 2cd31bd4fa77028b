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

    private static final class Kind {
        final ActionShape shape;
        final Action action;
        final String index;

        /** Stands for the ids that this node would make. */
        final byte[] madeId;

        int bytes;

        Kind(ActionShape shape, BulkItem.Valid first) {
            this.shape = shape;
            action = first.action();
            index = first.index();
            madeId = first.write().id().getBytes(StandardCharsets.UTF_8);
        }
    }

    interface Visitor {
        /** @param id may be null */
        void visit(Action action, String index, String id) throws IOException;

        /** For an id that is printable ASCII, and needs no escape. */
        void visitPlain(Action action, String index, byte[] text, int from, int to) throws IOException;
    }

    private final Spool spool;
    private final BulkParser parser;
    private final List<Kind> kinds = new ArrayList<>();
    private final byte[] buffer = new byte[4 * ActionShape.MOST_BYTES];
    private InputStream body;
    private int position;
    private int end;
    private boolean hasAll;
    private int lineNumber;

    private BulkSkimmer(Spool spool, String defaultIndex) {
        this.spool = spool;
        parser = new BulkParser(new byte[0], defaultIndex);
    }

    /**
     * Tells the tally about as many bytes for each index as {@link BulkParser#parse} would, but in a few sums. An item that is wrong in its
     * id or its source may count too.
     *
     * @return nothing if that would save little, and then the tally is told nothing
     */
    static Optional<BulkSkimmer> skim(Spool body, String defaultIndex, ObjIntConsumer<String> tally) {
        if (body.size() < LEAST_BYTES) {
            return Optional.empty();
        }
        BulkSkimmer skimmer = new BulkSkimmer(body, defaultIndex);
        try {
            if (!skimmer.sumUp()) {
                return Optional.empty();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        skimmer.kinds.forEach(kind -> tally.accept(kind.index, kind.bytes));
        return Optional.of(skimmer);
    }

    private boolean sumUp() throws IOException {
        rewind();
        for (int lineEnd = nextAction(); lineEnd >= 0; lineEnd = nextAction()) {
            Kind kind = lineEnd - position > ActionShape.MOST_BYTES ? null : kindOf(lineEnd);
            if (kind == null) {
                return false;
            }
            kind.bytes += skipItem(kind, lineEnd);
        }
        return true;
    }

    void forEachItem(Visitor visitor) throws IOException {
        rewind();
        for (int lineEnd = nextAction(); lineEnd >= 0; lineEnd = nextAction()) {
            Kind kind = Verify.verifyNotNull(kindOf(lineEnd));
            int idStart = kind.shape.idStart(position);
            int idEnd = kind.shape.idEnd(lineEnd);
            if (kind.shape.hasId() && idStart < idEnd && ActionShape.isPlain(buffer, idStart, idEnd)) {
                visitor.visitPlain(kind.action, kind.index, buffer, idStart, idEnd);
            } else if (!kind.shape.hasId() && ActionShape.isPlain(kind.madeId, 0, kind.madeId.length)) {
                visitor.visitPlain(kind.action, kind.index, kind.madeId, 0, kind.madeId.length);
            } else {
                String id = parse(lineEnd) instanceof BulkItem.Valid item
                        ? item.write().id()
                        : null;
                visitor.visit(kind.action, kind.index, id);
            }
            skipItem(kind, lineEnd);
        }
    }

    private void rewind() {
        body = spool.open();
        position = 0;
        end = 0;
        hasAll = false;
        lineNumber = 0;
    }

    /** Goes to the next line that is not blank, and gives its end, or as far as the buffer has it. Negative if there is none. */
    private int nextAction() throws IOException {
        while (fill()) {
            int lineEnd = lineEnd();
            if (lineEnd - position > ActionShape.MOST_BYTES || !BulkParser.isBlank(buffer, position, lineEnd)) {
                return lineEnd;
            }
            skipLine();
        }
        return -1;
    }

    /** Gives its length. */
    private int skipItem(Kind kind, int lineEnd) throws IOException {
        int length = lineEnd - position;
        lineNumber++;
        position = Math.min(lineEnd + 1, end);
        return kind.action == Action.DELETE ? length : length + 1 + skipLine();
    }

    private BulkItem parse(int lineEnd) {
        return parser.item(buffer, position, lineEnd, lineNumber + 1, ANY_SOURCE::clone);
    }

    /** Null if the line is wrong, or there are too many kinds. */
    private Kind kindOf(int lineEnd) {
        for (int at = kinds.size() - 1; at >= 0; at--) {
            if (kinds.get(at).shape.fits(buffer, position, lineEnd)) {
                return kinds.get(at);
            }
        }
        if (kinds.size() < MOST_SHAPES && parse(lineEnd) instanceof BulkItem.Valid first) {
            kinds.add(new Kind(new ActionShape(buffer, position, lineEnd), first));
            return kinds.getLast();
        }
        return null;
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
