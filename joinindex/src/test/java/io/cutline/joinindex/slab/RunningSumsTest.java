package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.knob.Tuning;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.ColumnSource;
import io.cutline.shard.column.PartColumns;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunningSumsTest {
    private final RandomGenerator random = new SplittableRandom(1);

    /** Cached columns take all but a sixteenth of what the projections have. */
    @Test
    void aSlabThatIsRewrittenOnAFullNodeKeepsItsSums() {
        try (ModelledSlabs model = new ModelledSlabs(random, 400, 8, 4, 4000)) {
            long others = fillAllBut(model, 17);
            mergeAll(model);

            assertThat(sectionsUsed(model)).isPositive();
            model.pool.release(others);
        }
    }

    @Test
    void sumsThatHadNoRoomAreMadeOnceThereIsSome() {
        try (ModelledSlabs model = new ModelledSlabs(random, 400, 8, 4, 4000)) {
            long others = fillAllBut(model, 64);
            mergeAll(model);
            model.aid(() -> {});
            assertThat(sectionsUsed(model)).isZero();
            assertThat(model.slabs.have(model.aids)).as("nothing is due").isTrue();

            model.pool.release(others);
            assertThat(model.slabs.have(model.aids)).isFalse();
            model.aid(() -> {});

            assertThat(model.slabs.have(model.aids)).isTrue();
            assertThat(sectionsUsed(model)).isPositive();
        }
    }

    @Test
    void sumsGiveWayAtOnceWhileColumnsAreShortOnAFullNodeAndThenReturn() {
        try (ModelledSlabs model = new ModelledSlabs(random, 400, 8, 4, 4000)) {
            model.aid(() -> {});
            loseColumnsInUse(model.cache);
            assertThat(model.slabs.have(model.aids)).as("with room to spare").isTrue();

            long others = fillAllBut(model, 17);
            assertThat(model.slabs.have(model.aids)).isFalse();
            model.aid(() -> {});
            assertThat(sectionsUsed(model)).isZero();
            assertThat(model.slabs.have(model.aids)).isTrue();

            IntStream.range(0, 60).forEach(_ -> model.cache.advance());
            model.aid(() -> {});
            assertThat(sectionsUsed(model)).isPositive();
            model.pool.release(others);
        }
    }

    private static void loseColumnsInUse(ColumnCache cache) {
        int rows = 1 << 18;
        ColumnSource segment = new ColumnSource() {
            @Override
            public int rows() {
                return rows;
            }

            @Override
            public boolean isSealed() {
                return true;
            }

            @Override
            public boolean load(Column column, int upTo, Codes.Builder into) {
                new SplittableRandom(0).longs(upTo - into.size()).forEach(into::add);
                return true;
            }
        };
        var field = cache.field(new UUID(2, 2), new Column("other", Type.BIGINT));
        cache.chargeProjections(cache.budgetBytes());
        for (int column = 0; column < 256 && !cache.isShort(); column++) {
            new PartColumns(cache, segment).get(field).codes(rows);
        }
        cache.chargeProjections(-cache.budgetBytes());
        assertThat(cache.isShort()).isTrue();
    }

    @Test
    void sumsOfAnyWidthAreExact() {
        for (int bits = 0; bits <= 40; bits += 4) {
            try (ModelledSlabs model = new ModelledSlabs(random, 100, 2, 1, 1)) {
                model.amountUnit = 1L << bits;
                IntStream.range(0, 3000).forEach(_ -> model.write(random));
                mergeAll(model);

                assertThat(sectionsUsed(model)).isPositive();
            }
        }
    }

    /** Its rows stay in their slab, after all the cells. */
    @Test
    void aBusyKeyWhoseMemberHasLeftItsSlabIsASection() {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(
                        Map.of("slabs.most_rows_of_moved_key", 2, "cells.least_rows_of_section", 8), _ -> false));
                ModelledSlabs model = new ModelledSlabs(random, 100, 8, 4, 8000)) {
            IntStream.range(0, 100).forEach(id -> model.origin.set(id, random.nextInt(8)));
            model.follow(() -> {});
            mergeAll(model);

            int keysApart = 0;
            List<SlabImage> images = model.slabs.images();
            for (int slab = 0; slab < model.slabs.homes().orderedSlabs(); slab++) {
                Run run = images.get(slab).slab.run();
                Cells cells = model.slabs.homes().cells(slab).orElseThrow();
                int[] sections = cells.sectionsOf(run);
                for (int slot = cells.start(cells.count()); slot < Long.SIZE * run.blocks(); slot++) {
                    if (run.startOf(slot + 1) - run.startOf(slot) >= 8) {
                        assertThat(sections).containsSequence(slot, slot + 1);
                        keysApart++;
                    }
                }
            }
            images.forEach(SlabImage::close);
            assertThat(keysApart).isPositive();
            assertThat(sectionsUsed(model)).isPositive();
        }
    }

    /** Charges the pool until one part in so many is free, and gives that charge. */
    private static long fillAllBut(ModelledSlabs model, int share) {
        long bytes = model.pool.allowanceBytes() - model.pool.allowanceBytes() / share - model.pool.usedBytes();
        model.pool.record(bytes);
        return bytes;
    }

    private static void mergeAll(ModelledSlabs model) {
        IntStream.range(0, model.slabs.count()).forEach(slab -> model.merge(slab, 0, () -> {}));
    }

    /** In some joins, each of which is checked. */
    private int sectionsUsed(ModelledSlabs model) {
        model.sectionsUsed.set(0);
        IntStream.range(0, 20)
                .forEach(_ -> assertThat(model.check(random, () -> {})).isTrue());
        return model.sectionsUsed.get();
    }
}
