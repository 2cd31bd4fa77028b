package io.cutline.shard.scan;

import com.google.common.base.Suppliers;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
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
        return inOrder.get()
                .scan(toScan(List.of(reader)).getFirst(), ElementShard.through(afterSeqNo), new WholeDocuments(sink));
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

    /** A cursor cannot point into a document. So a sink that has had enough is still given the rest of the one that it is in. */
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
