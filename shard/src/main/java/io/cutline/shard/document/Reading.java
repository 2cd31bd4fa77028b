package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Pairing;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Table;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.IORunnable;

/**
 * One pass over one source. What it makes of a field does not depend on which other fields are mapped.
 *
 * <p>In an array of objects, a field that is an array gathers its values from all of them, and gets NULL from one that has none.
 * So the values of one object stand at the same place in each of its fields, unless one has several: see {@link Pairing}.
 *
 * <p>Each element of a nested field has a reading of its own.
 */
final class Reading {
    /** Of one array, nulls and all. An element takes some tens of times the two bytes that it can be written in. */
    private static final int MAX_ELEMENTS = 100_000;

    enum Purpose {
        /** A value that does not fit is refused. For the others it is null. */
        ACCEPT,
        /** The same, but a date that is ambiguous is guessed, as it was where the source comes from. */
        ACCEPT_COPY,
        STORE_AGAIN,
        /**
         * Only this keeps the elements of arrays, since a row does not store them. A nested field then has a list of its elements'
         * values, in place of their number.
         */
        QUERY
    }

    /** What has been found for a field that is an array. */
    private static final class Elements {
        final int position;
        final List<Object> kept = new ArrayList<>();

        /** The place of the outermost array that it is read from, or of its lone value. 0 while it is empty. */
        long origin;

        long lastAdded;
        int count;

        /** The innermost and the outermost object of an array that gave the last value. */
        long lastOwner;

        long lastOutermostOwner;

        /** Of the innermost objects, in turn. */
        long digest;

        boolean isFlattened;

        Elements(int position) {
            this.position = position;
        }
    }

    /** The arrays of objects at one path, and the fields that gather from them. */
    private static final class Gathering {
        final List<Elements> fields = new ArrayList<>();
        long origin;
        int objects;
    }

    private final JsonParser json;
    private final MappedPaths paths;
    private final Purpose purpose;

    /** One of these has the values. An element may be three bytes long, so it gets no place for each of a thousand fields. */
    private final Object[] values;

    private final Map<Integer, Object> elementValues;
    private final Map<Integer, CutlineException> misfits = new TreeMap<>();
    private final Map<Integer, Elements> arrays = new HashMap<>();

    private final Map<String, Gathering> gatheringByPath = new HashMap<>();

    private final Set<String> spoiledObjects = new HashSet<>();

    /** Rises with each value of a field, each array of objects and each of its elements, and so names them. */
    private long place;

    /** The place of the outermost array of objects that is open, or 0. */
    private long outermost;

    /** Where the innermost and the outermost open object of an array begin in the source, or 0. Unlike a place, that is the same for every field. */
    private long owner;

    private long outermostOwner;

    private boolean metUnmapped;

    private boolean metMisfitElement;

    private boolean metGuess;

    /** By the name of a nested field, for the whole source. */
    private final Map<String, Integer> elementCounts;

    /** The elements of a nested field, each with the values that it has, by position. */
    record Nested(List<Map<Integer, Object>> elements) {}

    private Reading(
            JsonParser json,
            MappedPaths paths,
            Purpose purpose,
            Map<String, Integer> elementCounts,
            boolean isElement) {
        this.elementCounts = elementCounts;
        this.json = json;
        this.paths = paths;
        this.purpose = purpose;
        values = isElement ? null : new Object[paths.size()];
        elementValues = isElement ? new HashMap<>() : null;
    }

    private Object get(int position) {
        return values != null ? values[position] : elementValues.get(position);
    }

    private void set(int position, Object value) {
        if (values != null) {
            values[position] = value;
        } else if (value != null) {
            elementValues.put(position, value);
        } else {
            elementValues.remove(position);
        }
    }

    /** Reads the object that the parser is at. */
    static Reading of(JsonParser json, MappedPaths paths, Purpose purpose) throws IOException {
        return new Reading(json, paths, purpose, new HashMap<>(), false).readWhole("");
    }

    private Reading readWhole(String object) throws IOException {
        readMembers(object);
        arrays.forEach((position, elements) -> set(position, arrayOf(elements, object)));
        misfits.keySet().forEach(position -> set(position, null));
        return this;
    }

