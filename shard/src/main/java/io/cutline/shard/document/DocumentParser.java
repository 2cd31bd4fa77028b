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
<<<<<<< HEAD
import java.util.NavigableMap;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import java.util.Set;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import java.util.TreeMap;
import java.util.function.Function;
<<<<<<< HEAD
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
import java.util.function.IntConsumer;
=======
import java.util.function.IntConsumer;
import org.apache.lucene.util.IORunnable;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import org.apache.lucene.util.UnicodeUtil;

/** Checks sources against one mapping. A refusal is a {@link CutlineException} with a 4xx code. */
public final class DocumentParser {
    private static final int MAX_ID_BYTES = 512;
    private static final int MAX_SOURCE_BYTES = 16 << 20;

<<<<<<< HEAD
    /** Hears of a value that does not fit the field, or the object of fields, at a path. */
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    /** One step of the mapped names, which branch at their dots. */
    private static final class Name {
        final Map<String, Name> children = new HashMap<>();
        /** The field's position, or -1 for an object. */
        int position = -1;

        void forEachField(IntConsumer positions) {
            if (position >= 0) {
                positions.accept(position);
            }
            children.values().forEach(child -> child.forEachField(positions));
        }
    }

    /** Hears of a value that does not fit the field, or the object of fields, at a name. */
=======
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
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    private interface Misfits {
<<<<<<< HEAD
        void found(String path, CutlineException refusal);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        void found(Name name, CutlineException refusal);
=======
        void found(int position, CutlineException refusal);
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    }

    /** For a source that has yet to be accepted. */
    private static final Misfits REFUSE = (_, refusal) -> {
        throw refusal;
    };

    private static final SharedValues<Mapping, DocumentParser> SHARED = new SharedValues<>(DocumentParser::new);

    private final Mapping mapping;
<<<<<<< HEAD

    /**
     * By path, which is a name and a dot. No field's path begins another's, and those of an object lie together. A tree with a node
     * for each step of each name could take 25 MB.
     */
    private final NavigableMap<String, Integer> positions = new TreeMap<>();
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    private final Name root = new Name();
=======
    private final Name root = new Name();
    private final FieldValues[] fields;
    private final int mostCopies;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)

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
<<<<<<< HEAD
        for (int position = 0; position < mapping.fields().size(); position++) {
            positions.put(mapping.fields().get(position).name() + '.', position);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        for (int position = 0; position < mapping.fields().size(); position++) {
            Name name = root;
            for (String step : mapping.fields().get(position).name().split("\\.", -1)) {
                name = name.children.computeIfAbsent(step, _ -> new Name());
            }
            name.position = position;
=======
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
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        }
        mostCopies = most;
    }

    /** For one that is kept, since each has a copy of every name. */
    public static DocumentParser sharedFor(Mapping mapping) {
        return SHARED.of(mapping);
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
<<<<<<< HEAD
        return read(source, REFUSE);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        return read(source, (_, refusal) -> {
            throw refusal;
        });
=======
        Reading reading = read(source, (_, refusal) -> {
            throw refusal;
        });
        if (reading.metUnmapped && newFields != null) {
            newFields.requireNone(source);
        }
        return reading.values;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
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
<<<<<<< HEAD
        Object[] values = read(
                source, (path, refusal) -> fieldsAt(path).values().forEach(at -> refusals.putIfAbsent(at, refusal)));
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        Object[] values = read(source, (name, refusal) -> name.forEachField(at -> refusals.putIfAbsent(at, refusal)));
=======
        Object[] values = read(source, refusals::putIfAbsent).values;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        refusals.keySet().forEach(position -> values[position] = null);
        return values;
    }

    private Reading read(byte[] source, Misfits misfits) {
        if (source.length > MAX_SOURCE_BYTES) {
            throw ErrorCode.TOO_LARGE.error("document has ", source.length, " bytes, of at most ", MAX_SOURCE_BYTES);
        }
        return Json.readObject(source, json -> {
<<<<<<< HEAD
            Object[] values = new Object[mapping.fields().size()];
            readMembers(json, "", values, misfits);
            return values;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
            Object[] values = new Object[mapping.fields().size()];
            readMembers(json, root, values, misfits);
            return values;
=======
            Reading reading = new Reading(json, misfits);
            reading.readMembers(root);
            reading.finishArrays();
            return reading;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        });
    }

