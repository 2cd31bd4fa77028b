package io.cutline.exec.scale;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a join sent and cost on real engines, as {@code JoinRecorder} prints it. */
record RecordedJoin(String kind, long coordinatorMicros, List<Scan> scans) {
    /** @param waits whether it began only after those before it had ended */
    record Scan(
            String index,
            boolean waits,
            int pages,
            int requestBytes,
            long workersBytes,
            long relaysBytes,
            long coordinatorsBytes,
            long workerMicros) {
        private static Scan parse(String text) {
            List<String> words = Splitter.on(' ').splitToList(text);
            long[] numbers = words.stream().skip(2).mapToLong(Long::parseLong).toArray();
            return new Scan(
                    words.getFirst(),
                    Boolean.parseBoolean(words.get(1)),
                    (int) numbers[0],
                    (int) numbers[1],
                    numbers[2],
                    numbers[3],
                    numbers[4],
                    numbers[5]);
        }

        /** The planner's, of one shard. */
        boolean isSample() {
            return index.startsWith("sample-of-");
        }

        String indexName() {
            return index.replace("sample-of-", "");
        }
    }

    static List<RecordedJoin> read(Path file) {
        try {
            return parse(Files.readAllLines(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<RecordedJoin> parse(List<String> lines) {
        return lines.stream()
                .filter(line -> !line.startsWith("#"))
                .map(Splitter.on(" | ")::splitToList)
                .map(parts -> {
                    List<String> head = Splitter.on(' ').splitToList(parts.getFirst());
                    return new RecordedJoin(
                            head.getFirst(),
                            Long.parseLong(head.getLast()),
                            parts.stream().skip(1).map(Scan::parse).toList());
                })
                .toList();
    }
}
