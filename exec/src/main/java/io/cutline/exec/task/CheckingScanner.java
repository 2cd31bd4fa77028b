package io.cutline.exec.task;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A scan with one more condition, which is evaluated on the rows that the shards give. A page may be left empty, and is
 * handed on so that its sink can still stop the scan.
 */
final class CheckingScanner implements Scanner {
    private final Scanner shards;
    private final Evaluator condition;
    private final int width;

    /** @param condition over the spec's columns */
    CheckingScanner(ScanSpec spec, Expr condition, Function<ScanSpec, Scanner> scanners) {
        List<Integer> output = new ArrayList<>(spec.output());
        Exprs.columns(condition).stream()
                .filter(column -> !spec.output().contains(column))
                .forEach(output::add);
        this.shards = scanners.apply(
                new ScanSpec(spec.columns(), spec.filter(), spec.terms(), spec.bloomPredicates(), output));
        this.condition = Evaluator.compile(Exprs.remap(condition, output::indexOf));
        this.width = spec.output().size();
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        Scratch scratch = new Scratch(sink.memory());
        return shards.scan(reader, afterSeqNo, new Pages() {
            @Override
            public boolean accept(Batch rows, long throughSeqNo) {
                return sink.accept(passing(rows, scratch), throughSeqNo);
            }

            @Override
            public MemoryAccount memory() {
                return sink.memory();
            }
        });
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        Scratch scratch = new Scratch(sink.memory());
        return shards.scanAll(readers, first, new Rows() {
            @Override
            public boolean accept(Batch rows) {
                return sink.accept(passing(rows, scratch));
            }

            @Override
            public MemoryAccount memory() {
                return sink.memory();
            }

            @Override
            public Object bound() {
                return sink.bound();
            }
        });
    }

    @Override
    public Sharing sharing(List<ShardReader> readers, Optional<SortKey> first) {
        return shards.sharing(readers, first);
    }

    /** Leaves the condition out, and so errs on the high side. */
    @Override
    public long estimate(List<ShardReader> readers) {
        return shards.estimate(readers);
    }

    private Batch passing(Batch rows, Scratch scratch) {
        int[] selected = new int[rows.rows()];
        int count = condition.select(rows, selected, scratch);
        return new Batch(rows.rows(), rows.columns().subList(0, width)).gather(selected, count);
    }
}
