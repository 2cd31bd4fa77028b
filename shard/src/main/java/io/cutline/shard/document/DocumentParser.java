package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.UnicodeUtil;

/** Checks sources against one mapping. A refusal is a {@link CutlineException} with a 4xx code. */
public final class DocumentParser {
    private static final int MAX_ID_BYTES = 512;
    private static final int MAX_SOURCE_BYTES = 16 << 20;

    private static final SharedValues<Mapping, DocumentParser> SHARED = new SharedValues<>(DocumentParser::new);

    private final Mapping mapping;
    private final MappedPaths paths;
    private final Templates templates;

    /** Null if any field may be left unmapped. */
    private final NewFields newFields;

    /** The declared objects that have no field yet, and so no path by which a value in their place would be refused. */
    private final List<String> emptyObjects;

    /** Refuses a field whose date format or {@code null_value} cannot be read. */
    public DocumentParser(Mapping mapping) {
        this.mapping = mapping;
        paths = new MappedPaths(mapping.fields());
        newFields = mapping.dynamic().values().stream().allMatch(Mapping.Dynamic.FALSE::equals)
                ? null
                : new NewFields(mapping);
        templates = new Templates(paths, newFields == null);
        emptyObjects = mapping.dynamic().keySet().stream()
                .filter(name -> !name.isEmpty() && !paths.hasAnyWithin(name + '.'))
                // A field that is binary or disabled is kept in this form too, and takes anything.
                .filter(name -> mapping.dynamic().get(name) != Mapping.Dynamic.FALSE)
                .sorted()
                .toList();
    }

    /** For one that is kept, since each has a copy of every name. */
    public static DocumentParser sharedFor(Mapping mapping) {
        return SHARED.of(mapping);
    }

    /** Gives one column's value in a stored source, whichever mapping accepted that. */
    public static Function<byte[], Object> readerOf(Column column) {
        Mapping.Field field = Mapping.Field.of(column);
        if (column.isGathered()) {
            return ElementValues.readerOf(field)
                    .andThen(values -> SqlArray.of(column.type().scalar(), values));
        }
        MappedPaths one = new MappedPaths(List.of(field));
        Reading.Purpose purpose =
                field.type() == FieldType.NESTED ? Reading.Purpose.STORE_AGAIN : Reading.Purpose.QUERY;
        return source -> read(source, one, purpose).values()[0];
    }

    public Mapping mapping() {
        return mapping;
    }

    /** How many times a value can be stored: for its field, and for each sub-field. */
    public int mostCopies() {
        return paths.mostCopies();
    }

    /** An object that is declared, holds no field and takes no new ones is a map, whose keys may be anything. */
    Dot dotAfter(String name) {
        MappedPaths paths = this.paths.around(name + '.');
        if (paths.valueAlong(name + '.') != null) {
            return Dot.CHARACTER;
        }
        if (paths.hasAnyWithin(name + '.')
                || (!name.isEmpty() && mapping.dynamic().containsKey(name))) {
            return Dot.STEP;
        }
        for (int end = name.lastIndexOf('.'); end > 0; end = name.lastIndexOf('.', end - 1)) {
            String object = name.substring(0, end);
            if (mapping.dynamic().containsKey(object)) {
                boolean isMap = mapping.dynamicAt(object) == Mapping.Dynamic.FALSE && !paths.hasAnyWithin(object + '.');
                return isMap ? Dot.CHARACTER : Dot.UNKNOWN;
            }
        }
        return Dot.UNKNOWN;
    }

    public static void checkId(String id) {
        if (id.isEmpty() || !UnicodeUtil.validUTF16String(id)) {
            throw ErrorCode.BAD_REQUEST.error("an id must not be empty or hold an unpaired surrogate");
        }
        int bytes = UnicodeUtil.calcUTF16toUTF8Length(id, 0, id.length());
        if (bytes > MAX_ID_BYTES) {
            throw ErrorCode.BAD_REQUEST.error("id is too long: ", bytes, " bytes, of at most ", MAX_ID_BYTES);
        }
    }

    /** Refuses a value in the place of a declared object that has no field yet. Below wire level 10 that was taken. */
    public void requireObjects(byte[] source) {
        if (!emptyObjects.isEmpty()) {
            Json.readObject(source, json -> {
                requireObjects(json, "");
                return true;
            });
        }
    }

