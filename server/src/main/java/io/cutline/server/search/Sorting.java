package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Type;
import io.cutline.core.wire.WireLevel;
import io.cutline.server.http.Json;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The order of a search's hits, and where its page begins. Ties go by {@code _doc}, which is the same on every replica. */
final class Sorting {
    private static final int MAX_KEYS = 32;
    private static final String DOC = "_doc";
    private static final int MAX_SHARDS = 4096;

    /** More than a long holds, since a {@code date} of one index may be sorted among another's {@code date_nanos}. */
    private static final Pattern NANOS = Pattern.compile("-?[0-9]{1,21}");

    /** A value of {@code _doc} has the sequence number, and below that the shard and the index. */
    private static final long DOCS_PER_NUMBER = (long) MAX_SHARDS * Targets.MAX_INDICES;

    /** That number, and a {@link #fingerprint}. */
    private static final Pattern MARKED_DOC = Pattern.compile("([0-9]{1,19}):(\\p{XDigit}{16})");

    /** What follows the values of a sort that ends in {@code _id}, where nothing can be added to the last. */
    private static final Pattern MARK = Pattern.compile(":(\\p{XDigit}{16})");

    /** The next page may go to any node, and those of earlier builds take only the number. */
    private static final int FINGERPRINTS_SINCE = 10;

    /**
     * @param field empty for {@code _doc}, and if no index has it
     * @param missing {@code _last}, {@code _first} or a value
     */
    private record Key(String name, Optional<Field> field, boolean descending, boolean byLargest, String missing) {
        boolean nullsFirst() {
            return missing.equals("_first");
        }

        /** Hits show other dates in milliseconds. */
        boolean inNanos() {
            return field.filter(known -> known.mapped().type() == FieldType.DATE_NANOS)
                    .isPresent();
        }
    }

    private final List<Key> keys = new ArrayList<>();
    private final List<JsonNode> after;
    private final Optional<String> markOfStart;
    private final Instant now;
    private final long identities;

    /** Whether a hit's values have their {@link #fingerprint}. They are plain where that cannot change. */
    private final boolean showsFingerprint;

    /** @param targets which have been told every field that chooses the hits, and no other */
    Sorting(JsonNode sort, JsonNode searchAfter, Targets targets, Instant now) {
        this.now = now;
        for (JsonNode each : Json.oneOrMany(sort)) {
            if (each.isTextual()) {
                add(each.asText(), Json.object(), targets);
            } else {
                Json.asObject(each, "each of [sort]")
                        .forEachEntry((name, how) ->
                                add(name, how.isObject() ? how : Json.object().set("order", how), targets));
            }
        }
        Matcher mark = MARK.matcher(searchAfter.path(keys.size()).asText());
        boolean isMarked = endsInId() && searchAfter.size() == keys.size() + 1 && mark.matches();
        markOfStart = isMarked ? Optional.of(mark.group(1)) : Optional.empty();
        after = searchAfter
                .valueStream()
                .limit(searchAfter.size() - (isMarked ? 1 : 0))
                .toList();
        if (!searchAfter.isMissingNode() && (!searchAfter.isArray() || keys.isEmpty() || after.size() != keys.size())) {
            throw ErrorCode.BAD_REQUEST.error("[search_after] needs a [sort], and a value for each of its keys");
        }
        identities = Hashing.farmHashFingerprint64()
                .hashString(targets.identities().toList().toString(), StandardCharsets.UTF_8)
                .asLong();
        boolean mayChangeUnits =
                keys.stream().anyMatch(key -> !key.name().startsWith("_") && targets.someIndexLacks(key.name()));
        showsFingerprint = WireLevel.allows(FINGERPRINTS_SINCE) && (mayChangeUnits || targets.mayResolveOtherwise());
    }

    /** At one cut, these sort values stand for the same place among the same hits for as long as this stays the same. */
    String fingerprint(List<?> values) {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher().putLong(identities);
        for (int i = 0; i < Math.min(values.size(), keys.size()); i++) {
            Key key = keys.get(i);
            // NULL has no unit, unless a field that is mapped later would put a value in its place.
            boolean staysNull = (values.get(i) == null || values.get(i) instanceof NullNode)
                    && (key.nullsFirst() || key.missing().equals("_last"));
            if (!staysNull) {
                hasher.putUnencodedChars(
                                key.field().map(field -> field.type().name()).orElse(""))
                        .putBoolean(key.inNanos());
            }
        }
        return hasher.hash().toString();
    }

    String fingerprintOfStart() {
        return fingerprint(after);
    }

    /** Whether {@code search_after} shows that its page had another {@link #fingerprint}. */
    boolean continuesAnother() {
        Stream<String> marksOfDocs = IntStream.range(0, after.size())
                .filter(i -> keys.get(i).name().equals(DOC))
                .mapToObj(i -> MARKED_DOC.matcher(after.get(i).asText()))
                .filter(Matcher::matches)
                .map(marked -> marked.group(2));
        return Stream.concat(marksOfDocs, markOfStart.stream()).anyMatch(mark -> !mark.equals(fingerprintOfStart()));
    }

