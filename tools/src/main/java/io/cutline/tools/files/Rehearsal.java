package io.cutline.tools.files;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A reading of a file to its end, before anything is changed.
 *
 * @param lines the line of its last row
 * @param makesIds whether some row's id is made by the load, and not named by an action
 * @param hasActions whether some row is an action that names its id, so that their order matters
 */
record Rehearsal(long lines, boolean makesIds, boolean hasActions) {
    /** @param replacing whether a row is to replace the document that has its id, so that no two rows may share one */
    static Rehearsal of(DataFile file, Ids ids, boolean replacing, Digits digits, MissingColumns missing)
            throws IOException {
        long actions = 0;
        LongStream.Builder idHashes = LongStream.builder();
        long last = 0;
        long good = 0;
        long bad = 0;
        String firstFault = null;
        try (Rows rows = file.open(ids)) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                last = row.get().line();
                switch (row.get()) {
                    case Row.Rejected(long line, String reason) ->
                        firstFault = bad++ == 0 ? "line " + line + ": " + reason : firstFault;
                    case Row.Document document -> {
                        good++;
                        actions += document.action().isPresent() ? 1 : 0;
                        Leaves.forEach(document.source(), (name, token, text) -> {
                            var cell = new Cell(document.line(), name, text);
                            digits.see(cell, token);
                            missing.see(cell);
                        });
                        if (replacing) {
                            idHashes.add(Sha256.brief(document.id()));
                        }
                    }
                }
            }
        }
        if (bad > good) {
            throw new IOException("%,d of its %,d rows are bad, from %s".formatted(bad, bad + good, firstFault));
        }
        missing.requireNone();
        digits.requireAllKept();
        requireDistinctIds(file, ids, idHashes.build().sorted().toArray());
        return new Rehearsal(last, good > actions, actions > 0);
    }

    /** Only the ids whose hashes repeat are ever in memory. */
    private static void requireDistinctIds(DataFile file, Ids ids, long[] sortedHashes) throws IOException {
        Set<Long> repeated = IntStream.range(1, sortedHashes.length)
                .filter(i -> sortedHashes[i] == sortedHashes[i - 1])
                .mapToObj(i -> sortedHashes[i])
                .collect(Collectors.toSet());
        if (repeated.isEmpty()) {
            return;
        }
        Map<String, Long> lines = new HashMap<>();
        try (Rows rows = file.open(ids)) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                if (row.get() instanceof Row.Document document && repeated.contains(Sha256.brief(document.id()))) {
                    Long earlier = lines.put(document.id(), document.line());
                    if (earlier != null) {
                        throw new Ambiguity("lines %d and %d both have the id %s, so one would replace the other"
                                .formatted(earlier, document.line(), document.id()));
                    }
                }
            }
        }
    }
}
