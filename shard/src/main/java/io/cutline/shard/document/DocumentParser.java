package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.UnicodeUtil;

/** Checks sources against one mapping. A refusal is a {@link CutlineException} with a 4xx code. */
public final class DocumentParser {
    private static final int MAX_ID_BYTES = 512;
    private static final int MAX_SOURCE_BYTES = 16 << 20;

    /** Of one array, nulls and all. An element takes some tens of times the two bytes that it can be written in. */
    private static final int MAX_ELEMENTS = 100_000;

    /** One step of the mapped names, which branch at their dots. */
    private static final class Name {
        final Map<String, Name> children = new HashMap<>();
        /** Those of a field and its sub-fields, or none for an object. */
        int[] positions = {};

        void forEachField(IntConsumer action) {
            Arrays.stream(positions).forEach(action);
            children.values().forEach(child -> child.forEachField(action));
        }
    }

    /** Hears of a value that does not fit the field at a position. */
    private interface Misfits {
        void found(int position, CutlineException refusal);
    }

    private final Mapping mapping;
    private final Name root = new Name();
    private final FieldValues[] fields;
    private final int mostCopies;

    /** A row does not store its arrays, so a write only checks their elements. */
    private final boolean keepsElements;

    /** Null if any field may be left unmapped. */
    private final NewFields newFields;

    /** Refuses a field whose date format or {@code null_value} cannot be read. */
    public DocumentParser(Mapping mapping) {
        this(mapping, false);
    }

    private DocumentParser(Mapping mapping, boolean keepsElements) {
        this.keepsElements = keepsElements;
        this.mapping = mapping;
        fields = mapping.fields().stream().map(FieldValues::new).toArray(FieldValues[]::new);
        newFields = mapping.dynamic().values().stream().allMatch(Mapping.Dynamic.FALSE::equals)
                ? null
                : new NewFields(mapping);
        int most = 1;
        for (int position = 0; position < fields.length; position++) {
            Name name = root;
            for (String step : mapping.fields().get(position).path().split("\\.", -1)) {
                name = name.children.computeIfAbsent(step, _ -> new Name());
            }
            name.positions = Arrays.copyOf(name.positions, name.positions.length + 1);
            name.positions[name.positions.length - 1] = position;
            most = Math.max(most, name.positions.length);
        }
        mostCopies = most;
    }

    /** Gives one column's value in a stored source, whichever mapping accepted that. */
    public static Function<byte[], Object> readerOf(Column column) {
        DocumentParser parser = new DocumentParser(new Mapping(List.of(Mapping.Field.of(column))), true);
        return source -> parser.parseStored(source)[0];
    }

    public Mapping mapping() {
        return mapping;
    }