<<<<<<< HEAD
    private void readMembers(JsonParser json, String object, Object[] values, Misfits misfits) throws IOException {
        while (json.nextToken() != JsonToken.END_OBJECT) {
            String key = Json.text(json);
            String path = object + key + '.';
            JsonToken token = json.nextToken();
            Map.Entry<String, Integer> field = positions.floorEntry(path);
            if (field != null && path.startsWith(field.getKey())) {
                try {
                    readField(
                            json,
                            field.getValue(),
                            path.length() > field.getKey().length(),
                            values);
                } catch (CutlineException refusal) {
                    misfits.found(field.getKey(), refusal);
                    skip(json, misfits);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    private void readMembers(JsonParser json, Name object, Object[] values, Misfits misfits) throws IOException {
        while (json.nextToken() != JsonToken.END_OBJECT) {
            String key = Json.text(json);
            Name name = find(object, key, misfits);
            JsonToken token = json.nextToken();
            if (name == null || token == JsonToken.VALUE_NULL) {
                skip(json);
            } else if (name.position >= 0) {
                try {
                    readField(json, name.position, values);
                } catch (CutlineException refusal) {
                    misfits.found(name, refusal);
                    skip(json);
=======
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
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
                }
<<<<<<< HEAD
            } else if (token == JsonToken.VALUE_NULL || fieldsAt(path).isEmpty()) {
                skip(json, misfits);
            } else if (token == JsonToken.START_OBJECT) {
                readMembers(json, path, values, misfits);
            } else {
                misfits.found(
                        path,
                        ErrorCode.BAD_DOCUMENT.error("[", key, "] holds mapped fields, so it must be one object"));
                skip(json, misfits);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
            } else if (token == JsonToken.START_OBJECT) {
                readMembers(json, name, values, misfits);
            } else {
                misfits.found(
                        name,
                        ErrorCode.BAD_DOCUMENT.error("[", key, "] holds mapped fields, so it must be one object"));
                skip(json);
=======
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
            }
        }

<<<<<<< HEAD
    /** The one field at a path, or all those of the object there. The slash is the character after the dot. */
    private Map<String, Integer> fieldsAt(String path) {
        return positions.subMap(path, path.substring(0, path.length() - 1) + '/');
    }
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    /** Where a key leads, dots and all. Null if nothing is mapped there. */
    private Name find(Name object, String key, Misfits misfits) {
        Name name = object;
        int start = 0;
        for (int dot = key.indexOf('.'); dot >= 0; dot = key.indexOf('.', start)) {
            name = name.children.get(key.substring(start, dot));
            if (name == null) {
                return null;
            }
            if (name.position >= 0) {
                misfits.found(name, FieldValues.refusal(mapping.fields().get(name.position), "found an object"));
                return null;
            }
            start = dot + 1;
        }
        return name.children.get(key.substring(start));
    }
=======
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
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)

<<<<<<< HEAD
    /** @param below whether the key goes on past the field's name */
    private void readField(JsonParser json, int position, boolean below, Object[] values) throws IOException {
        Mapping.Field field = mapping.fields().get(position);
        if (below) {
            throw FieldValues.refusal(field, "found an object");
        }
        if (json.hasToken(JsonToken.VALUE_NULL)) {
            return;
        }
        if (values[position] != null) {
            throw FieldValues.refusal(field, "given twice, by a dotted name and by nesting");
        }
        values[position] = FieldValues.read(field, json);
    }

    /**
     * Passes over a value. A new source's strings are checked, so that a later update can always read it. A stored one's are not,
     * since that takes several times their size, and queries parse sources on every core.
     */
    private static void skip(JsonParser json, Misfits misfits) throws IOException {
        int depth = 0;
        for (JsonToken token = json.currentToken(); ; token = json.nextToken()) {
            switch (token) {
                case START_OBJECT, START_ARRAY -> depth++;
                case END_OBJECT, END_ARRAY -> depth--;
                case FIELD_NAME -> Json.text(json);
                case VALUE_STRING -> {
                    if (misfits.equals(REFUSE)) {
                        Json.text(json);
                    }
                }
                default -> {}
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    private void readField(JsonParser json, int position, Object[] values) throws IOException {
        Mapping.Field field = mapping.fields().get(position);
        if (values[position] != null) {
            throw FieldValues.refusal(field, "given twice, by a dotted name and by nesting");
        }
        values[position] = FieldValues.read(field, json);
    }

    /** Passes over a value, checking its strings, so that a later update can always read the source. */
    private static void skip(JsonParser json) throws IOException {
        int depth = 0;
        for (JsonToken token = json.currentToken(); ; token = json.nextToken()) {
            switch (token) {
                case START_OBJECT, START_ARRAY -> depth++;
                case END_OBJECT, END_ARRAY -> depth--;
                case FIELD_NAME, VALUE_STRING -> Json.text(json);
                default -> {}
=======
        /** A single-valued field that coerces minds the array only if that holds a value for it. */
        private void meetArrayAbove(int position, String key) {
            if (fields[position].isArray()) {
                elementsOf(position);
            } else if (!mapping.fields().get(position).has(FieldOption.COERCE)) {
                misfits.found(position, notAnObject(key));
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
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
