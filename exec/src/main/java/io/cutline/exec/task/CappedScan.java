package io.cutline.exec.task;

import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A scan whose filter is divided so that no shard is given more terms than its cap. A long IN list travels as a join's keys do:
 * in exact batches, or as a Bloom filter whose hits are checked again. Every worker divides a scan in the same way, since
 * cursors count its batches.
 *
 * @param scan with the conjuncts that a shard accepts
 * @param batched a list for the caller to give to {@link #scanner} a batch at a time
 * @param check the rest of the filter, which the worker evaluates
 */
record CappedScan(Fragment.Target target, ScanSpec scan, Optional<ScanSpec.Terms> batched, Expr check) {
    /** Each batch is a scan of every shard, so beyond this many one scan with a Bloom filter is taken instead. */
    private static final int MOST_BATCHES = 32;

    /** A conjunct that says that a column has one of some values. */
    private record Listed(Expr conjunct, ScanSpec.Terms terms) {}

    /** @param mayBatch false if another list is batched already, or the caller runs only one scan */
    static CappedScan of(Fragment.Target target, ScanSpec whole, boolean mayBatch) {
        int cap = target.maxTerms();
        if (whole.mostTerms() <= cap) {
            return new CappedScan(target, whole, Optional.empty(), Expr.TRUE);
        }
        List<Expr> conjuncts = new ArrayList<>(Exprs.conjuncts(whole.filter()));
        List<Listed> lists = new ArrayList<>(conjuncts.stream()
                .filter(conjunct -> ScanSpec.termsIn(conjunct) > cap)
                .flatMap(conjunct -> asList(conjunct).stream())
                .sorted(Comparator.comparingInt(list -> list.terms.values().size()))
                .toList());
        Optional<ScanSpec.Terms> batched = Optional.empty();
        if (mayBatch && !lists.isEmpty() && lists.getFirst().terms.values().size() <= (long) MOST_BATCHES * cap) {
            Listed shortest = lists.removeFirst();
            conjuncts.remove(shortest.conjunct);
            batched = Optional.of(shortest.terms);
        }

        // A conjunct that can fail must not see the rows that a list rules out, so it is evaluated after them.
        boolean anyChecked = conjuncts.stream().anyMatch(conjunct -> ScanSpec.termsIn(conjunct) > cap);
        List<Expr> pushed = new ArrayList<>();
        List<Expr> checked = new ArrayList<>();
        for (Expr conjunct : conjuncts) {
            boolean stays = ScanSpec.termsIn(conjunct) > cap || (anyChecked && Exprs.canFail(conjunct));
            (stays ? checked : pushed).add(conjunct);
        }
        checked.sort(Comparator.comparing(Exprs::canFail));
        List<ScanSpec.BloomPredicate> bloomPredicates = Stream.concat(
                        whole.bloomPredicates().stream(), lists.stream().map(CappedScan::bloomPredicateOf))
                .toList();
        var scan = new ScanSpec(whole.columns(), Exprs.and(pushed), List.of(), bloomPredicates, whole.output());
        return new CappedScan(target, scan, batched, Exprs.and(checked));
    }

    private static Optional<Listed> asList(Expr conjunct) {
        if (!(conjunct instanceof Expr.Call call
                && call.op() == Op.IN
                && Exprs.withoutWidening(call.arg(0)) instanceof Expr.Ref column
                && !column.type().isArray())) {
            return Optional.empty();
        }
        // Equal values, such as 0 and -0, would give their rows twice if they fell in two batches.
        SortedSet<Object> distinct = new TreeSet<>(Values::compare);
        for (Expr item : call.args().subList(1, call.args().size())) {
            if (!(item instanceof Expr.Literal literal)) {
                return Optional.empty();
            }
            if (literal.value() != null) {
                distinct.add(literal.value());
            }
        }
        Vector values = OpenFragment.narrow(Vector.of(call.arg(0).type(), List.copyOf(distinct)), column.type());
        return Optional.of(new Listed(conjunct, new ScanSpec.Terms(column.index(), values)));
    }

    private static ScanSpec.BloomPredicate bloomPredicateOf(Listed list) {
        BloomFilter filter = new BloomFilter(list.terms.values().size());
        filter.addAll(list.terms.values());
        return new ScanSpec.BloomPredicate(list.terms.column(), filter);
    }

    CappedScan withFirstFilter(UnaryOperator<BloomFilter> change) {
        List<ScanSpec.BloomPredicate> all = new ArrayList<>(scan.bloomPredicates());
        all.set(
                0,
                new ScanSpec.BloomPredicate(
                        all.getFirst().column(), change.apply(all.getFirst().filter())));
        return new CappedScan(target, scan.withBloomPredicates(all), batched, check);
    }

    /** @param terms none of them longer than the cap */
    Scanner scanner(ShardStore store, List<ScanSpec.Terms> terms) {
        ScanSpec spec = scan.withTerms(terms);
        return check.equals(Expr.TRUE)
                ? RoutedScanner.of(store, target, spec)
                : new CheckingScanner(spec, check, wider -> RoutedScanner.of(store, target, wider));
    }
}
