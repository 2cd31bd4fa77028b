package io.cutline.exec;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A running query. One thread pulls its rows; it runs only a bounded way ahead of that thread. */
public interface Execution extends AutoCloseable {
    /** The next rows, or empty at the end. Throws if the whole answer cannot be given. */
    Optional<Batch> next();

    /** Takes back the rows that {@link #next} gave last, and gives them again. Meanwhile they are freed if the query is ended. */
    void unread(Batch rows);

    /** From any thread: makes {@link #next} throw this, promptly. */
    void cancel(CutlineException reason);

    /** The memory that it holds on this node. */
    long heldBytes();

    /** From any thread: the CPU that its own threads have taken so far, without that of its scans. */
    default long ownCpuNanos() {
        return 0;
    }

    /** As in its {@link #stats}. */
    default long cpuNanos() {
        return stats().cpuNanos();
    }

    /** The work so far. */
    Stats stats();

    /** @param cpuNanos a rough sum over all nodes, good only for telling light queries from heavy ones */
    record Stats(
            long keysPushed,
            Map<String, Long> docsVisited,
            long bytesShipped,
            long bytesSpilled,
            long retries,
            long hedges,

            long cpuNanos) {
        public static final Stats NONE = new Stats(0, Map.of(), 0, 0, 0, 0);

        public Stats(
                long keysPushed,
                Map<String, Long> docsVisited,
                long bytesShipped,
                long bytesSpilled,
                long retries,
                long hedges) {
            this(keysPushed, docsVisited, bytesShipped, bytesSpilled, retries, hedges, 0);
        }

        public Stats plusCpu(long nanos) {
            return new Stats(keysPushed, docsVisited, bytesShipped, bytesSpilled, retries, hedges, cpuNanos + nanos);
        }

        public Stats plus(Stats other) {
            Map<String, Long> docs = new TreeMap<>(docsVisited);
            other.docsVisited.forEach((index, count) -> docs.merge(index, count, Long::sum));
            return new Stats(
                    keysPushed + other.keysPushed,
                    docs,
                    bytesShipped + other.bytesShipped,
                    bytesSpilled + other.bytesSpilled,
                    retries + other.retries,
                    hedges + other.hedges,
                    cpuNanos + other.cpuNanos);
        }
    }

    /** The lines of EXPLAIN ANALYZE, once the rows have ended. */
    List<String> analysis();

    /** Frees what the query holds, on every node. */
    @Override
    void close();
}
