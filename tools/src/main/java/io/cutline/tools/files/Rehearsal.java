package io.cutline.tools.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A reading of a file to its end, before anything is changed.
 *
 * @param lines the line of its last row
 * @param sample some of its rows, from all over it. Wide ones are among them only if most are wide
 * @param probes those, many more, and the first and the last ones
 */
record Rehearsal(long lines, List<String> sample, List<String> probes) {
    static final int LONGEST_NARROW = 32 << 10;
    private static final int SAMPLED = 20;
    private static final int WIDE_SAMPLED = 10;
    private static final int PROBES = 500;

    /** @param replacing whether a row is to replace the document that has its id, so that no two rows may share one */
    static Rehearsal of(DataFile file, Ids ids, boolean replacing, Digits digits) throws IOException {
        Lottery<String> sample = new Lottery<>(SAMPLED);
        Lottery<String> more = new Lottery<>(PROBES);
        Lottery<String> wide = new Lottery<>(WIDE_SAMPLED);
        long wideRows = 0;
        List<String> ends = new ArrayList<>();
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
                        digits.see(document);
                        if (document.source().length() <= LONGEST_NARROW) {
                            sample.offer(document.source());
                            more.offer(document.source());
                            ends.add(document.source());
                            if (ends.size() > 2 * SAMPLED) {
                                ends.remove(SAMPLED);
                            }
                        } else {
                            wideRows++;
                            wide.offer(document.source());
                        }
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
        digits.requireAllKept();
        requireDistinctIds(file, ids, idHashes.build().sorted().toArray());
        List<String> sampled = 2 * wideRows > good ? wide.kept() : sample.kept();
        return new Rehearsal(
                last,
                sampled,
                Stream.of(sampled, more.kept(), ends).flatMap(List::stream).toList());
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
