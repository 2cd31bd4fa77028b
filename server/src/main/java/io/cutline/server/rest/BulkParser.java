package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.server.net.Budget;
import io.cutline.shard.WriteResult;
import io.cutline.shard.shape.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Cuts NDJSON into items, parsing the action lines only.
 *
 * <p>A fault fails its item alone, with one exception. After a line that names no action, there is no telling a
 * source from an action, and a source taken for one could delete a document. Then the whole request is refused.
 */
final class BulkParser {
    /** Roughly what the objects for an item and its result weigh. */
    static final int ITEM_OVERHEAD_BYTES = 256;

    /** Far more than any id or index's name. Reading a longer value would take many times its size. */
    private static final StreamReadConstraints SHORT_VALUES =
            StreamReadConstraints.builder().maxStringLength(64 << 10).build();

    private static final int ITEMS_PER_CHARGE = 32;
    private static final int MOST_KINDS = 8;

    /** Taking a shape costs as much as parsing a few lines. */
    private static final int FIRST_LINE_LEARNT = 8;

    /** What all lines of a shape say, but for their ids. */
    private record Kind(ActionShape shape, Action action, String index, Conditions conditions) {}

    private final List<Kind> kinds = new ArrayList<>();
    private int lessons;
    private final JsonFactory parsers = Json.newParsers().setStreamReadConstraints(SHORT_VALUES);
    private final byte[] body;
    private final String defaultIndex;
    private int lineStart;
    private int lineEnd = -1;
    private int lineNumber;

    BulkParser(byte[] body, String defaultIndex) {
        this.body = body;
        this.defaultIndex = defaultIndex;
    }

    /**
     * @param defaultIndex for actions that name none. May be null
     * @param tally is told each valid item's index and bytes as it is read
     */
    static List<BulkItem> parse(byte[] body, String defaultIndex, Budget.Share memory, ObjIntConsumer<String> tally) {
        BulkParser parser = new BulkParser(body, defaultIndex);
        List<BulkItem> items = new ArrayList<>();
        while (parser.nextLine()) {
            if (!parser.lineIsBlank()) {
                int start = parser.lineStart;
                items.add(parser.item());
                if (items.size() % ITEMS_PER_CHARGE == 0) {
                    memory.grow(ITEMS_PER_CHARGE * ITEM_OVERHEAD_BYTES);
                }
                if (items.getLast() instanceof BulkItem.Valid valid) {
                    tally.accept(valid.index(), parser.lineEnd - start);
                }
            }
        }
        requireAny(items);
        memory.grow((long) items.size() % ITEMS_PER_CHARGE * ITEM_OVERHEAD_BYTES);
        return items;
    }

    static void requireAny(List<BulkItem> items) {
        if (items.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error("the bulk request holds no actions");
        }
    }

    private BulkItem item() {
        return item(body, lineStart, lineEnd, lineNumber, () -> nextLine() ? lineBytes() : new byte[0]);
    }

    /** @param source gives the line after this action's, without its end, or nothing if there is none */
    BulkItem item(byte[] text, int from, int to, int number, Supplier<byte[]> source) {
        for (Kind kind : kinds) {
            Optional<String> id =
                    kind.shape.fits(text, from, to) ? kind.shape.plainId(text, from, to) : Optional.empty();
            if (id.isPresent() && (kind.shape.hasId() || id.get().isEmpty())) {
                return item(
                        kind.action,
                        kind.index,
                        id.filter(_ -> kind.shape.hasId()),
                        kind.conditions,
                        sourceOf(kind.action, source));
            }
        }
        try (JsonParser line = parsers.createParser(text, from, to - from)) {
            String label = line.nextToken() == JsonToken.START_OBJECT ? line.nextFieldName() : null;
            Action action = Action.labelled(label).orElseThrow(() -> noAction(number));
            Header header = new Header(defaultIndex);
            BulkItem item = item(action, header, line, sourceOf(action, source));
            if (item instanceof BulkItem.Valid && number >= FIRST_LINE_LEARNT) {
                learn(text, from, to, action, header);
            }
            return item;
        } catch (IOException _) {
            throw noAction(number);
        }
    }

    private static byte[] sourceOf(Action action, Supplier<byte[]> source) {
        return action == Action.DELETE ? new byte[0] : source.get();
    }

    /** Only if the shape has found the id that the parser did, or there is none. */
    private void learn(byte[] text, int from, int to, Action action, Header header) {
        if (lessons < MOST_KINDS && to - from <= ActionShape.MOST_BYTES) {
            lessons++;
            ActionShape shape = new ActionShape(text, from, to);
            if (shape.hasId()
                    ? shape.plainId(text, from, to)
                            .filter(id -> id.equals(header.id))
                            .isPresent()
                    : header.id == null) {
                kinds.add(new Kind(shape, action, header.index, header.conditions(action)));
            }
        }
    }