    /** How many times a value can be stored: for its field, and for each sub-field. */
    public int mostCopies() {
        return mostCopies;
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

    /** The value of each field by its position in the mapping, boxed as its column is, or null. An array is given as empty. */
    public Object[] parse(byte[] source) {
        Reading reading = read(source, (_, refusal) -> {
            throw refusal;
        });
        if (reading.metUnmapped && newFields != null) {
            newFields.requireNone(source);
        }
        return reading.values;
    }

    /** As {@link #parse}, for a source that was accepted under an earlier mapping. A value that does not fit is null. */
    public Object[] parseStored(byte[] source) {
        return readLeniently(source, new HashMap<>());
    }

    /**
     * As {@link #parse}, for a stored source that has been patched. The patch must fit. What it left alone may be older than
     * its field, and is null if it does not fit.
     */
    public Object[] parsePatched(byte[] source, byte[] patch) {
        Map<Integer, CutlineException> refusals = new TreeMap<>();
        Object[] values = readLeniently(source, refusals);
        if (!refusals.isEmpty() || newFields != null) {
            Object[] sent = parse(patch);
            refusals.forEach((position, refusal) -> {
                if (sent[position] != null) {
                    throw refusal;
                }
            });
        }
        return values;
    }

    private Object[] readLeniently(byte[] source, Map<Integer, CutlineException> refusals) {
        Object[] values = read(source, refusals::putIfAbsent).values;
        refusals.keySet().forEach(position -> values[position] = null);
        return values;
    }

    private Reading read(byte[] source, Misfits misfits) {
        if (source.length > MAX_SOURCE_BYTES) {
            throw ErrorCode.TOO_LARGE.error("document has ", source.length, " bytes, of at most ", MAX_SOURCE_BYTES);
        }
        return Json.readObject(source, json -> {
            Reading reading = new Reading(json, misfits);
            reading.readMembers(root);
            reading.finishArrays();
            return reading;
        });
    }

    /** One pass over one source. What it makes of a field does not depend on which other fields are mapped. */
    private final class Reading {
        private final JsonParser json;
        private final Misfits misfits;
        private final Object[] values = new Object[fields.length];
        /** By position. */
        private final Map<Integer, Elements> arrays = new HashMap<>();

        /** The objects at which an array has been met. Null until there is one. */
        private Set<Name> repeated;

        private int arraysOfObjects;
        private boolean metUnmapped;

        Reading(JsonParser json, Misfits misfits) {
            this.json = json;
            this.misfits = misfits;
        }

        void readMembers(Name object) throws IOException {
            while (json.nextToken() != JsonToken.END_OBJECT) {
                String key = Json.text(json);
                Name name = find(object, key);
                json.nextToken();
                if (name == null) {
                    metUnmapped = true;
                    Json.skip(json);
                } else if (name.positions.length > 0) {
                    readField(name.positions);
                } else {
                    readObject(name, key);
                }
            }
        }

        /** In an array of objects, each field that is an array gathers its values from all of them. */
        private void readObject(Name name, String key) throws IOException {
            JsonToken token = json.currentToken();
            if (token == JsonToken.START_OBJECT) {
                readMembers(name);
            } else if (token == JsonToken.START_ARRAY) {
                repeated = repeated == null ? new HashSet<>() : repeated;
                if (repeated.add(name)) {
                    name.forEachField(position -> meetArrayAbove(position, key));
                }
                arraysOfObjects++;
                readEach(() -> readObject(name, key));
                arraysOfObjects--;
            } else if (token != JsonToken.VALUE_NULL) {
                CutlineException refusal = notAnObject(key);
                name.forEachField(position -> misfits.found(position, refusal));
            }
        }

        /** A single-valued field that coerces minds the array only if that holds a value for it. */
        private void meetArrayAbove(int position, String key) {
            if (fields[position].isArray()) {
                elementsOf(position);
            } else if (!mapping.fields().get(position).has(FieldOption.COERCE)) {
                misfits.found(position, notAnObject(key));
            }
        }

        private static CutlineException notAnObject(String key) {
            return ErrorCode.BAD_DOCUMENT.error("[", key, "] holds mapped fields, so it must be one object");
        }

        /** Reads the elements of the current array, and of the arrays in it. */
        private void readEach(IORunnable element) throws IOException {
            for (int depth = 1; depth > 0; ) {
                switch (json.nextToken()) {
                    case START_ARRAY -> depth++;
                    case END_ARRAY -> depth--;
                    default -> element.run();
                }
            }
        }

        /** Where a key leads, dots and all. Null if nothing is mapped there. */
        private Name find(Name object, String key) {
            Name name = object;
            int start = 0;
            for (int dot = key.indexOf('.'); dot >= 0; dot = key.indexOf('.', start)) {
                name = name.children.get(key.substring(start, dot));
                if (name == null) {
                    return null;
                }
                if (name.positions.length > 0) {
                    name.forEachField(position -> misfits.found(position, fields[position].refusal("found an object")));
                    return null;
                }
                start = dot + 1;
            }
            return name.children.get(key.substring(start));
        }

        /** A field and its sub-fields are all arrays, or none is. */
        private void readField(int[] positions) throws IOException {
            if (json.hasToken(JsonToken.START_ARRAY) && fields[positions[0]].isArray()) {
                Arrays.stream(positions).forEach(this::elementsOf);
                readEach(() -> readField(positions));
                return;
            }
            boolean refused = false;
            for (int position : positions) {
                try {
                    add(position, fields[position].read(json));
                } catch (CutlineException refusal) {
                    misfits.found(position, refusal);
                    refused = true;
                }
            }
            if (refused) {
                Json.skip(json);
            }
        }

        private void add(int position, Object value) {
            FieldValues field = fields[position];
            if (field.isArray()) {
                addElement(position, value);
            } else if (value != null) {
                if (arraysOfObjects > 0) {
                    throw field.foundArray();
                }
                if (values[position] != null) {
                    throw field.refusal("given twice, by a dotted name and by nesting");
                }
                values[position] = value;
            }
        }

        private void addElement(int position, Object value) {
            Elements elements = value == null ? arrays.get(position) : elementsOf(position);
            if (elements != null && ++elements.count > MAX_ELEMENTS) {
                throw fields[position].refusal("an array may have " + MAX_ELEMENTS + " elements");
            }
            if (value != null && keepsElements) {
                elements.kept.add(value);
            }
        }

        private Elements elementsOf(int position) {
            return arrays.computeIfAbsent(position, _ -> new Elements());
        }

        void finishArrays() {
            arrays.forEach((position, elements) -> {
                Type type = mapping.fields().get(position).type().sqlType();
                values[position] = SqlArray.of(type, elements.kept);
            });
        }
    }

    private static final class Elements {
        final List<Object> kept = new ArrayList<>();
        int count;
    }
}
