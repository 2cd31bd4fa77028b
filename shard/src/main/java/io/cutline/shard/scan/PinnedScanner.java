package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * A scan of readers at a pin. It reads their parts, and neither uses a projection nor asks for one. Its cache is small, so it goes through
 * the parts one after another wherever it can.
 */
public final class PinnedScanner implements Scanner {
    private final ScanSpec spec;
    private final IntFunction<SharedField> fields;
    private final Filter filter;

    public PinnedScanner(ScanSpec spec, Function<Column, SharedField> sharedFields) {
        this.spec = spec;
        fields = position -> sharedFields.apply(spec.columns().get(position));
        filter = Filter.of(spec, fields);
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        List<Slice> slices = new ArrayList<>();
        Slice.addAll(reader, afterSeqNo, slices);
        Scan scan = new Scan(filter, fields, sink.memory());
        new Interleaving(slices, (slice, out) -> find(scan, slice, out), () -> pageFor(sink)).sendTo(sink);
        return scan.visited();
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        Optional<SortKey> sort =
                first.filter(key -> spec.columns().get(key.column()).type().storage() != Type.Storage.OBJECT);
        Scan scan = new Scan(filter, fields, sink.memory());
        BatchBuilder page = pageFor(sink);
        UntilEnough out = new UntilEnough(sink);
        for (var slices = Slice.of(readers).iterator(); out.wanted && slices.hasNext(); ) {
            if (sort.isPresent()) {
                new BestFirst(scan, fields.apply(sort.get().column()), Ranking.of(sort.get()), page, out)
                        .run(List.of(slices.next()));
            } else {
                find(scan, slices.next(), (slice, rows, count) -> page.addAll(slice, rows, count, out::accept));
            }
        }
        if (out.wanted && page.rows() > 0) {
            out.accept(page.build());
        }
        return scan.visited();
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return Sample.estimate(new Scan(filter, fields, MemoryAccount.small()), Slice.of(readers));
    }

    private boolean find(Scan scan, Slice slice, Scan.Matches out) {
        double share = spec.share().orElse(1.0);
        return share < 1 ? scan.some(slice, share, out) : scan.all(slice, out);
    }

    private BatchBuilder pageFor(Payer payer) {
        return new BatchBuilder(spec.output().stream().map(fields::apply).toList(), filter, payer.memory());
    }

    private static final class UntilEnough implements Rows {
        private final Rows sink;
        private boolean wanted = true;

        UntilEnough(Rows sink) {
            this.sink = sink;
        }

        @Override
        public boolean accept(Batch rows) {
            wanted = sink.accept(rows);
            return wanted;
        }

        @Override
        public Object bound() {
            return sink.bound();
        }

        @Override
        public MemoryAccount memory() {
            return sink.memory();
        }
    }
}
