package io.cutline.shard.numbering;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.numbering.OrderedColumns.Ordered;
import io.cutline.shard.scan.PartScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** A filter that is ANDs and ORs of conditions on one column each. Each is tried once on each of its column's values, and never on a row. */
sealed interface SlotFilter {
    /** Each costs a pass over a bitmap, and an OR two more. */
    int MOST_CONDITIONS = 32;

    /** On one shard, for one thread. */
    interface Test {
        /** Clears the bits of the slots that do not pass. */
        void keep(SparseBits slots);

        /** Those of some rising places among these slots that pass. */
        int[] passing(int[] slots, int[] places);
    }

    /** Empty if a column is not to be had in the slots' order. */
    Optional<Test> bind(NumberedReader reader, MemoryAccount memory);

    Stream<OnColumn> conditions();

    /** Empty for any other filter, and for one that may fail, since it would meet values that no visible row has. */
    static Optional<SlotFilter> of(Expr filter, List<Column> columns, PartScan scan) {
        return Exprs.canFail(filter)
                ? Optional.empty()
                : allOf(filter, columns, scan).filter(made -> made.conditions().count() <= MOST_CONDITIONS);
    }

    private static Optional<SlotFilter> allOf(Expr filter, List<Column> columns, PartScan scan) {
        return each(Exprs.conjuncts(filter), conjunct -> ofConjunct(conjunct, columns, scan))
                .map(AllOf::new);
    }

    private static Optional<SlotFilter> ofConjunct(Expr conjunct, List<Column> columns, PartScan scan) {
        BitSet used = Exprs.columns(conjunct);
        if (used.cardinality() == 1) {
            return Optional.of(columns.get(used.nextSetBit(0)))
                    .filter(column -> Numberings.canNumber(column) && !column.equals(Column.ID))
                    .map(column -> OnColumn.of(column, conjunct, scan));
        }
        return conjunct instanceof Expr.Call call && call.op() == Op.OR
                ? each(call.args(), alternative -> allOf(alternative, columns, scan))
                        .map(AnyOf::new)
                : Optional.empty();
    }

    /** Empty if any is. */
    private static <T, R> Optional<List<R>> each(List<T> items, Function<T, Optional<R>> make) {
        List<R> made = new ArrayList<>();
        for (T item : items) {
            Optional<R> one = items.size() > MOST_CONDITIONS ? Optional.empty() : make.apply(item);
            if (one.isEmpty()) {
                return Optional.empty();
            }
            made.add(one.get());
        }
        return Optional.of(made);
    }

    /** @param picksValues whether it names the values that pass, and is no range or the like */
    record OnColumn(Column column, boolean picksValues, BiFunction<ValueTable, MemoryAccount, BitSet> passing)
            implements SlotFilter {
        static OnColumn of(Column column, Expr condition, PartScan scan) {
            Optional<PartScan.Passing> known = scan.valuesPassing(condition);
            if (known.isPresent()) {
                return new OnColumn(column, known.get().isList(), (values, _) -> values.codesOf(known.get()));
            }
            Evaluator evaluator = Evaluator.compile(Exprs.remap(condition, _ -> 0));
            return new OnColumn(column, false, (values, memory) -> tryEach(evaluator, values, new Scratch(memory)));
        }

        private static BitSet tryEach(Evaluator condition, ValueTable values, Scratch scratch) {
            BitSet passing = new BitSet();
            for (int from = 0, size = values.size(); from < size; from += Batch.TARGET_ROWS) {
                int[] passed = new int[Math.min(Batch.TARGET_ROWS, size - from)];
                Batch some = new Batch(passed.length, List.of(values.values(from, from + passed.length)));
                for (int i = condition.select(some, passed, scratch) - 1; i >= 0; i--) {
                    passing.set(from + passed[i]);
                }
            }
            return passing;
        }

        @Override
        public Optional<Test> bind(NumberedReader reader, MemoryAccount memory) {
            return reader.numbering().columns().get(column, reader).map(ordered -> on(ordered, memory));
        }

        private Test on(Ordered ordered, MemoryAccount memory) {
            PassingCodes codes = new PassingCodes(passing.apply(ordered.values(), memory));
            return new Test() {
                @Override
                public void keep(SparseBits slots) {
                    Effort.spend((long) Long.SIZE * slots.chunks());
                    ordered.planes().keep(codes, slots);
                }

                @Override
                public int[] passing(int[] slots, int[] places) {
                    // The codes are fetched in a loop of their own, where the cache misses overlap.
                    int[] found = new int[places.length];
                    for (int i = 0; i < places.length; i++) {
                        found[i] = ordered.planes().get(slots[places[i]]);
                    }
                    int kept = 0;
                    for (int i = 0; i < places.length; i++) {
                        if (codes.has(found[i])) {
                            found[kept++] = places[i];
                        }
                    }
                    return Arrays.copyOf(found, kept);
                }
            };
        }

        @Override
        public Stream<OnColumn> conditions() {
            return Stream.of(this);
        }
    }

    record AllOf(List<SlotFilter> filters) implements SlotFilter {
        /** The columns of the order go first, and in that order, since they rule out whole zones. */
        @Override
        public Optional<Test> bind(NumberedReader reader, MemoryAccount memory) {
            List<Column> order = reader.numbering().epoch().order();
            List<SlotFilter> ranked = new ArrayList<>(filters);
            ranked.sort((one, other) -> Integer.compare(rank(one, order), rank(other, order)));
            return each(ranked, filter -> filter.bind(reader, memory)).map(tests -> new Test() {
                @Override
                public void keep(SparseBits slots) {
                    tests.forEach(test -> test.keep(slots));
                }

                @Override
                public int[] passing(int[] slots, int[] places) {
                    int[] left = places;
                    for (Test test : tests) {
                        left = test.passing(slots, left);
                    }
                    return left;
                }
            });
        }

        private static int rank(SlotFilter filter, List<Column> order) {
            if (!(filter instanceof OnColumn condition)) {
                return Integer.MAX_VALUE;
            }
            int place = order.indexOf(condition.column());
            return place >= 0 ? place : order.size() + (condition.picksValues() ? 0 : 1);
        }

        @Override
        public Stream<OnColumn> conditions() {
            return filters.stream().flatMap(SlotFilter::conditions);
        }
    }

    record AnyOf(List<SlotFilter> filters) implements SlotFilter {
        @Override
        public Optional<Test> bind(NumberedReader reader, MemoryAccount memory) {
            return each(filters, filter -> filter.bind(reader, memory)).map(tests -> new Test() {
                @Override
                public void keep(SparseBits slots) {
                    SparseBits any = new SparseBits();
                    SparseBits some = new SparseBits();
                    any.reset(slots.chunks() * Long.SIZE);
                    for (Test test : tests) {
                        some.copyFrom(slots);
                        test.keep(some);
                        some.forEachFrom(0, any::add);
                    }
                    slots.copyFrom(any);
                }

                @Override
                public int[] passing(int[] slots, int[] places) {
                    BitSet any = new BitSet();
                    tests.forEach(
                            test -> Arrays.stream(test.passing(slots, places)).forEach(any::set));
                    return any.stream().toArray();
                }
            });
        }

        @Override
        public Stream<OnColumn> conditions() {
            return filters.stream().flatMap(SlotFilter::conditions);
        }
    }
}
