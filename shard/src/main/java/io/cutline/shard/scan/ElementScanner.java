package io.cutline.shard.scan;

import com.google.common.base.Suppliers;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.wire.WireLevel;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.part.ElementPart;
import io.cutline.shard.part.ElementShard;
import io.cutline.shard.part.PartsReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** A scan of a nested table: any scanner, which is shown the elements in place of the documents. */
public final class ElementScanner implements Scanner {
    /** A cursor from here on has an element's number added. One below is a document's number, so cursors never fall. */
    private static final long WITHIN_DOCUMENTS = Shard.MAX_SEQ_NO + 1;

    /** A scan may go on at any replica, and those of earlier builds know only documents' numbers. */
    private static final int WITHIN_DOCUMENTS_SINCE = 10;

    private final List<String> nesting;
    private final int width;
    private final Scanner inAnyOrder;

    /** With each row's sequence number at {@link #seqNoAt} in its output. */
    private final Supplier<Scanner> inOrder;

    private final int seqNoAt;

    public ElementScanner(ScanSpec spec, Function<ScanSpec, Scanner> scanners) {
        nesting = Column.nestingOf(spec.columns());
        width = spec.columns().size();
        if (!spec.columns().stream().allMatch(column -> column.nesting().equals(nesting))) {
            throw new IllegalArgumentException("the columns are of several tables: " + spec.columns());
        }
        inAnyOrder = scanners.apply(spec);
        seqNoAt = spec.output().size();
        inOrder = Suppliers.memoize(() -> scanners.apply(spec.alsoGiving(Column.SEQ_NO.in(nesting))));
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        ShardReader elements = toScan(List.of(reader)).getFirst();
        boolean isWithin = afterSeqNo >= WITHIN_DOCUMENTS;
        long after = isWithin ? afterSeqNo - WITHIN_DOCUMENTS : ElementShard.through(afterSeqNo);
        return isWithin || WireLevel.allows(WITHIN_DOCUMENTS_SINCE)
                ? inAnyOrder.scan(elements, after, new ByElements(sink))
                : inOrder.get().scan(elements, after, new WholeDocuments(sink));
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        return inAnyOrder.scanAll(toScan(readers), first, sink);
    }

    @Override
    public Sharing sharing(List<ShardReader> readers, Optional<SortKey> first) {
        return inAnyOrder.sharing(toScan(readers), first);
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return inAnyOrder.estimate(toScan(readers));
    }

    @Override
    public double rowsPerDocument(List<ShardReader> readers) {
        return (double) rowsOf(readersOf(nesting, readers)) / (double) Math.max(1, rowsOf(readers));
    }

    private static long rowsOf(List<ShardReader> readers) {
        return readers.stream()
                .mapToLong(reader -> ((PartsReader) reader).rows())
                .sum();
    }

    private List<ShardReader> toScan(List<ShardReader> readers) {
        List<ShardReader> elements = readersOf(nesting, readers);
        for (ShardReader reader : elements) {
            ((PartsReader) reader).parts().forEach(part -> ((ElementPart) part).requireRoomFor(width));
        }
        return elements;
    }

    /** For any of the tables of the documents that these read. */
    public static List<ShardReader> readersOf(List<String> nesting, List<ShardReader> readers) {
        return nesting.isEmpty()
                ? readers
                : readers.stream()
                        .<ShardReader>map(reader -> ((PartsReader) reader).elements(nesting))
                        .toList();
    }

    private record ByElements(Pages sink) implements Pages {
        @Override
        public boolean accept(Batch rows, long throughElement) {
            return sink.accept(rows, WITHIN_DOCUMENTS + throughElement);
        }

        @Override
        public MemoryAccount memory() {
            return sink.memory();
        }
    }

    /** For cursors that cannot point into a document. A sink that has had enough is still given the rest of the one that it is in. */
    private final class WholeDocuments implements Pages {
        private final Pages sink;
        private boolean wanted = true;
        private long lastSeqNo;

        WholeDocuments(Pages sink) {
            this.sink = sink;
        }

        @Override
        public boolean accept(Batch rows, long throughSeqNo) {
            List<Vector> columns = new ArrayList<>(rows.columns());
            long[] seqNos = ((LongVector) columns.remove(seqNoAt)).values();
            Batch page = new Batch(rows.rows(), columns);
            int owed = 0;
            while (!wanted && owed < seqNos.length && seqNos[owed] == lastSeqNo) {
                owed++;
            }
            if (owed > 0) {
                wanted = sink.accept(page.slice(0, owed), lastSeqNo);
            }
            if (owed == seqNos.length || !wanted) {
                return owed == seqNos.length;
            }
            lastSeqNo = ElementShard.documentOf(throughSeqNo);
            wanted = sink.accept(owed == 0 ? page : page.slice(owed, seqNos.length), lastSeqNo);
            return true;
        }

        @Override
        public MemoryAccount memory() {
            return sink.memory();
        }
    }
}
