package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An aggregate over each row's frame, by a segment tree of partial states, as in Leis and others' "Efficient Processing of Window
 * Functions in Analytical SQL Queries". So any aggregate serves, no value is ever taken back, and a frame costs the logarithm of its size.
 */
final class FrameAggregate {
    private static final int FAN_OUT = 8;

    /** The values that {@code array_agg} may gather for one batch, unless one frame has more. */
    private static final Knob MOST_GATHERED = new Knob("frame_aggregate.most_gathered", 1 << 15, 2);

    private final AggregateCall call;
    private final WindowCall.Frame frame;
    private final WindowRows rows;
    private final Context context;

    /** The call's columns. Then, once a frame needs them, the states of every eight of those rows, of every eight states, and so on. */
    private final List<Batch> levels = new ArrayList<>();

    /** How many frames, or rows, it works on at once. One long number may be in the sum of every frame. */
    private final int most;

    FrameAggregate(AggregateCall call, WindowCall.Frame frame, WindowRows rows, Context context) {
        this.call = call.moved(call.columns()::indexOf);
        this.frame = frame;
        this.rows = rows;
        this.context = context;
        levels.add(Batches.columns(rows.batch(), call.columns()));
        long widest = levels.getFirst().columns().stream()
                .filter(column -> column.type().storage() == Type.Storage.OBJECT)
                .flatMapToLong(column ->
                        IntStream.range(0, column.size()).mapToLong(row -> ObjectVector.widthOf(column.get(row))))
                .max()
                .orElse(0);
        most = Math.clamp(Batch.TARGET_BYTES / (4 * widest + 1), 1, Batch.TARGET_ROWS);
    }

    /** Its states would be as large as its rows, so it has no tree. */
    private boolean gathers() {
        return call.kind() == AggregateCall.Kind.ARRAY_AGG;
    }

    int endOfBatch(int from, int latest) {
        int to = Math.min(latest, from + most);
        long gathered = 0;
        int[] last = null;
        for (int row = from; row < to && gathers(); row++) {
            int[] ranges = rows.frame(frame, row);
            if (!Arrays.equals(ranges, last)) {
                gathered += IntStream.range(0, WindowRows.RANGES_PER_FRAME)
                        .map(i -> ranges[2 * i + 1] - ranges[2 * i])
                        .sum();
                if (gathered > MOST_GATHERED.value() && row > from) {
                    return row;
                }
            }
            last = ranges;
        }
        return to;
    }

    /** Each frame is a group of one accumulator. Neighbours that have the same frame share it. */
    Vector values(int from, int to, Memory memory) {
        List<int[]> frames = new ArrayList<>();
        int[] frameOf = new int[to - from];
        for (int row = from; row < to; row++) {
            int[] ranges = rows.frame(frame, row);
            if (frames.isEmpty() || !Arrays.equals(ranges, frames.getLast())) {
                frames.add(ranges);
            }
            frameOf[row - from] = frames.size() - 1;
        }
        Sums sums = new Sums(frames.size(), memory.part());
        for (int i = 0; i < WindowRows.RANGES_PER_FRAME; i++) {
            int at = 2 * i;
            sums.addByTree(
                    0,
                    frames.stream().mapToInt(ranges -> ranges[at]).toArray(),
                    frames.stream().mapToInt(ranges -> ranges[at + 1]).toArray());
        }
        return sums.accumulator.result(frames.size()).gather(frameOf, frameOf.length);
    }

    private Batch level(int number) {
        if (number == levels.size()) {
            int below = levels.getLast().rows();
            RowCollector states = new RowCollector(context.memory());
            for (int from = 0; from < below; from += most * FAN_OUT) {
                int[] starts = IntStream.iterate(from, start -> start + FAN_OUT)
                        .limit(Math.ceilDiv(Math.min(most * FAN_OUT, below - from), FAN_OUT))
                        .toArray();
                try (Memory memory = context.memory().part()) {
                    Sums sums = new Sums(starts.length, memory);
                    sums.add(
                            number - 1,
                            starts,
                            IntStream.of(starts)
                                    .map(start -> Math.min(below, start + FAN_OUT))
                                    .toArray());
                    states.accept(new Batch(starts.length, sums.accumulator.state(starts.length)));
                }
            }
            levels.add(states.drain(Batches.types(states.batches().getFirst())));
        }
        return levels.get(number);
    }

    /** The aggregate so far of each of some groups. Each method takes one range for each group. */
    private final class Sums {
        private final Accumulator accumulator = Accumulator.of(call, Batches.types(levels.getFirst()));
        private final int groupCount;
        private final Memory memory;

        Sums(int groupCount, Memory memory) {
            this.groupCount = groupCount;
            this.memory = memory;
        }

        /** Takes the ends of each range from this level, and what lies between from those above. */
        void addByTree(int level, int[] starts, int[] ends) {
            int[] firstEnds = ends.clone();
            int[] lastStarts = ends.clone();
            int[] startsAbove = new int[groupCount];
            int[] endsAbove = new int[groupCount];
            boolean climbs = false;
            for (int group = 0; group < groupCount && !gathers(); group++) {
                if (ends[group] - starts[group] >= 2 * FAN_OUT) {
                    startsAbove[group] = Math.ceilDiv(starts[group], FAN_OUT);
                    endsAbove[group] = ends[group] / FAN_OUT;
                    firstEnds[group] = startsAbove[group] * FAN_OUT;
                    lastStarts[group] = endsAbove[group] * FAN_OUT;
                    climbs = true;
                }
            }
            add(level, starts, firstEnds);
            if (climbs) {
                addByTree(level + 1, startsAbove, endsAbove);
                add(level, lastStarts, ends);
            }
        }

        void add(int level, int[] starts, int[] ends) {
            Batch source = level(level);
            int[] picked = new int[most];
            int[] groups = new int[picked.length];
            int count = 0;
            for (int group = 0; group < groupCount; group++) {
                for (int row = starts[group]; row < ends[group]; row++) {
                    picked[count] = row;
                    groups[count++] = group;
                    if (count == picked.length) {
                        feed(level, source.gather(picked, count), groups);
                        count = 0;
                    }
                }
            }
            feed(level, source.gather(picked, count), groups);
        }

        private void feed(int level, Batch input, int[] groups) {
            context.checkpoint().run();
            if (level == 0) {
                accumulator.add(input, groups, groupCount);
            } else {
                accumulator.merge(input.columns(), groups, groupCount);
            }
            memory.set(accumulator.sizeInBytes());
        }
    }
}
