package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs scans into boxed rows, and says the slow way what they should give. */
final class Scans {
    private Scans() {}

    static ShardReader open(Shard shard, long seqNo) {
        Shard.Opened opened = shard.openReader(seqNo);
        assertThat(opened).isInstanceOf(Shard.Opened.Ready.class);
        return ((Shard.Opened.Ready) opened).reader();
    }

    static List<List<Object>> boxed(Batch batch) {
        return IntStream.range(0, batch.rows()).mapToObj(batch::row).toList();
    }

    static Map<List<Object>, Long> counts(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    static List<List<Object>> rows(Scanner scanner, ShardReader reader, long afterSeqNo) {
        List<List<Object>> rows = new ArrayList<>();
        scanner.scan(reader, afterSeqNo, (batch, _) -> rows.addAll(boxed(batch)));
        return rows;
    }

    /** Stops as early as it can, over and over. */
    static List<List<Object>> pageByPage(Scanner scanner, ShardReader reader) {
        List<List<Object>> rows = new ArrayList<>();
        long[] cursor = {-1};
        for (int size = -1; size < rows.size(); ) {
            size = rows.size();
            scanner.scan(reader, cursor[0], (page, through) -> {
                rows.addAll(boxed(page));
                cursor[0] = through;
                return false;
            });
        }
        return rows;
    }

    /** The whole filter goes through the evaluator, and term lists are searched one value at a time. */
    static List<List<Object>> expected(Model model, long seqNo, ScanSpec spec) {
        List<List<Object>> all = model.rowsAt(seqNo, spec.columns());
        List<Vector> columns = IntStream.range(0, spec.columns().size())
                .mapToObj(at -> Vector.of(
                        spec.columns().get(at).type(),
                        all.stream().map(row -> row.get(at)).toList()))
                .toList();
        return boxed(Evaluator.compile(spec.filter()).filter(new Batch(all.size(), columns))).stream()
                .filter(row ->
                        spec.terms().stream().allMatch(terms -> isListed(row.get(terms.column()), terms.values())))
                .filter(row -> spec.bloomPredicates().stream()
                        .allMatch(bloomPredicate -> passes(row.get(bloomPredicate.column()), spec, bloomPredicate)))
                .toList();
    }

    /** By the key and then by the first two columns, which are {@code _id} and {@code _shard}. */
    static Comparator<List<Object>> order(SortKey key) {
        Comparator<Object> values = key.descending() ? (left, right) -> Values.compare(right, left) : Values::compare;
        return Comparator.<List<Object>, Object>comparing(
                        row -> row.get(key.column()),
                        key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values))
                .thenComparing(row -> (String) row.getFirst())
                .thenComparing(row -> (Long) row.get(1));
    }

    private static boolean passes(Object value, ScanSpec spec, ScanSpec.BloomPredicate bloomPredicate) {
        return value != null
                && bloomPredicate
                        .filter()
                        .mayContain(Values.hash(
                                Vector.of(
                                        spec.columns()
                                                .get(bloomPredicate.column())
                                                .type(),
                                        List.of(value)),
                                0));
    }

    private static boolean isListed(Object value, Vector list) {
        return value != null
                && IntStream.range(0, list.size()).anyMatch(at -> Values.compare(value, list.get(at)) == 0);
    }

    /** Keeps the first rows in an order, and tells the scan its bound. */
    static final class Top implements Scanner.Rows {
        final List<List<Object>> rows = new ArrayList<>();
        int offered;
        private final SortKey key;
        private final int limit;

        Top(SortKey key, int limit) {
            this.key = key;
            this.limit = limit;
        }

        @Override
        public boolean accept(Batch batch) {
            rows.addAll(boxed(batch));
            offered += batch.rows();
            rows.sort(order(key));
            rows.subList(Math.min(limit, rows.size()), rows.size()).clear();
            return true;
        }

        @Override
        public Object bound() {
            return rows.size() < limit ? null : rows.getLast().get(key.column());
        }
    }
}