    private SqlArray arrayOf(Elements elements, String prefix) {
        FieldValues field = paths.field(elements.position);
        int dot = field.path().indexOf('.', prefix.length());
        Pairing even = dot < 0 ? Pairing.FREE : Pairing.within(field.path().substring(0, dot));
        return new SqlArray(
                Vector.of(field.sqlType(), elements.kept),
                elements.isFlattened ? Pairing.flattened(elements.digest) : even);
    }

    /** By position, as are the {@link #misfits}. */
    Object[] values() {
        return values;
    }

    Map<Integer, CutlineException> misfits() {
        return misfits;
    }

    boolean metMisfit() {
        return metMisfitElement || !misfits.isEmpty();
    }

    /** Whether some value is a date that a client could not write, because it is ambiguous. */
    boolean metGuess() {
        return metGuess;
    }

    boolean metUnmapped() {
        return metUnmapped;
    }

    private void readMembers(String object) throws IOException {
        while (json.nextToken() != JsonToken.END_OBJECT) {
            String key = Json.text(json);
            String path = object + key + '.';
            json.nextToken();
            Map.Entry<String, int[]> value = paths.valueAlong(path);
            if (value != null && path.length() == value.getKey().length()) {
                readField(value.getValue());
            } else if (value != null) {
                for (int position : value.getValue()) {
                    String reason = paths.elementsOf(position) == null
                            ? "found an object"
                            : "a dotted name cannot reach into its elements";
                    misfit(position, paths.field(position).refusal(reason));
                }
                skip();
            } else if (paths.hasAnyWithin(path)) {
                readObject(path, key);
            } else {
                metUnmapped = true;
                skip();
            }
        }
    }

    private void readObject(String path, String key) throws IOException {
        switch (json.currentToken()) {
            case START_OBJECT -> readMembers(path);
            case START_ARRAY -> readObjects(path, key);
            case VALUE_NULL -> {}
            default -> {
                if (spoiledObjects.add(path)) {
                    CutlineException refusal = notAnObject(key);
                    paths.within(path).forEach(position -> misfit(position, refusal));
                }
            }
        }
    }

    private void readObjects(String path, String key) throws IOException {
        long around = outermost;
        long ownerAround = owner;
        outermost = around == 0 ? ++place : around;
        Gathering gathering = gatheringByPath.computeIfAbsent(path, _ -> startGathering(path, key));
        readEach(() -> {
            long object = ++place;
            owner = json.currentTokenLocation().getCharOffset();
            outermostOwner = around == 0 ? owner : outermostOwner;
            readObject(path, key);
            endObject(gathering, object);
        });
        outermost = around;
        owner = ownerAround;
    }

    /** A write does not visit each field for each object, which for empty ones could take a thousand times their size. */
    private void endObject(Gathering gathering, long object) {
        if (++gathering.objects > MAX_ELEMENTS || gathering.origin != outermost) {
            gathering.origin = outermost;
            gathering.fields.removeIf(field -> !mayGrow(field, gathering.objects));
        }
        if (purpose == Purpose.QUERY) {
            for (Elements field : gathering.fields) {
                if (field.lastAdded < object) {
                    keep(field, null);
                }
            }
        }
    }

