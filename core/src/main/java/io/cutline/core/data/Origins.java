package io.cutline.core.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Where a column's keywords came from: for each row, a dictionary on the node that read it from a shard, and its code there.
 *
 * @param numbers -1 for NULL
 * @param runs the stretches of rows that have one dictionary, in order
 */
public record Origins(int[] numbers, List<Run> runs) {
    private static final int FEW_RUNS = 1024;
    private static final int ROWS_PER_RUN = 16;

    /** The rows from {@code from} up to {@code to}. */
    public record Run(UUID dictionary, int from, int to) {}

    public static Origins of(UUID dictionary, int[] numbers) {
        return new Origins(numbers, numbers.length == 0 ? List.of() : List.of(new Run(dictionary, 0, numbers.length)));
    }

    /** Empty if the rows are so mixed that the dictionaries' names would take as much room as the text. */
    Optional<Origins> gather(int[] rows, int count) {
        if (runs.isEmpty()) {
            return Optional.empty();
        }
        List<Run> picked = new ArrayList<>();
        for (int from = 0, to = 0; from < count; from = to) {
            Run run = runOf(Math.max(0, rows[from]));
            while (to < count && rows[to] < run.to && (rows[to] >= run.from || rows[to] < 0)) {
                to++;
            }
            append(picked, run.dictionary, from, to);
            if (picked.size() > Math.max(runs.size(), Math.min(FEW_RUNS, count / ROWS_PER_RUN))) {
                return Optional.empty();
            }
        }
        return Optional.of(new Origins(CodedText.pick(numbers, rows, count), picked));
    }

    private Run runOf(int row) {
        int low = 0;
        for (int high = runs.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).to <= row) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return runs.get(low);
    }

    static Origins concat(List<Origins> parts, int rows) {
        int[] numbers = new int[rows];
        List<Run> runs = new ArrayList<>();
        int offset = 0;
        for (Origins part : parts) {
            System.arraycopy(part.numbers, 0, numbers, offset, part.numbers.length);
            for (Run run : part.runs) {
                append(runs, run.dictionary, offset + run.from, offset + run.to);
            }
            offset += part.numbers.length;
        }
        return new Origins(numbers, runs);
    }

    private static void append(List<Run> runs, UUID dictionary, int from, int to) {
        boolean continues = !runs.isEmpty() && runs.getLast().dictionary.equals(dictionary);
        runs.add(new Run(dictionary, continues ? runs.removeLast().from : from, to));
    }
}
