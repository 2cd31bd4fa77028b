package io.cutline.shard.scan;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.Dictionary;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A list of values as codes. Keywords are looked up once for all the node's shards. Their dictionary may grow during the
 * scan, and then only its new entries are examined.
 */
final class WantedCodes {
    /** The codes of the wanted values among the first {@code seen} entries of a dictionary. */
    private record Resolved(int seen, CodeSet codes) {}

    private final Vector values;
    private final CodeSet numbers;
    private final Map<Dictionary, Resolved> keywords = new ConcurrentHashMap<>(2);
    private volatile Set<String> strings;

    /** None of the values is NULL. */
    WantedCodes(Vector values) {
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

    int size() {
        return values.size();
    }

    /** Covers every column that was built before this call. The dictionary is null unless the values are text. */
    CodeSet in(Dictionary dictionary) {
        if (dictionary == null) {
            return numbers;
        }
        Resolved known = keywords.get(dictionary);
        if (known == null || (known.codes().size() < size() && known.seen() < dictionary.size())) {
            known = keywords.compute(
                    dictionary, (_, old) -> old == null ? lookUp(dictionary) : catchUp(dictionary, old));
        }
        return known.codes();
    }

    Set<String> strings() {
        Set<String> known = strings;
        if (known == null) {
            known = HashSet.newHashSet(size());
            for (int i = 0; i < size(); i++) {
                known.add((String) values.get(i));
            }
            strings = known;
        }
        return known;
    }

    private Resolved lookUp(Dictionary dictionary) {
        int seen = dictionary.size();
        return new Resolved(seen, new CodeSet(dictionary.findAll(((ObjectVector) values).values())));
    }

    private Resolved catchUp(Dictionary dictionary, Resolved old) {
        int seen = dictionary.size();
        if (seen - old.seen() > size()) {
            return lookUp(dictionary);
        }
        long[] added = IntStream.range(old.seen(), seen)
                .filter(code -> strings().contains(dictionary.value(code)))
                .asLongStream()
                .toArray();
        return new Resolved(seen, added.length == 0 ? old.codes() : old.codes().with(added));
    }
}
