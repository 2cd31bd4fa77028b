package io.cutline.core.data;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fields of an index, in the order declared, and whatever else decides what a write does. It travels in each group's log,
 * so that every replica applies each write by the same one. The fields of an object have dotted names.
 *
 * <p>Fields are only ever appended, or gain {@code ignore_malformed}, so a field's position is stable, and of two mappings in one log one {@link #isNewerThan} the
 * other. That does not hold between the metadata's and a group's, since an accepted loss can make the metadata forget changes.
 *
 * @param dynamic by the dotted name of an object, or {@link #ROOT}. An object that is not here goes by the one around it
 * @param meta the user's {@code _meta}, as JSON, or empty
 * @param keepDeletesMillis the setting {@code gc_deletes}, or 0
 * @param revision counts the changes other than new fields
 * @param alwaysDynamic by the keys of {@code dynamic}: whether every earlier revision mapped or refused the new fields there
 * @param templates of which the first that applies types a new field. Empty if none have ever been given
 * @param firstImportRound an import's write is refused if the import read its document before this revision. 0 if no import has said when it read
 */
public record Mapping(
        List<Field> fields,
        @Added(tag = 1) Map<String, Dynamic> dynamic,
        @Added(tag = 2) String meta,
        @Added(tag = 3) long keepDeletesMillis,
        @Added(tag = 4) int revision,
        @Added(tag = 5) Map<String, Boolean> alwaysDynamic,
        @Added(tag = 6) Optional<List<DynamicTemplate>> templates,
        @Since(8) @Added(tag = 7) int firstImportRound) {
    public static final Mapping EMPTY = new Mapping(List.of());

    public static final String ROOT = "";

    /** For the index as a whole, however many requests added them. */
    public static final int MAX_FIELDS = 1000;

    /** Each stores its field's value once more. */
    public static final int MAX_SUB_FIELDS = 4;

    public static final int MAX_NAME_LENGTH = 255;

    /** The {@code gc_deletes} that {@code cutline import} gives an index until its copy has ended. */
    public static final Duration WHILE_IMPORTED = Duration.ofDays(3650);

    /** What becomes of a field that is not mapped. */
    public enum Dynamic {
        /** It stays in the source, and is no column. */
        @Tag(0)
        FALSE,
        /** It is mapped, by its first value. */
        @Tag(1)
        TRUE,
        /** Its document is refused. */
        @Tag(2)
        STRICT
    }

    /** @param options one that takes no value has the empty string */
    public record Field(
            String name, FieldType type, @Added(tag = 1) Map<FieldOption, String> options) {
        /** The fields of one nested field all have its long {@link #nesting}, and a node holds each mapping several times. */
        private static final Interner<Map<FieldOption, String>> OPTIONS = Interners.newWeakInterner();

        private static final Interner<String> NAMES = Interners.newWeakInterner();

        /** The value of {@link FieldOption#IGNORE_MALFORMED} in a field that was mapped without it. */
        private static final String ADDED_LATER = "later";

        public Field {
            name = NAMES.intern(name);
            options =
                    options.isEmpty() ? Map.of() : OPTIONS.intern(Collections.unmodifiableMap(new TreeMap<>(options)));
        }

        public Field(String name, FieldType type) {
            this(name, type, Map.of());
        }

        public boolean has(FieldOption option) {
            return options.containsKey(option);
        }

        /** The dotted name under which a source holds its value. */
        public String path() {
            return has(FieldOption.SUB_FIELD) ? name.substring(0, name.lastIndexOf('.')) : name;
        }

        /** The names of the nested fields that it lies in, the outermost first. */
        public List<String> nesting() {
            return has(FieldOption.NESTING)
                    ? options.get(FieldOption.NESTING).lines().toList()
                    : List.of();
        }

        public Field within(List<String> nesting) {
            if (nesting.isEmpty()) {
                return this;
            }
            Map<FieldOption, String> more = new TreeMap<>(options);
            more.put(FieldOption.NESTING, String.join("\n", nesting));
            return new Field(name, type, more);
        }

        /** The nested fields of these names, each within those before it. */
        public static List<Field> nested(List<String> nesting) {
            return IntStream.range(0, nesting.size())
                    .mapToObj(
                            depth -> new Field(nesting.get(depth), FieldType.NESTED).within(nesting.subList(0, depth)))
                    .toList();
        }

        /** The nested fields that it lies in, and then itself. */
        public List<Field> withThoseAround() {
            return Stream.concat(nested(nesting()).stream(), Stream.of(this)).toList();
        }

        /** Without an {@code ignore_malformed} that it has gained. Rows that were parsed for the one serve the other. */
        public Field asFirstMapped() {
            return ADDED_LATER.equals(options.get(FieldOption.IGNORE_MALFORMED)) ? ignoringMalformed(null) : this;
        }

        /** Whether it is the earlier field, as that was or with the option that it may gain. */
        private boolean goesOnFrom(Field earlier) {
            return equals(earlier) || asFirstMapped().equals(earlier);
        }

        /** Whether a request for the other asks for this one with {@code ignore_malformed}. */
        private boolean isAskedToIgnoreBy(Field other) {
            return other.has(FieldOption.IGNORE_MALFORMED)
                    && other.ignoringMalformed(null).equals(asFirstMapped());
        }

        /** @param value null to leave the option out */
        private Field ignoringMalformed(String value) {
            Map<FieldOption, String> changed = new TreeMap<>(options);
            changed.compute(FieldOption.IGNORE_MALFORMED, (_, _) -> value);
            return new Field(name, type, changed);
        }

        /** For a nested field, the {@link #nesting} of its elements' fields. */
        public List<String> nestingInside() {
            return Stream.concat(nesting().stream(), Stream.of(name)).toList();
        }

        /** Present for a {@code scaled_float} whose factor is ten to this power. Its values are then whole numbers of that unit. */
        public OptionalInt scale() {
            if (type != FieldType.SCALED_FLOAT || !has(FieldOption.SCALING_FACTOR)) {
                return OptionalInt.empty();
            }
            BigDecimal factor = new BigDecimal(options.get(FieldOption.SCALING_FACTOR)).stripTrailingZeros();
            return factor.unscaledValue().equals(BigInteger.ONE) && Math.abs(factor.scale()) <= Decimals.MAX_SCALE
                    ? OptionalInt.of(-factor.scale())
                    : OptionalInt.empty();
        }

        /** Of one value, as a shard keeps it. */
        public Type storedType() {
            return scale().isPresent() ? Type.BIGINT : type.sqlType();
        }

        /** As a query sees it. That differs from the type of its {@link #column} only if it has a {@link #scale}. */
        public Type sqlType() {
            return orArray(scale().isPresent() ? Type.NUMERIC : type.sqlType());
        }

        private Type orArray(Type one) {
            return has(FieldOption.ARRAY) ? one.array() : one;
        }

        public Column column() {
            Type sqlType = orArray(storedType());
            boolean plain = options.isEmpty() && type == FieldType.plain(sqlType, type.isFullText());
            return new Column(
                    name, sqlType, type.isFullText(), plain ? Optional.empty() : Optional.of(this), nesting());
        }

        public String nameInTable() {
            return Table.nameOf(column());
        }

        /** The field whose {@link #column} this is. */
        public static Field of(Column column) {
            return column.field()
                    .orElseGet(() -> new Field(column.name(), FieldType.plain(column.type(), column.fullText())));
        }

        public boolean clashesWith(Field other) {
            return name.equals(other.name) || isAbove(other) || other.isAbove(this);
        }

        private boolean isAbove(Field other) {
            return other.name.startsWith(name + ".")
                    && !(type == FieldType.NESTED
                            ? other.nesting().contains(name)
                            : other.path().equals(name));
        }
    }

    public Mapping {
        fields = List.copyOf(fields);
        dynamic = dynamic.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(dynamic));
        alwaysDynamic = alwaysDynamic.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(alwaysDynamic));
    }

    public Mapping(
            List<Field> fields,
            Map<String, Dynamic> dynamic,
            String meta,
            long keepDeletesMillis,
            int revision,
            Map<String, Boolean> alwaysDynamic,
            Optional<List<DynamicTemplate>> templates) {
        this(fields, dynamic, meta, keepDeletesMillis, revision, alwaysDynamic, templates, 0);
    }

    /** Nothing is known of its earlier revisions. */
    public Mapping(
            List<Field> fields, Map<String, Dynamic> dynamic, String meta, long keepDeletesMillis, int revision) {
        this(fields, dynamic, meta, keepDeletesMillis, revision, Map.of(), Optional.empty());
    }

    public Mapping(List<Field> fields) {
        this(fields, Map.of(), "", 0, 0);
    }

    public Optional<Field> field(String name) {
        return fields.stream().filter(field -> field.name().equals(name)).findFirst();
    }

    /** Those that are columns of the index's own table: neither nested nor in a nested field. */
    public List<Field> documentFields() {
        return new Table(this, List.of()).fields();
    }

    /** That of the documents, and then the nested ones. */
    public List<Table> tables() {
        return Stream.concat(Stream.of(new Table(this, List.of())), nestedTables().stream())
                .toList();
    }

    public List<Table> nestedTables() {
        return fields.stream()
                .filter(field -> field.type() == FieldType.NESTED)
                .map(field -> new Table(this, field.nestingInside()))
                .toList();
    }

    /** The nested fields that a field of this name would lie in, the outermost first. */
    public List<String> nestingAt(String name) {
        return fields.stream()
                .filter(field -> field.type() == FieldType.NESTED && name.startsWith(field.name() + "."))
                .map(Field::name)
                .distinct()
                .sorted()
                .toList();
    }

    /** Of two mappings of one index. */
    public boolean isNewerThan(Mapping other) {
        return fields.size() + revision > other.fields.size() + other.revision;
    }

    /** Whether it has the other's fields, each in the same position. Some may have gained {@code ignore_malformed}. */
    public boolean startsWith(Mapping other) {
        return fields.size() >= other.fields.size()
                && IntStream.range(0, other.fields.size())
                        .allMatch(i -> fields.get(i).goesOnFrom(other.fields.get(i)));
    }

    /** What becomes of something unmapped at a dotted name, or below it. */
    public Dynamic dynamicAt(String path) {
        return dynamic.getOrDefault(objectThatRules(path), Dynamic.FALSE);
    }

    private String objectThatRules(String path) {
        for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
            String object = path.substring(0, end);
            if (dynamic.containsKey(object)) {
                return object;
            }
        }
        return ROOT;
    }

    /** Whether a value at this dotted name would have been mapped or refused, whenever it had been written. */
    public boolean wasAlwaysDynamicAt(String path) {
        return dynamicAt(path) != Dynamic.FALSE && alwaysDynamic.getOrDefault(objectThatRules(path), false);
    }

    /** For a new index, which has had no other. */
    public Mapping asFirst() {
        return new Mapping(
                fields,
                dynamic,
                meta,
                keepDeletesMillis,
                revision,
                Maps.asMap(dynamic.keySet(), _ -> true),
                templates,
                firstImportRound);
    }

    /** Whether a document may have a value at this dotted name, or below it, that is in no column. */
    public boolean mayHoldUnmapped(String path) {
        Stream<String> below = dynamic.keySet().stream().filter(object -> object.startsWith(path + "."));
        return field(path).filter(field -> field.type() != FieldType.NESTED).isEmpty()
                && (mayBeLeftOut(path) || !Stream.concat(Stream.of(path), below).allMatch(this::wasAlwaysDynamicAt));
    }

    /**
     * No document names a sub-field, so nothing shows that an import left one out. It can have left out the usual {@code keyword}
     * only from a field that has no room for more.
     */
    private boolean mayBeLeftOut(String path) {
        return fields.stream()
                .filter(field -> field.type() != FieldType.NESTED && path.startsWith(field.name() + "."))
                .anyMatch(field -> !path.equals(field.name() + ".keyword")
                        || fields.stream()
                                        .filter(each -> each.path().equals(field.name()))
                                        .count()
                                > MAX_SUB_FIELDS);
    }

    /** This mapping with the fields that it lacks. Refuses a change of a field, and a name used for both a value and an object. */
    public Mapping with(List<Field> more) {
        List<Field> merged = new ArrayList<>(fields);
        DottedNames<Field> byName = DottedNames.of(fields, Field::name);
        for (Field added : more) {
            Field same = byName.get(added.name());
            boolean isThere = added.equals(same)
                    || (same != null && same.has(FieldOption.IGNORE_MALFORMED) && same.isAskedToIgnoreBy(added));
            if (!isThere) {
                byName.along(added.name()).forEach(known -> refuseClash(known, added));
                byName.below(added.name()).forEach(known -> refuseClash(known, added));
                byName.put(added.name(), added);
                merged.add(added);
            }
        }
        return new Mapping(
                        merged, dynamic, meta, keepDeletesMillis, revision, alwaysDynamic, templates, firstImportRound)
                .checkObjects();
    }

    /** Its fields gain {@code ignore_malformed} where the asked ones differ from them only by that. */
    public Mapping ignoringMalformedAs(List<Field> asked) {
        List<Field> changed = ignoringMalformed(fields, asked);
        return changed.equals(fields)
                ? this
                : new Mapping(
                        changed,
                        dynamic,
                        meta,
                        keepDeletesMillis,
                        revision + 1,
                        alwaysDynamic,
                        templates,
                        firstImportRound);
    }

    private static List<Field> ignoringMalformed(List<Field> own, List<Field> asked) {
        Map<String, Field> byName = new HashMap<>();
        asked.stream()
                .filter(field -> field.has(FieldOption.IGNORE_MALFORMED))
                .forEach(field -> byName.put(field.name(), field));
        return own.stream()
                .map(field -> byName.containsKey(field.name()) && field.isAskedToIgnoreBy(byName.get(field.name()))
                        ? field.ignoringMalformed(Field.ADDED_LATER)
                        : field)
                .toList();
    }

    /** This mapping with another's fields, and with whatever that says of unmapped fields and as {@code _meta}. */
    public Mapping with(Mapping other) {
        return revised(other, keepDeletesMillis).with(other.fields);
    }

    /** When it had so many fields, and these rules for the others. */
    public Mapping asItWas(int count, Map<String, Dynamic> dynamicThen, Map<String, Boolean> alwaysThen) {
        List<Field> first = fields.subList(0, Math.min(count, fields.size()));
        return new Mapping(
                first, dynamicThen, meta, keepDeletesMillis, revision, alwaysThen, templates, firstImportRound);
    }

    public Mapping keepingDeletes(long millis) {
        return revised(EMPTY, millis);
    }

    /** Whether an import that goes by rounds has begun and not ended. Never true below wire level 8. */
    public boolean isBeingImported() {
        return firstImportRound > 0 && keepDeletesMillis == WHILE_IMPORTED.toMillis();
    }

    /** Begins a round, whose number is the new revision, and ends those before {@code first}. */
    public Mapping inNextImportRound(int first) {
        int kept = Math.max(1, Math.max(first, firstImportRound));
        return new Mapping(fields, dynamic, meta, keepDeletesMillis, revision + 1, alwaysDynamic, templates, kept);
    }

    /** Nothing is known of the revisions in between. */
    public Mapping skippingTo(int laterRevision) {
        return new Mapping(
                fields, dynamic, meta, keepDeletesMillis, laterRevision, Map.of(), templates, firstImportRound);
    }

    /** What the other says of {@link #alwaysDynamic} overrules what is known. */
    private Mapping revised(Mapping other, long millis) {
        Map<String, Dynamic> objects = new TreeMap<>(dynamic);
        objects.putAll(other.dynamic);
        Map<String, Boolean> always = new TreeMap<>(Maps.asMap(objects.keySet(), this::wasAlwaysDynamicAt));
        String newMeta = other.meta.isEmpty() ? meta : other.meta;
        Optional<List<DynamicTemplate>> newTemplates = other.templates.or(() -> templates);
        boolean same = objects.equals(dynamic)
                && always.entrySet().containsAll(other.alwaysDynamic.entrySet())
                && newMeta.equals(meta)
                && newTemplates.equals(templates)
                && millis == keepDeletesMillis;
        always.putAll(other.alwaysDynamic);
        return same
                ? this
                : new Mapping(fields, objects, newMeta, millis, revision + 1, always, newTemplates, firstImportRound);
    }

    /** Whether it can take a field of that name. */
    public boolean isFree(Field added) {
        return fields.stream().noneMatch(added::clashesWith)
                && objects().firstFrom(added.name()).isEmpty();
    }

    /** Those that say what becomes of new fields. */
    public DottedNames<String> objects() {
        return DottedNames.of(dynamic.keySet(), object -> object);
    }

    private Mapping checkObjects() {
        DottedNames<String> objects = objects();
        for (Field field : fields) {
            if (field.type() != FieldType.NESTED
                    && objects.firstFrom(field.name()).isPresent()) {
                throw ErrorCode.BAD_REQUEST.error("[", field.name(), "] is the name of both a value and an object");
            }
        }
        return this;
    }

    /** This mapping with those fields of the other that clash with none of its own, and with the later revision of the rest. */
    public Mapping including(Mapping other) {
        if (revision >= other.revision && startsWith(other)) {
            return this;
        }
        Set<Field> own = new HashSet<>(fields);
        Stream<Field> fitting = other.fields.stream()
                .filter(added -> !own.contains(added))
                .filter(added -> fields.stream().noneMatch(added::clashesWith));
        Mapping later = other.revision > revision ? other : this;
        List<Field> gained = other.fields.stream()
                .filter(field -> !field.equals(field.asFirstMapped()))
                .toList();
        return new Mapping(
                Stream.concat(ignoringMalformed(fields, gained).stream(), fitting)
                        .toList(),
                later.dynamic,
                later.meta,
                later.keepDeletesMillis,
                later.revision,
                later.alwaysDynamic,
                later.templates,
                later.firstImportRound);
    }

    private static void refuseClash(Field known, Field added) {
        if (known.name().equals(added.name())) {
            throw known.type() == added.type()
                    ? ErrorCode.BAD_REQUEST.error(
                            "the options of field [",
                            known.name(),
                            "] cannot be changed",
                            known.isAskedToIgnoreBy(added) ? " until the upgrade is finished" : "")
                    : ErrorCode.BAD_REQUEST.error(
                            "field [", known.name(), "] cannot be changed from ", known.type(), " to ", added.type());
        }
        if (known.clashesWith(added)) {
            throw ErrorCode.BAD_REQUEST.error(
                    "fields [", known.name(), "] and [", added.name(), "] use one name for a value and an object");
        }
    }

    /** Gives back a dotted name that a field or an object may have. */
    public static String checkedName(String name) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw ErrorCode.BAD_DOCUMENT.error("a field's name may have at most ", MAX_NAME_LENGTH, " characters");
        }
        boolean unprintable = name.codePoints()
                .anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE);
        if (unprintable || Arrays.stream(name.split("\\.", -1)).anyMatch(String::isBlank)) {
            throw ErrorCode.BAD_DOCUMENT.error("field name [", name, "] has an empty part or an unprintable character");
        }
        if (Column.HIDDEN.stream().anyMatch(column -> column.name().equals(name))) {
            throw ErrorCode.BAD_DOCUMENT.error("field name [", name, "] is reserved");
        }
        return name;
    }
}
