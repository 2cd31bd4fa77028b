package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.apache.lucene.util.UnicodeUtil;

/** Checks sources against one mapping. A refusal is a {@link CutlineException} with a 4xx code. */
public final class DocumentParser {
    private static final int MAX_ID_BYTES = 512;
    private static final int MAX_SOURCE_BYTES = 16 << 20;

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
    private interface Misfits {
        void found(Name name, CutlineException refusal);
    }

    private final Mapping mapping;
    private final Name root = new Name();

    public DocumentParser(Mapping mapping) {
        this.mapping = mapping;
        for (int position = 0; position < mapping.fields().size(); position++) {
            Name name = root;
            for (String step : mapping.fields().get(position).name().split("\\.", -1)) {
                name = name.children.computeIfAbsent(step, _ -> new Name());
            }
            name.position = position;
        }
    }

    /** Gives one column's value in a stored source, whichever mapping accepted that. */
    public static Function<byte[], Object> readerOf(Column column) {
        DocumentParser parser = new DocumentParser(new Mapping(List.of(Mapping.Field.of(column))));
        return source -> parser.parseStored(source)[0];
    }

    public Mapping mapping() {
        return mapping;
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

    /** The value of each field by its position in the mapping, boxed as its column is, or null. */
    public Object[] parse(byte[] source) {
        return read(source, (_, refusal) -> {
            throw refusal;
        });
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
        if (!refusals.isEmpty()) {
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
        Object[] values = read(source, (name, refusal) -> name.forEachField(at -> refusals.putIfAbsent(at, refusal)));
        refusals.keySet().forEach(position -> values[position] = null);
        return values;
    }

    private Object[] read(byte[] source, Misfits misfits) {
        if (source.length > MAX_SOURCE_BYTES) {
            throw ErrorCode.TOO_LARGE.error("document has ", source.length, " bytes, of at most ", MAX_SOURCE_BYTES);
        }
        return Json.readObject(source, json -> {
            Object[] values = new Object[mapping.fields().size()];
            readMembers(json, root, values, misfits);
            return values;
        });
    }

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
                }
            } else if (token == JsonToken.START_OBJECT) {
                readMembers(json, name, values, misfits);
            } else {
                misfits.found(
                        name,
                        ErrorCode.BAD_DOCUMENT.error("[", key, "] holds mapped fields, so it must be one object"));
                skip(json);
            }
        }
    }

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
            }
            if (depth == 0) {
                return;
            }
        }
    }
}
