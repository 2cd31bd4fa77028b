package io.cutline.shard.part;

import io.cutline.shard.column.Dictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;

/**
 * Enters a segment's keywords in their dictionary. Those that each name about one row, as a join's keys do on its build side, are
 * clustered: rows that agree on the segment's keywords of few values get neighbouring codes.
 *
 * <p>A filter on such a keyword then picks stretches of codes. They take few bits on the wire, and a node that translates them reads
 * its memory in order. Nothing else depends on the order of codes, so it need not be kept up as rows change.
 */
final class ClusteredKeywords {
    /** With fewer values than this in each segment, the tables that codes index fit in the CPU's cache anyway. */
    private static final int LEAST_VALUES = 16_384;

    private static final int FEW_VALUES = 256;
    private static final int LEAST_VALUES_PER_CLUSTER = 16;
    private static final int MOST_CLUSTERS = Character.MAX_VALUE;

    /** The text is held while it is put in order, so more than this is clustered in pieces. */
    private static final int MOST_BYTES_HELD = 16 << 20;

    /** So many enter without another thread's in between. */
    private static final int TOGETHER = 8192;

    private ClusteredKeywords() {}

    /** Writes the code of each ordinal of a field. False once the dictionary has no room. */
    static boolean intern(LeafReader segment, String field, Dictionary dictionary, int[] codes) throws IOException {
        SortedDocValues values = DocValues.getSorted(segment, field);
        boolean identifiesRows = codes.length >= LEAST_VALUES && 4L * codes.length >= 3L * segment.maxDoc();
        List<SortedDocValues> by =
                identifiesRows && !isKnown(values, dictionary) ? fewValued(segment, codes.length) : List.of();
        if (by.isEmpty()) {
            return dictionary.internAll(values.termsEnum(), codes);
        }
        char[] clusters = clusters(values, by);
        TermsEnum terms = values.termsEnum();
        for (int from = 0; from < codes.length; ) {
            Counter bytes = Counter.newCounter();
            BytesRefArray texts = new BytesRefArray(bytes);
            while (from + texts.size() < codes.length && bytes.get() < MOST_BYTES_HELD) {
                texts.append(terms.next());
            }
            if (!internInOrder(texts, order(clusters, from, texts.size()), dictionary, codes, from)) {
                return false;
            }
            from += texts.size();
        }
        return true;
    }

    /** A guess from a few values. Those of a merged segment have their codes already. */
    private static boolean isKnown(SortedDocValues values, Dictionary dictionary) throws IOException {
        Object[] some = new Object[4];
        for (int i = 0; i < some.length; i++) {
            some[i] = values.lookupOrd(values.getValueCount() / some.length * i).utf8ToString();
        }
        for (int code : dictionary.findEach(some)) {
            if (code == Dictionary.NONE) {
                return false;
            }
        }
        return true;
    }

    /** In the order of the segment's fields, and no more than leave a cluster several values. */
    private static List<SortedDocValues> fewValued(LeafReader segment, int values) throws IOException {
        List<SortedDocValues> chosen = new ArrayList<>();
        int room = Math.min(MOST_CLUSTERS, values / LEAST_VALUES_PER_CLUSTER);
        for (FieldInfo field : segment.getFieldInfos()) {
            if (field.getDocValuesType() == DocValuesType.SORTED) {
                SortedDocValues column = DocValues.getSorted(segment, field.getName());
                int count = column.getValueCount();
                if (count > 1 && count <= FEW_VALUES && count < room) {
                    chosen.add(column);
                    room /= count + 1;
                }
            }
        }
        return chosen;
    }

    /** For each ordinal, the other columns' ordinals in a row that has it, as the digits of one number. */
    private static char[] clusters(SortedDocValues values, List<SortedDocValues> by) throws IOException {
        char[] clusters = new char[values.getValueCount()];
        for (int row = values.nextDoc(); row != DocIdSetIterator.NO_MORE_DOCS; row = values.nextDoc()) {
            int cluster = 0;
            for (SortedDocValues column : by) {
                cluster =
                        cluster * (column.getValueCount() + 1) + (column.advanceExact(row) ? column.ordValue() + 1 : 0);
            }
            clusters[values.ordValue()] = (char) cluster;
        }
        return clusters;
    }

    /** A counting sort of some ordinals, which it counts from the first. */
    private static int[] order(char[] clusters, int first, int count) {
        int[] starts = new int[MOST_CLUSTERS + 2];
        for (int i = 0; i < count; i++) {
            starts[clusters[first + i] + 1]++;
        }
        for (int cluster = 1; cluster < starts.length; cluster++) {
            starts[cluster] += starts[cluster - 1];
        }
        int[] order = new int[count];
        for (int i = 0; i < count; i++) {
            order[starts[clusters[first + i]]++] = i;
        }
        return order;
    }

    private static boolean internInOrder(
            BytesRefArray texts, int[] order, Dictionary dictionary, int[] codes, int firstOrdinal) throws IOException {
        BytesRefBuilder spare = new BytesRefBuilder();
        for (int from = 0; from < order.length; from += TOGETHER) {
            int[] given = new int[Math.min(TOGETHER, order.length - from)];
            int[] next = {from};
            if (!dictionary.internTogether(() -> texts.get(spare, order[next[0]++]), given)) {
                return false;
            }
            for (int i = 0; i < given.length; i++) {
                codes[firstOrdinal + order[from + i]] = given[i];
            }
        }
        return true;
    }
}
