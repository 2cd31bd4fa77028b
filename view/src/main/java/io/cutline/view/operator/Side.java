package io.cutline.view.operator;

import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.plan.logical.Plan;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** One input of a join: its changes by key, and such of its rows as are kept. */
final class Side {
    /** Never changed. */
    static final Bag NO_ROWS = new Bag();

    final Keys keys;
    private final Plan plan;
    private final View view;

    /** Whether equal rows are fetched as one with a count, which is all that a semi or anti join without a residual needs. */
    private final boolean counted;

    private final Memory memory;
    private final Map<Object, Bag> kept = new HashMap<>();
    private long bytes;

    private KeyBits bits = new KeyBits(0);

    Side(Plan plan, Keys keys, boolean counted, Views views) {
        this.plan = plan;
        this.keys = keys;
        this.counted = counted;
        view = views.of(plan);
        memory = views.memory().part();
    }

    /** Moves to the pass's cut, and gives the changes under each key, unless they cancel. */
    Map<Object, Bag> changes(Expr wanted, Pass pass) {
        return byKey(view.advance(pass, new Interest(wanted)), _ -> true, pass);
    }

    /**
     * The same, under the keys that the other side had at the old cut. Most changes to a large side are under none. Under a key
     * that is new there, this side is fetched as it is now, and how it got there does not matter.
     */
    Map<Object, Bag> changesThatMatch(Side other, Expr wanted, Pass pass) {
        Optional<Interest.BloomPredicate> bloomPredicate = keys.columns().size() == 1
                ? Optional.of(new Interest.BloomPredicate(keys.columns().getFirst(), other.bits))
                : Optional.empty();
        return byKey(view.advance(pass, new Interest(wanted, bloomPredicate)), other.kept::containsKey, pass);
    }

    private Map<Object, Bag> byKey(List<Changes> pieces, Predicate<Object> interesting, Pass pass) {
        Map<Object, Bag> byKey = new HashMap<>();
        for (Changes changes : pieces) {
            int taken = 0;
            for (int row = 0; row < changes.size(); row++) {
                Object key = keys.of(changes.rows(), row);
                if (interesting.test(key)) {
                    byKey.computeIfAbsent(key, _ -> new Bag()).add(changes.row(row), changes.weights()[row]);
                    taken++;
                }
            }
            pass.handle(taken);
        }
        byKey.values().removeIf(Bag::isEmpty);
        return byKey;
    }

    /** Runs a plan that gives some of this side's rows. */
    Map<Object, Bag> fetch(Plan some, Pass pass) {
        List<Integer> all = Rewrites.positions(plan.types().size());
        List<Changes> rows = counted
                ? pass.run(new Plan.Aggregate(some, all, List.of(Rewrites.countRows()))).stream()
                        .map(Changes::ofWeighted)
                        .toList()
                : pass.run(some).stream().map(Changes::appearing).toList();
        return byKey(rows, key -> key != Keys.Special.UNMATCHABLE, pass);
    }

    /** The rows that have these values in their key columns, and may be wanted. */
    Map<Object, Bag> fetch(Collection<List<Object>> values, Expr wanted, Pass pass) {
        return values.isEmpty()
                ? Map.of()
                : fetch(Rewrites.withKeys(Rewrites.filtered(plan, wanted), keys.columns(), values), pass);
    }

    Map<Object, Bag> kept() {
        return kept;
    }

    void keep(Map<Object, Bag> changes) {
        changes.forEach((key, change) -> {
            if (key != Keys.Special.UNMATCHABLE) {
                Bag rows = kept.computeIfAbsent(key, _ -> new Bag());
                bits.add(key);
                bytes -= rows.sizeInBytes();
                rows.add(change, 1);
                bytes += rows.sizeInBytes();
                if (rows.isEmpty()) {
                    kept.remove(key);
                }
            }
        });
        if (bits.isCrowded()) {
            bits = new KeyBits(kept.size());
            kept.keySet().forEach(bits::add);
        }
        memory.set(bytes);
    }

    void forget(Object key) {
        Bag rows = kept.remove(key);
        bytes -= rows == null ? 0 : rows.sizeInBytes();
    }
}
