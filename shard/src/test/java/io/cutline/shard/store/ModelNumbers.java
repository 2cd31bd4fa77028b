package io.cutline.shard.store;

import io.cutline.core.data.Column;
import io.cutline.shard.column.Coding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** One epoch's numbers, worked out the slow way from a {@link Model}'s history. */
final class ModelNumbers {
    final Column key;
    final long seqNo;

    private final Model model;
    private final List<Object> keys = new ArrayList<>();
    private final Map<Long, Integer> numberOfRow = new HashMap<>();
    private final Map<Object, Integer> numberOfId = new HashMap<>();
    private final List<Integer> counts = new ArrayList<>();

    ModelNumbers(Model model, Column key, List<Column> order, long seqNo) {
        this.model = model;
        this.key = key;
        this.seqNo = seqNo;
        List<List<Object>> rows = new ArrayList<>(model.rowsAt(
                seqNo, Stream.concat(columns().stream(), order.stream()).toList()));
        for (int place = order.size() - 1; place >= 0; place--) {
            int column = columns().size() + place;
            rows.sort(Comparator.comparing(row -> row.get(column), Comparator.nullsFirst(ModelNumbers::compare)));
        }
        rows.forEach(this::add);
        counts.add(keys.size());
    }

    private List<Column> columns() {
        return List.of(Column.ID, Column.SEQ_NO, key);
    }

    private static int compare(Object left, Object right) {
        return left instanceof String text
                ? text.compareTo((String) right)
                : Long.compare(Coding.of(left), Coding.of(right));
    }

    private void add(List<Object> row) {
        Integer number = numberOfId.get(row.get(0));
        if (number == null || !Objects.equals(keys.get(number), row.get(2))) {
            number = keys.size();
            keys.add(row.get(2));
        }
        numberOfId.put(row.get(0), number);
        numberOfRow.put((Long) row.get(1), number);
    }

    private void catchUp() {
        for (long next = seqNo + counts.size(); next <= model.maxSeqNo(); next++) {
            String id = model.idWrittenAt(next);
            model.rowWrittenAt(next, columns()).ifPresentOrElse(this::add, () -> numberOfId.remove(id));
            counts.add(keys.size());
        }
    }

    int numberOfRow(long rowSeqNo) {
        catchUp();
        return numberOfRow.get(rowSeqNo);
    }

    int countAt(long cut) {
        catchUp();
        return counts.get((int) (cut - seqNo));
    }

    List<Object> keys(int count) {
        catchUp();
        return keys.subList(0, count);
    }
}
