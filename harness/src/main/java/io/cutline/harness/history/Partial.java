package io.cutline.harness.history;

import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import java.io.Serializable;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one of the {@link Parts} adds to an answer, in a few rows however large the answer is.
 *
 * @param rows for {@code latest}, its best rows, each followed by its supplier's id. For {@code buyer} and {@code export}, the
 *     two numbers of a {@link Digest}. Otherwise each group's name, count and sum, and for {@code top} only the best groups
 */
public record Partial(List<List<Object>> rows) implements Serializable {
    static final int LATEST_ROWS = 100;
    static final int TOP_ROWS = 20;

    static final Comparator<List<Object>> NEWEST_FIRST = Comparator.<List<Object>>comparingLong(
                    row -> -(Long) row.get(2))
            .thenComparing(row -> (String) row.getFirst())
            .thenComparing(row -> (String) row.getLast());
    static final Comparator<List<Object>> LARGEST_FIRST = Comparator.<List<Object>>comparingLong(
                    row -> -(Long) row.getLast())
            .thenComparing(row -> (String) row.getFirst());

    /** The whole answer, from all its parts. */
    public static Digest merge(QueryKind kind, List<Partial> parts) {
        List<List<Object>> rows =
                parts.stream().flatMap(part -> part.rows.stream()).toList();
        return switch (kind) {
            case LATEST ->
                digest(
                        kind,
                        rows.stream().sorted(NEWEST_FIRST).limit(LATEST_ROWS).map(row -> row.subList(0, 4)));
            case TOP ->
                digest(
                        kind,
                        rows.stream()
                                .sorted(LARGEST_FIRST)
                                .limit(TOP_ROWS)
                                .map(row -> row(row.getFirst(), row.getLast())));
            case SPEND, THREEWAY, AGGREGATE ->
                digest(
                        kind,
                        byGroup(rows).entrySet().stream()
                                .map(group -> row(group.getKey(), sum(group.getValue(), 1), sum(group.getValue(), 2))));
            case SEARCH -> digest(kind, Stream.of(row(sum(rows, 1), rows.isEmpty() ? null : sum(rows, 2))));
            case IDLE -> digest(kind, Stream.of(row(sum(rows, 1))));
            // The digest of rows in no order is the sum of each row's.
            case BUYER, EXPORT -> new Digest(sum(rows, 0), sum(rows, 1));
            default -> throw new IllegalArgumentException("no loop answers " + kind);
        };
    }

    /** Holds each answer against its parts. Each list of {@code parts} has one for every answer, in their order. */
    public static Verdict judge(List<Answer> answers, List<List<Partial>> parts) {
        record Asked(Query query, String seqNos) {}
        Map<Asked, Digest> right = new HashMap<>();
        for (int i = 0; i < answers.size(); i++) {
            int number = i;
            Answer answer = answers.get(i);
            right.put(
                    new Asked(answer.query(), answer.seqNos()),
                    merge(
                            answer.query().kind(),
                            parts.stream().map(part -> part.get(number)).toList()));
        }
        return Verdict.of(
                answers, (query, seqNos) -> right.get(new Asked(query, seqNos)), ChronoUnit.FOREVER.getDuration());
    }

    static List<Object> row(Object... cells) {
        return Arrays.asList(cells);
    }

    private static Map<Object, List<List<Object>>> byGroup(List<List<Object>> rows) {
        Map<Object, List<List<Object>>> groups = new HashMap<>();
        rows.forEach(row ->
                groups.computeIfAbsent(row.getFirst(), _ -> new ArrayList<>()).add(row));
        return groups;
    }

    private static long sum(List<List<Object>> rows, int column) {
        return rows.stream().mapToLong(row -> (Long) row.get(column)).sum();
    }

    private static Digest digest(QueryKind kind, Stream<List<Object>> rows) {
        return Digest.of(rows.toList(), kind.isOrdered());
    }
}
