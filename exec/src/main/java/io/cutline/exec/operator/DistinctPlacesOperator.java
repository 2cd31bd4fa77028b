package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.Step;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/** Keeps a bit for each place, in blocks, since a key batch has only a stretch of the places. */
final class DistinctPlacesOperator extends Operator {
    private static final int BLOCK_PLACES = Batch.TARGET_ROWS;
    private static final int BLOCK_WORDS = BLOCK_PLACES / Long.SIZE;

    private final int column;
    private final boolean asWords;
    private final boolean fromWords;
    private final Memory memory;
    private final Runnable checkpoint;
    private long[][] blocks = {};

    /** An outer join may have made one. */
    private boolean anyNull;

    DistinctPlacesOperator(Step.DistinctPlaces step, Context context, Sink next) {
        super(next);
        column = step.column();
        asWords = step.asWords();
        fromWords = step.fromWords();
        memory = context.memory().part();
        checkpoint = context.checkpoint();
    }

    @Override
    public boolean accept(Batch rows) {
        LongVector places = (LongVector) rows.column(column);
        long[] values = places.values();
        if (fromWords) {
            addWords(values, ((LongVector) rows.column(1)).values());
            return true;
        }
        for (int row = 0; row < values.length; row++) {
            if (places.isNull(row)) {
                anyNull = true;
            } else {
                int place = (int) values[row];
                blockAt(place / BLOCK_PLACES)[place % BLOCK_PLACES / Long.SIZE] |= 1L << place;
            }
        }
        return true;
    }

    private void addWords(long[] numbers, long[] bits) {
        for (int row = 0; row < numbers.length; row++) {
            int word = (int) numbers[row];
            blockAt(word / BLOCK_WORDS)[word % BLOCK_WORDS] |= bits[row];
        }
    }

    private long[] blockAt(int index) {
        if (index >= blocks.length || blocks[index] == null) {
            memory.add(BLOCK_PLACES / Byte.SIZE);
            blocks = ArrayUtil.grow(blocks, index + 1);
            blocks[index] = new long[BLOCK_WORDS];
        }
        return blocks[index];
    }

    @Override
    public void finish() {
        if (asWords) {
            passWords();
        } else {
            passPlaces();
        }
        memory.close();
        next.finish();
    }

    private void passWords() {
        VectorBuilder numbers = new VectorBuilder(Type.INTEGER, blocks.length);
        VectorBuilder bits = new VectorBuilder(Type.BIGINT, blocks.length);
        for (int index = 0; index < blocks.length; index++) {
            for (int word = 0; blocks[index] != null && word < blocks[index].length; word++) {
                if (blocks[index][word] != 0) {
                    numbers.addLong((long) index * blocks[index].length + word);
                    bits.addLong(blocks[index][word]);
                }
            }
        }
        pass(new Batch(bits.size(), List.of(numbers.build(), bits.build())));
    }

    private void passPlaces() {
        boolean wanted = !anyNull || pass(Batches.nulls(List.of(Type.INTEGER), 1));
        long[] places = new long[blocks.length == 0 ? 0 : Batch.TARGET_ROWS + BLOCK_PLACES];
        int count = 0;
        for (int index = 0; index < blocks.length && wanted; index++) {
            for (int word = 0; blocks[index] != null && word < blocks[index].length; word++) {
                long first = (long) index * BLOCK_PLACES + (long) word * Long.SIZE;
                for (long bits = blocks[index][word]; bits != 0; bits &= bits - 1) {
                    places[count++] = first + Long.numberOfTrailingZeros(bits);
                }
            }
            if (count >= Batch.TARGET_ROWS || index == blocks.length - 1) {
                checkpoint.run();
                wanted = pass(
                        new Batch(count, List.of(new LongVector(Type.INTEGER, Arrays.copyOf(places, count), null))));
                count = 0;
            }
        }
    }
}
