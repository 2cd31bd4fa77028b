package io.cutline.tools.files;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The ids that several rows of a file have. Only these are ever in memory, and eight bytes for each other row. */
record RepeatedIds(Set<Long> hashes) {
    private record Holder(long line, long identity) {}

    static RepeatedIds among(LongStream hashes) {
        long[] sorted = hashes.sorted().toArray();
        return new RepeatedIds(IntStream.range(1, sorted.length)
                .filter(i -> sorted[i] == sorted[i - 1])
                .mapToObj(i -> sorted[i])
                .collect(Collectors.toSet()));
    }

    boolean has(String id) {
        return !hashes.isEmpty() && hashes.contains(Sha256.brief(id));
    }

    /** Refuses a file in which two different documents have one id. Each plain row is a document of its own. */
    void requireOneDocumentEach(DataFile file, Ids ids) throws IOException {
        if (hashes.isEmpty()) {
            return;
        }
        Map<String, Holder> holders = new HashMap<>();
        try (Rows rows = file.open(ids)) {
            for (var next = rows.next(); next.isPresent(); next = rows.next()) {
                if (next.get() instanceof Row.Document row && has(row.id())) {
                    Optional<Long> identity = row.action().isPresent()
                            ? row.action().get().identity().map(Sha256::brief)
                            : Optional.of(row.line());
                    Holder first = identity.map(own -> holders.putIfAbsent(row.id(), new Holder(row.line(), own)))
                            .orElse(null);
                    if (first != null && first.identity() != identity.orElseThrow()) {
                        throw new Ambiguity("lines %d and %d both have the id %s, so one would replace the other%s"
                                .formatted(
                                        first.line(),
                                        row.line(),
                                        row.id(),
                                        row.action().isPresent()
                                                ? "; load each _type into an index of its own, or keep one of them"
                                                : ""));
                    }
                }
            }
        }
    }
}
