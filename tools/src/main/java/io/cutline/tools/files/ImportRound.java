package io.cutline.tools.files;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/**
 * The round in which an import reads its source. A deletion by query in the copy ends it, and the copy then refuses what was read in it,
 * since the source may have deleted that too. Thread-safe.
 */
final class ImportRound {
    private final OpenSearchIndex source;
    private final IntSupplier begin;
    private int number;

    /** @param begin gives the number of a new round */
    ImportRound(OpenSearchIndex source, IntSupplier begin) {
        this.source = source;
        this.begin = begin;
        after(0);
    }

    /** To be asked before the source is read. */
    synchronized int number() {
        return number;
    }

    private synchronized int after(int ended) {
        if (number == ended) {
            int next = begin.getAsInt();
            source.refresh();
            number = next;
        }
        return number;
    }

    /** Whether the body of a 409 says that the write's round had ended. */
    static boolean hadEnded(String refusal) {
        return refusal.contains("\"serialization_failure\"");
    }

    /**
     * Writes documents that were read in a round, and reads again those that come too late. Gives how many were gone by then.
     *
     * @param writer gets them, and what binds a request's path to their round. It gives the ids for which that {@link #hadEnded}
     */
    int write(
            int readIn,
            List<Row.Document> documents,
            BiFunction<List<Row.Document>, UnaryOperator<String>, List<String>> writer) {
        long deadline = System.nanoTime() + Importer.PATIENCE.toNanos();
        int gone = 0;
        int round = readIn;
        List<String> late = writer.apply(documents, boundTo(round));
        while (!late.isEmpty()) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException(
                        "deletions by query overtake every page: pause them or lower --page-size, and run this again");
            }
            round = after(round);
            List<Row.Document> left = List.copyOf(source.documents(late, true).values());
            gone += late.size() - left.size();
            late = writer.apply(left, boundTo(round));
        }
        return gone;
    }

    private static UnaryOperator<String> boundTo(int round) {
        return path -> path + (path.contains("?") ? "&" : "?") + "import_round=" + round;
    }
}