    /** A single-valued field that coerces minds the array only if that holds a value for it. */
    private Gathering startGathering(String path, String key) {
        Gathering gathering = new Gathering();
        paths.within(path).forEach(position -> {
            if (paths.field(position).isArray()) {
                gathering.fields.add(elementsOf(position));
            } else if (!paths.field(position).coerces()) {
                misfit(position, notAnObject(key));
            }
        });
        return gathering;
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

    /** A single-valued field whose mapping says {@code "coerce": true} takes an array with at most one value. */
    private void readField(int[] positions) throws IOException {
        if (paths.elementsOf(positions[0]) != null) {
            readNested(positions[0]);
            return;
        }
        place++;
        if (!json.hasToken(JsonToken.START_ARRAY)) {
            readValue(positions, false);
            return;
        }
        for (int position : positions) {
            FieldValues field = paths.field(position);
            if (field.isArray()) {
                elementsOf(position);
            } else if (!field.mayLose()) {
                misfit(position, field.foundArray());
            }
        }
        readEach(() -> readValue(positions, true));
    }

    /** A lone object is one element, and a null is none. */
    private void readNested(int position) throws IOException {
        FieldValues field = paths.field(position);
        if (json.hasToken(JsonToken.START_ARRAY)) {
            readEach(() -> readNested(position));
        } else if (!json.hasToken(JsonToken.START_OBJECT) || misfits.containsKey(position)) {
            readValue(new int[] {position}, false);
        } else if (elementCounts.merge(field.name(), 1, Integer::sum) > Table.MAX_ELEMENTS) {
            misfit(position, field.refusal("a document may have " + Table.MAX_ELEMENTS + " elements of it"));
            skip();
        } else {
            readElement(position);
        }
    }

    private void readElement(int position) throws IOException {
        Reading element = new Reading(json, paths.elementsOf(position), purpose, elementCounts, true)
                .readWhole(paths.field(position).name() + '.');
        metUnmapped |= element.metUnmapped;
        metMisfitElement |= element.metMisfit();
        metGuess |= element.metGuess;
        if (purpose != Purpose.QUERY) {
            set(position, get(position) instanceof Long count ? count + 1 : 1L);
            return;
        }
        if (get(position) == null) {
            set(position, new Nested(new ArrayList<>()));
        }
        ((Nested) get(position)).elements().add(element.elementValues);
    }

    private void readValue(int[] positions, boolean inArray) throws IOException {
        for (int position : positions) {
            if (misfits.isEmpty() || !misfits.containsKey(position)) {
                try {
                    take(position, valueFor(paths.field(position)), inArray);
                } catch (CutlineException refusal) {
                    misfit(position, refusal);
                }
            }
        }
        if (json.hasToken(JsonToken.START_OBJECT)) {
            skip();
        }
    }

    private Object valueFor(FieldValues field) throws IOException {
        try {
            return field.read(json, true);
        } catch (CutlineException refusal) {
            if (purpose == Purpose.ACCEPT || field.sqlType() != FieldType.DATE.sqlType()) {
                throw refusal;
            }
            Object guess = field.read(json, false);
            metGuess = true;
            return guess;
        }
    }

    private void take(int position, Object value, boolean inArray) {
        FieldValues field = paths.field(position);
        if (field.isArray()) {
            if (value != null || inArray) {
                add(elementsOf(position), value);
            }
        } else if (value != null) {
            if (outermost != 0 || (inArray && get(position) != null)) {
                throw field.foundArray();
            }
            if (get(position) != null) {
                throw field.givenTwice();
            }
            set(position, value);
        }
    }

    private void add(Elements elements, Object value) {
        if (mayGrow(elements, ++elements.count) && purpose == Purpose.QUERY) {
            keep(elements, value);
        }
    }

    private void keep(Elements elements, Object value) {
        elements.lastAdded = place;
        elements.kept.add(value);
        if (owner != 0) {
            // Several values of one object stand beside those of no other field.
            long step = owner == elements.lastOwner
                    ? paths.field(elements.position).path().hashCode()
                    : 0;
            elements.digest = Values.mix(Values.mix(elements.digest + owner) + step);
            elements.isFlattened |= outermostOwner == elements.lastOutermostOwner;
            elements.lastOwner = owner;
            elements.lastOutermostOwner = outermostOwner;
        }
    }

    /** Elements from two places in the source would not stand beside those of the other fields. */
    private boolean mayGrow(Elements elements, int count) {
        FieldValues field = paths.field(elements.position);
        long origin = outermost == 0 ? place : outermost;
        if (elements.origin != 0 && elements.origin != origin) {
            misfit(elements.position, field.givenTwice());
            return false;
        }
        if (count > MAX_ELEMENTS) {
            misfit(elements.position, field.refusal("an array may have " + MAX_ELEMENTS + " elements"));
            return false;
        }
        elements.origin = origin;
        return true;
    }

    private Elements elementsOf(int position) {
        return arrays.computeIfAbsent(position, Elements::new);
    }

    private void misfit(int position, CutlineException refusal) {
        if (refusesMisfits()) {
            throw refusal;
        }
        misfits.putIfAbsent(position, refusal);
    }

    private boolean refusesMisfits() {
        return purpose == Purpose.ACCEPT || purpose == Purpose.ACCEPT_COPY;
    }

    private void skip() throws IOException {
        Json.skip(json, refusesMisfits());
    }
}