    private boolean endsInId() {
        return !keys.isEmpty() && keys.getLast().name().equals("_id");
    }

    private void add(String name, JsonNode how, Targets targets) {
        if (name.equals("_score")) {
            throw Options.unsupported("sorting by [_score]", "it needs relevance, and hits have no scores");
        } else if (keys.size() == MAX_KEYS) {
            throw ErrorCode.BAD_REQUEST.error("a [sort] may have ", MAX_KEYS, " keys");
        }
        targets.note(name);
        boolean excused = how.has("unmapped_type")
                && !name.startsWith("_")
                && targets.indices().stream()
                        .allMatch(index -> index.mapping().field(name).isEmpty());
        Optional<Field> field = name.equals(DOC) || excused ? Optional.empty() : targets.comparable(name);
        if (field.isEmpty()
                && !name.equals(DOC)
                && !excused
                && !targets.indices().isEmpty()) {
            throw ErrorCode.UNDEFINED_COLUMN.error("No mapping found for [", name, "] in order to sort on");
        }
        field.ifPresent(Field::requireOrder);
        Options options = Options.of(how, "a sort", "order", "missing", "mode", "unmapped_type");
        boolean descending = options.oneOf("order", "asc", "desc").equals("desc");
        boolean byLargest =
                options.has("mode") ? options.oneOf("mode", "min", "max").equals("max") : descending;
        keys.add(new Key(
                name, field, descending, byLargest, options.text("missing").orElse("_last")));
    }

    boolean isGiven() {
        return !keys.isEmpty();
    }

    /** Whether the shards can pass over nearly all the rows that are not among the first. They cannot by text, or among ties. */
    boolean narrowsEarly() {
        return keys.isEmpty()
                || keys.getFirst().name().equals(DOC)
                || keys.getFirst()
                        .field()
                        .filter(field -> field.kind() == Field.Kind.DATE
                                && !field.isArray()
                                && keys.getFirst().missing().equals("_last"))
                        .isPresent();
    }

    /** What a hit is sorted by: {@code seq_no}, {@code shard} and {@code place}, and then a column for each key. */
    List<Sql> columns(Scope scope) {
        List<Sql> columns = new ArrayList<>(
                List.of(Sql.of("d._seq_no AS seq_no, d._shard AS shard, ? AS place", Sql.number(scope.place()))));
        for (int i = 0; i < keys.size(); i++) {
            columns.add(Sql.of("? AS ?", valueOf(keys.get(i), scope), Sql.name("s" + i)));
        }
        return columns;
    }

    private Sql valueOf(Key key, Scope scope) {
        Sql value = key.field()
                .flatMap(_ -> scope.field(key.name()))
                .map(field -> !field.isArray()
                        ? field.sql()
                        : Sql.of("(SELECT ?(e.v) FROM unnest(?) e(v))", extremeOf(field, key.byLargest()), field.sql()))
                .orElseGet(() -> Sql.value(key.field().map(Field::type).orElse(Type.BIGINT), null));
        if (key.field().filter(widest -> widest.type() == Type.DOUBLE).isPresent()
                && scope.field(key.name())
                        .filter(own -> own.type() != Type.DOUBLE)
                        .isPresent()) {
            // Hits show doubles, so decimals that round to the same one must tie within their index too.
            value = Sql.of("CAST(? AS double precision)", value);
        }
        return key.nullsFirst() || key.missing().equals("_last") || key.field().isEmpty()
                ? value
                : Sql.of("coalesce(?, ?)", value, read(key, key.missing()));
    }

    private static Sql extremeOf(Field field, boolean largest) {
        return field.kind() == Field.Kind.BOOLEAN
                ? Sql.of(largest ? "bool_or" : "bool_and")
                : Sql.of(largest ? "max" : "min");
    }

    /** An ORDER BY of the {@link #columns}. Within one index the place is a constant, which would keep the shards from sorting. */
    Sql order(boolean acrossIndices) {
        List<Sql> order = new ArrayList<>();
        Sql direction = Sql.NOTHING;
        for (int i = 0; i < keys.size(); i++) {
            Key key = keys.get(i);
            Sql own = key.descending() ? Sql.of(" DESC") : Sql.NOTHING;
            if (key.name().equals(DOC)) {
                direction = own;
                break;
            } else if (key.field().isPresent()) {
                order.add(Sql.of(key.nullsFirst() ? "?? NULLS FIRST" : "?? NULLS LAST", Sql.name("s" + i), own));
            }
        }
        order.add(Sql.of("seq_no?, shard?", direction, direction));
        if (acrossIndices) {
            order.add(Sql.of("place?", direction));
        }
        return Sql.list(order);
    }

