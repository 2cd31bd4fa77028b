package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.BuildKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Makes a table of the rows that it is given: in memory if they fit, and otherwise on disk. A table without keys replays them in
 * the order in which they came. Closing it frees the table.
 */
public final class HashBuilder implements Sink, AutoCloseable {
    private final List<Type> types;
    private final List<BuildKey> keys;
    private final Context context;
    private final boolean concise;
    private final List<Batch> held = new ArrayList<>();
    /** Null while the rows fit. */
    private Partitions spilled;

    private BuildSide table;
    private long rowCount;
    private LongConsumer progress = _ -> {};

    public HashBuilder(List<Type> types, List<BuildKey> keys, Context context) {
        this(types, keys, context, false);
    }

    /** @param concise whether to make a {@link ConciseTable} if the keys suit one */
    public HashBuilder(List<Type> types, List<BuildKey> keys, Context context, boolean concise) {
        this.concise = concise;
        this.types = types;
        this.keys = keys;
        this.context = context.part();
    }

    /** The listener is told the count of rows so far, before each batch is taken. It may throw. */
    public void reportTo(LongConsumer listener) {
        progress = listener;
    }

    public long rowCount() {
        return rowCount;
    }

    @Override
    public boolean accept(Batch rows) {
        rowCount += rows.rows();
        progress.accept(rowCount);
        // A concise table is small, and making it takes less than a copy of the rows.
        add(rows, concise ? 2 * rows.sizeInBytes() : JoinTable.sizeInBytes(rows, keys.size()));
        return true;
    }

    @Override
    public boolean takesLargeBatches() {
        return true;
    }

    private void add(Batch rows, long bytes) {
        Memory memory = context.memory();
        if (spilled == null && !memory.trySet(memory.used() + bytes)) {
            memory.set(0);
            spilled = new Partitions(keys.stream().map(BuildKey::column).toList(), 0, context);
            // Reversed, so that each batch can be let go of once it is written.
            Collections.reverse(held);
            while (!held.isEmpty()) {
                context.checkpoint().run();
                spilled.add(held.removeLast());
            }
        }
        if (spilled == null) {
            held.add(rows);
        } else {
            spilled.add(rows);
        }
    }

    @Override
    public void finish() {
        if (concise && spilled == null) {
            List<Batch> rows = List.copyOf(held);
            held.clear();
            Optional<ConciseTable> made =
                    ConciseTable.of(types, rows, keys.getFirst().column(), context.checkpoint());
            context.memory().set(made.map(ConciseTable::sizeInBytes).orElse(0L));
            if (made.isPresent()) {
                table = made.get();
                return;
            }
            rows.forEach(batch -> add(batch, JoinTable.sizeInBytes(batch, keys.size())));
        }
        table = spilled == null
                ? JoinTable.of(Batches.drain(types, held), keys, context)
                : new SpilledTable(types, keys, spilled.runs());
    }

    /** Once it has finished. */
    public BuildSide table() {
        return table;
    }

    @Override
    public void close() {
        if (spilled != null) {
            spilled.close();
        }
        context.memory().close();
    }
}
