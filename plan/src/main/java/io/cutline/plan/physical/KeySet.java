package io.cutline.plan.physical;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import java.util.List;
import java.util.Locale;

/**
 * The keys of a table, in one of the forms in which they can go to a scan. It knows their size and what they cost, and holds none of
 * them. So plans are compared by the same sets that later report what was sent.
 */
public sealed interface KeySet {
    int table();

    /** How many keys. */
    long size();

    /** About what one worker is sent. */
    long bytes();

    /** In nanoseconds of CPU, on all nodes together. Lists and filters count only the workers that are {@linkplain Receivers#felt felt}. */
    double cost(Receivers scan);

    /** For EXPLAIN. */
    String describe(int maxTerms);

    /** The index that the keys go to. */
    record Receivers(double documents, int workers) {
        /** Relays serve any further workers side by side, so a query waits for about this many copies of what it sends. */
        public static final int MOST_FELT = 16;

        /**
         * As many of them as weigh against the rows that one thread of the coordinator would take instead. See
         * {@code journal/many-small-workers.md}.
         */
        Receivers felt() {
            return workers <= MOST_FELT ? this : new Receivers(documents * MOST_FELT / workers, MOST_FELT);
        }

        /** How many returned rows cost as much as a group for each of these keys from each of them. A group is merged, and then joined. */
        public double rowsLikeGroups(long keys) {
            return 2.0 * (double) keys * felt().workers;
        }

        /**
         * Whether they should have a join index for an origin of this size. Each must learn all its keys, and again with each epoch.
         * Many workers that each have fewer rows than that are repaid only by a large origin, whose keys would be far dearer to send.
         */
        boolean suit(double originDocuments) {
            return originDocuments <= documents
                    && (workers <= Costs.FEW_WORKERS
                            || originDocuments * workers <= documents
                            || originDocuments >= Costs.LOCATED_DOCUMENTS);
        }
    }

    /** The keys themselves, in batches under the cap on terms. */
    record Listed(KeyFilter filter, long size, long bytes) implements KeySet {
        private static final int BYTES_PER_TEXT = 24;
        private static final int BYTES_PER_NUMBER = 3;

        public static Listed of(KeyFilter filter, Type type, long size) {
            return new Listed(filter, size, bytesOf(List.of(type), size));
        }

        /** A guess at what so many rows take when they are sent. */
        public static long bytesOf(List<Type> types, long rows) {
            long bytes = 0;
            for (Type type : types) {
                bytes += type.storage() == Type.Storage.LONG ? BYTES_PER_NUMBER : BYTES_PER_TEXT;
            }
            return rows * bytes;
        }

        /** With the rest of their table, which workers need in order to join. */
        public Listed plus(long moreBytes) {
            return new Listed(filter, size, bytes + moreBytes);
        }

        @Override
        public int table() {
            return filter.table();
        }

        @Override
        public double cost(Receivers scan) {
            return Costs.PER_TABLE_ROW * (double) size + Costs.ofFurtherCopies(bytes, scan.felt().workers);
        }

        /**
         * Workers that have only a Bloom filter cannot join, so they return rows that they might have aggregated or limited. This is
         * how many such rows use up its advantage over this list. It is not positive if it has none.
         */
        public double rowsToBreakEven(Column column, Receivers scan) {
            // A list of ids goes straight to its rows, while a filter would have to read every id.
            return column.equals(Column.ID)
                    ? 0
                    : (cost(scan) - Hashed.of(table(), size).cost(scan)) / Costs.PER_RETURNED_ROW;
        }

        @Override
        public String describe(int maxTerms) {
            return String.format(Locale.ROOT, "keys=%,d in exact batches=%,d", size, Math.ceilDiv(size, maxTerms));
        }
    }

    /** A Bloom filter, whose false positives the join removes. */
    record Hashed(int table, long size, long bytes) implements KeySet {
        private static final int BYTES_PER_KEY = 2;

        static Hashed of(int table, long size) {
            return new Hashed(table, size, BYTES_PER_KEY * size);
        }

        @Override
        public double cost(Receivers scan) {
            Receivers felt = scan.felt();
            return Costs.FILTER_FIXED
                    + Costs.FILTER_PER_KEY * (double) size
                    + Costs.FILTER_PER_DOCUMENT * felt.documents
                    + Costs.FILTER_PER_WORKER * felt.workers
                    + Costs.ofFurtherCopies(bytes, felt.workers);
        }

        /** For a filter that is made from hashes alone, and that only a few rows are tested against. */
        double costAsSketch(Receivers scan) {
            return Costs.PER_SKETCHED_KEY * (double) size + Costs.ofFurtherCopies(bytes, scan.felt().workers);
        }

        @Override
        public String describe(int maxTerms) {
            return String.format(Locale.ROOT, "keys=%,d in a filter of %,d bytes, rechecked at the join", size, bytes);
        }
    }

    /**
     * The numbers that the table's own shards give its keys, for a join index.
     *
     * @param width how many columns the table then has
     */
    record Numbered(int table, int width, long size, long bytes, boolean asClasses) implements KeySet {
        /** In a useful order. */
        private static final int KEYS_PER_BYTE = 8;

        static Numbered of(long size) {
            return new Numbered(NumberedSide.NO_TABLE, 0, size, size / KEYS_PER_BYTE, false);
        }

        @Override
        public double cost(Receivers scan) {
            return (Costs.PER_NUMBER + Costs.PER_NUMBER_ON_WORKER * scan.workers) * (double) size
                    + Costs.ofFurtherCopies(bytes, scan.workers);
        }

        @Override
        public String describe(int maxTerms) {
            return String.format(
                    Locale.ROOT,
                    "keys=%,d as %s in %,d bytes, joined by a join index",
                    size,
                    asClasses ? "classes" : "numbers",
                    bytes);
        }
    }

    /** The numbers that the scan's shards give to the same keys, as a join index knows them. */
    record Located(int table, long size, long bytes) implements KeySet {
        @Override
        public double cost(Receivers scan) {
            return Costs.PER_RETURNED_ROW * (double) size + Costs.ofFurtherCopies(bytes, scan.workers);
        }

        @Override
        public String describe(int maxTerms) {
            return String.format(Locale.ROOT, "keys=%,d as numbers in %,d bytes, found by a join index", size, bytes);
        }
    }
}