    /** Whether a document comes after {@code search_after}. */
    Sql isOnPage(Scope scope) {
        Sql later = after.isEmpty() ? Sql.TRUE : Sql.FALSE;
        for (int i = after.size() - 1; i >= 0; i--) {
            Key key = keys.get(i);
            later = key.name().equals(DOC)
                    ? isAfterDoc(key, after.get(i), scope)
                    : isAfter(key, after.get(i), valueOf(key, scope), later);
        }
        return later;
    }

    private Sql isAfter(Key key, JsonNode last, Sql value, Sql laterIfTied) {
        Sql isMissing = Sql.of("? IS NULL", value);
        if (last.isNull() || key.field().isEmpty()) {
            return key.nullsFirst()
                    ? Sql.any(List.of(Sql.of("? IS NOT NULL", value), laterIfTied))
                    : Sql.all(List.of(isMissing, laterIfTied));
        }
        String text = Options.scalar(last, "search_after");
        // In quotes, digits go by the field's format, which may count seconds.
        boolean byFormat = last.isTextual() && key.field().get().mapped().has(FieldOption.FORMAT);
        Sql limit = byFormat ? key.field().get().value(text, now) : read(key, text);
        Sql beyond = Sql.of(key.descending() ? "? < ?" : "? > ?", value, limit);
        Sql tied = Sql.all(List.of(Sql.of("? = ?", value, limit), laterIfTied));
        boolean mayBeMissing = !key.nullsFirst() && !key.name().equals("_id");
        return Sql.any(List.of(
                beyond, laterIfTied.equals(Sql.FALSE) ? Sql.FALSE : tied, mayBeMissing ? isMissing : Sql.FALSE));
    }

    private static Sql isAfterDoc(Key key, JsonNode last, Scope scope) {
        Matcher marked = MARKED_DOC.matcher(last.asText());
        JsonNode number = marked.matches() ? TextNode.valueOf(marked.group(1)) : last;
        long doc = new Options(Json.object().set("search_after", number)).whole("search_after", -1, 0, Long.MAX_VALUE);
        Sql seqNo = Sql.value(Type.BIGINT, doc / DOCS_PER_NUMBER);
        return Sql.of(
                key.descending()
                        ? "(d._seq_no <= ? AND (d._seq_no < ? OR ? < ?))"
                        : "(d._seq_no >= ? AND (d._seq_no > ? OR ? > ?))",
                seqNo,
                seqNo,
                Sql.of("d._shard * ? + ?", Sql.number(Targets.MAX_INDICES), Sql.number(scope.place())),
                Sql.value(Type.BIGINT, doc % DOCS_PER_NUMBER));
    }

    /** The reverse of {@link #shown}. */
    private Sql read(Key key, String text) {
        Field field = key.field().orElseThrow();
        Long number = Longs.tryParse(text);
        if (key.inNanos() && NANOS.matcher(text).matches()) {
            return Sql.value(
                    field.type(),
                    new BigDecimal(text)
                            .movePointLeft(3)
                            .setScale(0, RoundingMode.FLOOR)
                            .longValue());
        } else if (number != null && field.kind() == Field.Kind.DATE) {
            return Sql.value(field.type(), Dates.bounded(Instant.ofEpochMilli(number)));
        } else if (number != null && field.kind() == Field.Kind.BOOLEAN && (number == 0 || number == 1)) {
            return Sql.value(field.type(), number == 1);
        }
        return field.value(text, now);
    }

    /** The place among the targets, of a row that begins with the {@link #columns}. */
    static int placeOf(List<Object> row) {
        return ((Long) row.get(2)).intValue();
    }

    /** As far as their {@link #fingerprint} depends on them. */
    private List<Object> valuesOf(List<Object> row) {
        return IntStream.range(0, keys.size())
                .mapToObj(i -> keys.get(i).name().equals(DOC) ? DOC : row.get(3 + i))
                .toList();
    }

    /** The {@code sort} of such a row's hit. */
    List<Object> shown(List<Object> row) {
        List<Object> shown = new ArrayList<>();
        for (Key key : keys) {
            Object value = row.get(3 + shown.size());
            if (key.name().equals(DOC)) {
                long doc = (Long) row.get(0) * DOCS_PER_NUMBER + (Long) row.get(1) * Targets.MAX_INDICES + placeOf(row);
                value = showsFingerprint ? doc + ":" + fingerprint(valuesOf(row)) : (Object) doc;
            } else if (value instanceof Boolean flag) {
                value = flag ? 1 : 0;
            } else if (value instanceof Long micros && key.field().orElseThrow().kind() == Field.Kind.DATE) {
                value = key.inNanos()
                        ? BigDecimal.valueOf(micros).movePointRight(3).toBigInteger()
                        : Math.floorDiv(micros, 1000);
            }
            shown.add(value);
        }
        if (showsFingerprint && endsInId()) {
            shown.add(":" + fingerprint(valuesOf(row)));
        }
        return shown;
    }
}
