package io.cutline.shard.scan;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Places;
import io.cutline.shard.join.KeyIds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * A list of values as codes. Keywords are looked up once for all the node's shards. Their dictionary may grow during the
 * scan, and then only its new entries are examined.
 */
public final class WantedCodes {
    /** The codes of the wanted values among the first {@code seen} entries of a dictionary. */
    private static final class Resolved {
        private final int seen;
        private final int[] byPlace;
        /** Those that the dictionary has, with a repeat wherever the list has one. */
        private final long[] present;

        private final Places places;
        /** Made when it is first wanted, since a projection has no use for it. */
        private volatile CodeSet set;

        Resolved(int seen, int[] byPlace, long[] present, Places places) {
            this.seen = seen;
            this.byPlace = byPlace;
            this.present = present;
            this.places = places;
        }

        Resolved through(int seenNow) {
            Resolved same = new Resolved(seenNow, byPlace, present, places);
            same.set = set;
            return same;
        }

        synchronized CodeSet makeSet() {
            if (set == null) {
                set = new CodeSet(present.clone());
            }
            return set;
        }
    }

    private final Vector values;
    private final boolean distinct;
    private final boolean keepsPlaces;
    private final boolean oneRowEach;
    private final CodeSet numbers;
    private final Map<Dictionary, Resolved> keywords = new ConcurrentHashMap<>(2);
    private volatile Map<String, Integer> placesOfStrings;
    private CodeSet hashCodes;

    /** Of the values that a dictionary lacked when it first grew. They are mostly few. */
    private final Map<Dictionary, Map<String, Integer>> placesOfAbsent = new ConcurrentHashMap<>(2);

    /** None of the values is NULL. */
    WantedCodes(Vector values) {
        this(values, false, false, false);
    }

    WantedCodes(ScanSpec.Terms terms) {
        this(terms.values(), true, terms.givesPlaces(), terms.oneRowEach());
    }

    private WantedCodes(Vector values, boolean distinct, boolean keepsPlaces, boolean oneRowEach) {
        this.oneRowEach = oneRowEach;
        this.distinct = distinct;
        this.keepsPlaces = keepsPlaces;
        this.values = values;
        this.numbers = switch (values) {
            case LongVector longs -> new CodeSet(longs.values().clone());
            case DoubleVector doubles ->
                new CodeSet(Arrays.stream(doubles.values())
                        .boxed()
                        .flatMapToLong(value -> LongStream.of(Coding.lowest(value), Coding.highest(value)))
                        .toArray());
            case ObjectVector _ -> null;
        };
    }

    public int size() {
        return values.size();
    }

    /** Covers every column that was built before this call. The dictionary is null unless the values are text. */
    public CodeSet in(Dictionary dictionary) {
        if (dictionary == null) {
            return numbers;
        }
        Resolved known = resolve(dictionary);
        return known.set != null ? known.set : known.makeSet();
    }

    /** The values' ids, each once, in an array that must not be changed. For a list that keeps places they stand in those. */
    public int[] idsIn(KeyIds ids) {
        if (ids.dictionary() != null && distinct) {
            return resolve(ids.dictionary()).byPlace;
        }
        long[] found = in(ids.dictionary()).codes().clone();
        ids.findEach(found, found.length);
        int[] each = new int[found.length];
        for (int i = 0; i < each.length; i++) {
            each[i] = (int) found[i];
        }
        return values instanceof DoubleVector ? Arrays.stream(each).distinct().toArray() : each;
    }

    public boolean needsOneRowEach() {
        return oneRowEach;
    }

    public boolean keepsPlaces() {
        return keepsPlaces;
    }

    /** As {@link #in}, for a list of text that keeps places. */
    Places placesIn(Dictionary dictionary) {
        return resolve(dictionary).places;
    }

    private Resolved resolve(Dictionary dictionary) {
        Resolved known = keywords.get(dictionary);
        if (known == null || (known.present.length < size() && known.seen < dictionary.size())) {
            known = keywords.compute(
                    dictionary, (_, old) -> old == null ? lookUp(dictionary) : catchUp(dictionary, old));
        }
        return known;
    }

    Set<String> strings() {
        return placesOfStrings().keySet();
    }

    /** Of a list of text. */
    synchronized CodeSet hashCodes() {
        if (hashCodes == null) {
            hashCodes =
                    new CodeSet(strings().stream().mapToLong(String::hashCode).toArray());
        }
        return hashCodes;
    }

    Map<String, Integer> placesOfStrings() {
        Map<String, Integer> known = placesOfStrings;
        if (known == null) {
            known = placesOf(_ -> true);
            placesOfStrings = known;
        }
        return known;
    }

    private Map<String, Integer> placesOf(IntPredicate wanted) {
        Map<String, Integer> places = new HashMap<>();
        for (int place = 0; place < size(); place++) {
            if (wanted.test(place)) {
                places.put((String) values.get(place), place);
            }
        }
        return places;
    }

    private Resolved lookUp(Dictionary dictionary) {
        int seen = dictionary.size();
        CodedText coded = ObjectVector.codesOf(values);
        boolean translated = coded != null && coded.dictionary().equals(dictionary);
        return resolved(seen, translated ? coded.codes() : dictionary.findEach(((ObjectVector) values).values()));
    }

    private Resolved catchUp(Dictionary dictionary, Resolved old) {
        int seen = dictionary.size();
        if (seen - old.seen > size()) {
            return lookUp(dictionary);
        }
        Map<String, Integer> absent = placesOfAbsent.computeIfAbsent(
                dictionary, _ -> placesOf(place -> old.byPlace[place] == Dictionary.NONE));
        int[] byPlace = null;
        for (int code = old.seen; code < seen; code++) {
            Integer place = absent.get(dictionary.value(code));
            if (place != null) {
                byPlace = byPlace == null ? old.byPlace.clone() : byPlace;
                byPlace[place] = code;
            }
        }
        return byPlace == null ? old.through(seen) : resolved(seen, byPlace);
    }

    private Resolved resolved(int seen, int[] byPlace) {
        long[] present = new long[byPlace.length];
        int count = 0;
        // A branch, since a list that came as numbers lacks none.
        for (int code : byPlace) {
            if (code != Dictionary.NONE) {
                present[count++] = code;
            }
        }
        return new Resolved(
                seen,
                byPlace,
                count == present.length ? present : Arrays.copyOf(present, count),
                keepsPlaces ? new Places(byPlace) : null);
    }
}
