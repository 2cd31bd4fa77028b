package io.cutline.shard.numbering;

import com.google.common.collect.MapMaker;
import io.cutline.core.data.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;

/** The values that one column has had in any of a node's shards of an index, so that a filter is tried on each just once. Thread-safe. */
final class SharedValues {
    private final ValueTable table;
    private final Map<ValueTable, int[]> codesByShard =
            new MapMaker().weakKeys().makeMap();
    private volatile ClassCode[] classCodes = {ClassCode.of(null)};

    SharedValues(Type type) {
        table = ValueTable.empty(type);
    }

    ValueTable table() {
        return table;
    }

    /** For a code that {@link #takeIn} has given. */
    ClassCode classCode(int code) {
        return classCodes[code];
    }

    /** Adds a shard's values so far, and gives each one's code here. */
    synchronized int[] takeIn(ValueTable shard) {
        int[] known = codesByShard.getOrDefault(shard, new int[] {ValueTable.NULL});
        int size = shard.size();
        if (known.length == size) {
            return known;
        }
        int[] codes = Arrays.copyOf(known, size);
        ClassCode[] all = ArrayUtil.grow(classCodes, table.size() + size);
        for (int code = known.length; code < size; code++) {
            codes[code] = table.codeOf(shard, code);
            all[codes[code]] = ClassCode.of(shard.value(code));
        }
        classCodes = all;
        codesByShard.put(shard, codes);
        return codes;
    }

    /** Adds the values that another node has, and gives each one's code here. */
    synchronized int[] takeIn(List<ClassCode> others) {
        int[] codes = new int[others.size()];
        ClassCode[] all = ArrayUtil.grow(classCodes, table.size() + codes.length);
        for (int place = 0; place < codes.length; place++) {
            codes[place] = table.codeOf(others.get(place));
            all[codes[place]] = others.get(place);
        }
        classCodes = all;
        return codes;
    }

    /** Every code that has been given is below this. */
    synchronized int size() {
        return table.size();
    }
}