    private static BulkItem item(Action action, Header header, JsonParser line, byte[] source) {
        try {
            header.read(line);
            requireSource(action, source);
            return item(action, header.index, Optional.ofNullable(header.id), header.conditions(action), source);
        } catch (CutlineException e) {
            return invalid(action, header.index, header.id, e);
        }
    }

    private static BulkItem item(
            Action action, String index, Optional<String> id, Conditions conditions, byte[] source) {
        try {
            requireSource(action, source);
            return new BulkItem.Valid(action, index, action.toWrite(id, source, conditions));
        } catch (CutlineException e) {
            return invalid(action, index, id.orElse(null), e);
        }
    }

    private static void requireSource(Action action, byte[] source) {
        if (action != Action.DELETE && source.length == 0) {
            throw ErrorCode.BAD_REQUEST.error(action.label(), " must be followed by a line with a document");
        }
    }

    private static BulkItem invalid(Action action, String index, String id, CutlineException fault) {
        return new BulkItem.Invalid(action, index, id, new WriteResult.Failed(fault.code(), fault.getMessage()));
    }

    static CutlineException noAction(int lineNumber) {
        return ErrorCode.BAD_REQUEST.error(
                "line ", lineNumber, " should name an action (index, create, update or delete); nothing was applied");
    }

    private boolean nextLine() {
        lineStart = lineEnd + 1;
        lineEnd = endOfLine(body, lineStart, body.length);
        lineNumber++;
        return lineStart < body.length;
    }

    /** Where the next line feed is, or else the greater of the two bounds. */
    static int endOfLine(byte[] text, int from, int to) {
        int at = Shape.nextMark(text, from, to, (byte) '\n');
        while (at < to && text[at] != '\n') {
            at = Shape.nextMark(text, at + 1, to, (byte) '\n');
        }
        return at;
    }

    private boolean lineIsBlank() {
        return isBlank(body, lineStart, lineEnd);
    }

    static boolean isBlank(byte[] text, int from, int to) {
        for (int i = from; i < to; i++) {
            if (!Character.isWhitespace(text[i])) {
                return false;
            }
        }
        return true;
    }

    private byte[] lineBytes() {
        boolean endsInReturn = lineEnd > lineStart && body[lineEnd - 1] == '\r';
        return Arrays.copyOfRange(body, lineStart, endsInReturn ? lineEnd - 1 : lineEnd);
    }

    /** What an action line says, kept as it is read so that a failure can still name its document. */
    private static final class Header {
        private static final Set<String> AS_IT_IS =
                Set.of("require_alias=false", "_source=false", "pipeline=_none", "pipeline=");

        private String index;
        private String id;
        /** Most actions have none. */
        private Map<String, String> conditions = Map.of();

        Header(String defaultIndex) {
            index = defaultIndex;
        }

        void read(JsonParser line) {
            try {
                if (line.nextToken() != JsonToken.START_OBJECT) {
                    throw ErrorCode.BAD_REQUEST.error("an action's value must be a JSON object");
                }
                for (String key = line.nextFieldName(); key != null; key = line.nextFieldName()) {
                    if (!line.nextToken().isScalarValue()) {
                        throw ErrorCode.BAD_REQUEST.error("[", key, "] must be a string or a number");
                    }
                    if (line.currentToken() != JsonToken.VALUE_NULL) {
                        set(key, line.getText());
                    }
                }
                if (line.nextToken() != JsonToken.END_OBJECT || line.nextToken() != null) {
                    throw ErrorCode.BAD_REQUEST.error("an action line must hold one action and nothing else");
                }
            } catch (IOException e) {
                throw Json.malformed(e);
            }
            if (index == null) {
                throw ErrorCode.BAD_REQUEST.error("the action names no _index");
            }
        }

        Conditions conditions(Action action) {
            return conditions.isEmpty()
                    ? Conditions.NONE
                    : Conditions.of(action, key -> Optional.ofNullable(conditions.get(key)));
        }

        private void set(String key, String value) {
            switch (key) {
                case "_index" -> index = value;
                case "_id" -> id = value;
                case Conditions.IF_SEQ_NO, Conditions.IF_TERM, Conditions.VERSION, Conditions.VERSION_TYPE -> {
                    conditions = new HashMap<>(conditions);
                    conditions.put(key, value);
                }
                // There is only one type, and an update is atomic in its shard, so it has no conflict to retry.
                case "_type", "retry_on_conflict" -> {}
                default -> {
                    if (!AS_IT_IS.contains(key + "=" + value)) {
                        throw ErrorCode.BAD_REQUEST.error("[", key, "] is not supported in an action");
                    }
                }
            }
        }
    }
}
