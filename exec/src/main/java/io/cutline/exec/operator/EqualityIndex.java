package io.cutline.exec.operator;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.Equality;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** For a join without keys, finds the rows of a table that meet any of some equalities, by a hash table for each. For one thread. */
final class EqualityIndex implements PairIndex {

    /** @param values each beside the number of the table's row that has it */
    private record Lookup(Type type, JoinTable values, Evaluator ofInput) {}

    private final List<Lookup> lookups;
    private final Context context;
    private final Memory inputMemory;

    /** For each of the table's rows, the last search that gave it. */
    private final long[] givenIn;

    private List<Vector> input = List.of();

    // Where the present search has got to.
    private long search;
    private int alternative;
    private int[] chains;
    private int chain;
    private int entry;

    private EqualityIndex(List<Lookup> lookups, int rows, Context context) {
        this.lookups = lookups;
        this.context = context;
        inputMemory = context.memory().part();
        givenIn = new long[rows];
    }

    /** Empty if there is no room. It leaves the context's memory charged either way. */
    static Optional<PairIndex> of(Batch table, List<Equality> alternatives, Context context) {
        List<Lookup> lookups = new ArrayList<>();
        for (Equality equality : alternatives) {
            Optional<Lookup> lookup = lookupOf(table, equality, context.part());
            if (lookup.isEmpty()) {
                return Optional.empty();
            }
            lookups.add(lookup.get());
        }
        return context.memory().tryKeep((long) Long.BYTES * table.rows())
                ? Optional.of(new EqualityIndex(lookups, table.rows(), context))
                : Optional.empty();
    }

    private static Optional<Lookup> lookupOf(Batch table, Equality equality, Context context) {
        Type type = equality.table().type().isArray()
                ? equality.input().type()
                : equality.table().type();
        Evaluator ofTable = Evaluator.compile(equality.table());
        List<Batch> pieces = new ArrayList<>();
        int[] rowsDone = {0};
        boolean fits = context.emit(table, some -> {
            try (Memory held = context.memory().part()) {
                Vector column = ofTable.evaluate(some, context.account(held));
                List<Batch> values = column.type() == type
                        ? List.of(new Batch(some.rows(), List.of(column)))
                        : IntStream.range(0, some.rows())
                                .mapToObj(row -> valuesAt(column, row, type))
                                .toList();
                long more = values.stream()
                        .mapToLong(each -> JoinTable.sizeInBytes(each, 1))
                        .sum();
                if (!context.memory().tryKeep(context.memory().used() + more)) {
                    return false;
                }
                int[] owners = IntStream.range(0, some.rows())
                        .flatMap(row -> IntStream.generate(() -> rowsDone[0] + row)
                                .limit(
                                        column.type() == type
                                                ? 1
                                                : values.get(row).rows()))
                        .toArray();
                rowsDone[0] += some.rows();
                return pieces.add(Batches.beside(
                        Batch.concat(List.of(type), values),
                        new Batch(owners.length, List.of(Batches.asNumbers(owners)))));
            }
        });
        if (!fits) {
            return Optional.empty();
        }
        Batch values = Batches.drain(List.of(type, Type.INTEGER), pieces);
        return Optional.of(new Lookup(
                type,
                JoinTable.of(values, List.of(new BuildKey(0, false)), context),
                Evaluator.compile(equality.input())));
    }

    /** The value itself, or its elements if those have the type. */
    private static Batch valuesAt(Vector column, int row, Type type) {
        Vector values = column.type() == type
                ? column.gather(new int[] {row}, 1)
                : column.get(row) instanceof SqlArray array ? array.elements() : Vector.of(type, List.of());
        return new Batch(values.size(), List.of(values));
    }

    @Override
    public void lookFor(Batch batch) {
        inputMemory.set(0);
        input = lookups.stream()
                .map(lookup -> lookup.ofInput().evaluate(batch, context.account(inputMemory)))
                .toList();
    }

    @Override
    public int first(int inputRow, int firstOfKey) {
        search++;
        begin(0, inputRow);
        return next(inputRow, firstOfKey, -1);
    }

    private void begin(int number, int inputRow) {
        Lookup lookup = lookups.get(number);
        alternative = number;
        chains = lookup.values().firstMatches(valuesAt(input.get(number), inputRow, lookup.type()));
        chain = 0;
        entry = -1;
    }

    @Override
    public int next(int inputRow, int firstOfKey, int tableRow) {
        while (true) {
            Effort.step();
            if (entry >= 0) {
                JoinTable values = lookups.get(alternative).values();
                int row = (int) ((LongVector) values.rows().column(1)).values()[entry];
                entry = values.nextMatch(entry);
                if (givenIn[row] != search) {
                    givenIn[row] = search;
                    return row;
                }
            } else if (chain < chains.length) {
                entry = chains[chain++];
            } else if (alternative + 1 < lookups.size()) {
                begin(alternative + 1, inputRow);
            } else {
                return -1;
            }
        }
    }
}