    /** Reads the value that the parser is at. Its path ends in a dot, unless it is empty. */
    private void requireObjects(JsonParser json, String at) throws IOException {
        if (json.currentToken().isScalarValue()) {
            String name = at.substring(0, at.length() - 1);
            if (!json.hasToken(JsonToken.VALUE_NULL) && Collections.binarySearch(emptyObjects, name) >= 0) {
                throw ErrorCode.BAD_DOCUMENT.error("[", name, "] is mapped as an object, but has a value");
            }
        } else if (at.length() > Mapping.MAX_NAME_LENGTH + 1) {
            json.skipChildren();
        } else {
            while (!json.nextToken().isStructEnd()) {
                String inner = at;
                if (json.hasToken(JsonToken.FIELD_NAME)) {
                    inner = at + json.currentName() + '.';
                    json.nextToken();
                }
                requireObjects(json, inner);
            }
        }
    }

    /** The value of each field by its position in the mapping, boxed as its column is, or null. An array is given as empty. */
    public Object[] parse(byte[] source) {
        return parse(source, Reading.Purpose.ACCEPT);
    }

    private Object[] parse(byte[] source, Reading.Purpose purpose) {
        Reading reading = read(source, paths, purpose);
        if (reading.metUnmapped() && newFields != null) {
            newFields.requireNone(source);
        }
        return reading.values();
    }

    /** As {@link #parse}, and several times as fast for a source that is laid out like an earlier one. */
    public Cells cellsOf(byte[] source) {
        Cells cells = byTemplate(source);
        if (cells != null) {
            return cells;
        }
        Object[] values = parse(source);
        // By a template its texts need no copies.
        cells = templates.learn(source) ? byTemplate(source) : null;
        return cells != null ? cells : Cells.of(source, values);
    }

    /** As {@link #cellsOf}, for a source that a restore or an import brings. */
    public Cells cellsOfCopy(byte[] source) {
        try {
            return cellsOf(source);
        } catch (CutlineException _) {
            return Cells.of(source, parse(source, Reading.Purpose.ACCEPT_COPY));
        }
    }

    /** As {@link #cellsOfCopy}, for a source that its index has taken already. Its unmapped fields may be older than a rule against them. */
    public Cells cellsOfAccepted(byte[] source) {
        try {
            return cellsOf(source);
        } catch (CutlineException _) {
            return Cells.of(
                    source, read(source, paths, Reading.Purpose.ACCEPT_COPY).values());
        }
    }

    /** Null if there is none for it. */
    private Cells byTemplate(byte[] source) {
        Cells cells = source.length > MAX_SOURCE_BYTES ? null : templates.parse(source);
        assert cells == null || isParsedAlike(cells);
        return cells;
    }

    private boolean isParsedAlike(Cells cells) {
        try {
            return cells.hasSameValues(Cells.of(cells.source(), parse(cells.source())));
        } catch (CutlineException _) {
            return false;
        }
    }

    /** As {@link #parse}, for a source that was accepted under an earlier mapping. A value that does not fit is null. */
    public Object[] parseStored(byte[] source) {
        return read(source, paths, Reading.Purpose.STORE_AGAIN).values();
    }

    /**
     * As {@link #parse}, for a stored source that has been patched. The patch must fit. What it left alone may be older than
     * its field, and is null if it does not fit.
     *
     * @param takesGuesses whether the patch may send a date that is ambiguous, as below wire level 10
     */
    public Cells parsePatched(byte[] source, byte[] patch, boolean takesGuesses) {
        Cells fitting = newFields == null ? byTemplate(source) : null;
        if (fitting != null) {
            return fitting;
        }
        Reading reading = read(source, paths, Reading.Purpose.STORE_AGAIN);
        if (reading.metMisfit() || newFields != null || (reading.metGuess() && !takesGuesses)) {
            Object[] sent = parse(patch);
            reading.misfits().forEach((position, refusal) -> {
                if (sent[position] != null) {
                    throw refusal;
                }
            });
        }
        return Cells.of(source, reading.values());
    }

    static Reading read(byte[] source, MappedPaths paths, Reading.Purpose purpose) {
        if (source.length > MAX_SOURCE_BYTES) {
            throw ErrorCode.TOO_LARGE.error("document has ", source.length, " bytes, of at most ", MAX_SOURCE_BYTES);
        }
        return Json.readObject(source, json -> Reading.of(json, paths, purpose));
    }
}
