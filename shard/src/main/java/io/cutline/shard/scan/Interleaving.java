package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.shard.Scanner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.lucene.util.ArrayUtil;

/**
 * Gives the matches of slices that overlap in sequence, in that order. Replicas have merged at different times, and so have
 * divided the rows differently between their segments and their archives. For one thread.
 */
final class Interleaving {
    private final BiConsumer<Slice, Scan.Matches> finder;
    private final Supplier<BatchBuilder> pages;
    private final Queue<Source> sources = new PriorityQueue<>(Comparator.comparingLong(Source::lowestSeqNo));

    Interleaving(List<Slice> slices, BiConsumer<Slice, Scan.Matches> finder, Supplier<BatchBuilder> pages) {
        this.finder = finder;
        this.pages = pages;
        slices.forEach(slice -> sources.add(new Source(slice)));
    }

    /** Each round gives all rows up to the end of the batch that ends first. */
    void sendTo(Scanner.Pages sink) {
        for (boolean wanted = true; wanted && !sources.isEmpty(); ) {
            List<Source> round = new ArrayList<>();
            long through = Long.MAX_VALUE;
            while (!sources.isEmpty() && sources.element().lowestSeqNo() <= through) {
                Source source = sources.remove();
                if (source.fill()) {
                    round.add(source);
                    through = Math.min(through, source.seqNoAt(source.end - 1));
                }
            }
            wanted = round.isEmpty() || send(round, through, sink);
            sources.addAll(round);
        }
    }

    private static boolean send(List<Source> round, long through, Scanner.Pages sink) {
        LongStream.Builder taken = LongStream.builder();
        List<Batch> batches = new ArrayList<>();
        round.forEach(source -> source.take(through, taken, batches));
        if (batches.size() == 1) {
            return sink.accept(batches.getFirst(), through);
        }
        long[] seqNos = taken.build().toArray();
        long[] sorted = Arrays.stream(seqNos).sorted().toArray();
        int[] order = new int[seqNos.length];
        for (int row = 0; row < seqNos.length; row++) {
            order[Arrays.binarySearch(sorted, seqNos[row])] = row;
        }
        Batch all = Batch.concat(
                batches.getFirst().columns().stream().map(Vector::type).toList(), batches);
        int sent = 0;
        while (sent < order.length) {
            int count =
                    Math.min(order.length - sent, Batch.targetRows(all.columns().size()));
            Batch page = all.gather(Arrays.copyOfRange(order, sent, sent + count), count);
            for (Batch piece : page.split(Batch.TARGET_BYTES)) {
                sent += piece.rows();
                if (!sink.accept(piece, sorted[sent - 1])) {
                    return false;
                }
            }
        }
        return true;
    }

    /** One slice, of which it finds a stretch of matches at a time, and reads a batch of those. */
    private final class Source {
        private final Slice slice;
        private BatchBuilder page;
        private int searched;

        /** It grows, since a scan may stop after one page, and since each search has a cost of its own. */
        private long stretch = 4 * Scan.RUN_ROWS;

        private int[] matches = {};
        private int found;

        // The batch has the matches from first up to end, of which those before next have been taken.
        private Batch batch;
        private int first;
        private int next;
        private int end;

        Source(Slice slice) {
            this.slice = slice;
            searched = slice.from();
        }

        /** No row that it has yet to give is lower. One that has none left comes first, to be dropped. */
        long lowestSeqNo() {
            if (next < found) {
                return seqNoAt(next);
            }
            return searched < slice.to() ? slice.part().seqNo(searched) : -1;
        }

        long seqNoAt(int match) {
            return slice.part().seqNo(matches[match]);
        }

        /** Sees that the batch has a row that has not been taken. False if the slice has none. */
        boolean fill() {
            while (next == found && searched < slice.to()) {
                search();
            }
            page = page == null ? pages.get() : page;
            if (next == found) {
                page.release();
                return false;
            }
            if (next == end) {
                first = next;
                do {
                    end += page.add(slice, matches, end, Math.min(found, end + Scan.RUN_ROWS));
                } while (end < found && !page.isFull());
                batch = page.build();
            }
            return true;
        }

        private void search() {
            int to = (int) Math.min(slice.to(), searched + stretch);
            found = 0;
            next = 0;
            end = 0;
            finder.accept(new Slice(slice.part(), searched, to, slice.seqNo()), (_, rows, count) -> {
                matches = ArrayUtil.grow(matches, found + count);
                System.arraycopy(rows, 0, matches, found, count);
                found += count;
                return true;
            });
            searched = to;
            stretch *= found < 16 * Batch.TARGET_ROWS ? 4 : 1;
        }

        void take(long through, LongStream.Builder seqNos, List<Batch> batches) {
            int from = next;
            for (; next < end && seqNoAt(next) <= through; next++) {
                seqNos.add(seqNoAt(next));
            }
            if (next > from) {
                batches.add(batch.slice(from - first, next - first));
            }
        }
    }
}
