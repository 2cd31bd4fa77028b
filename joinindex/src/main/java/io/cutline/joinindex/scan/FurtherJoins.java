package io.cutline.joinindex.scan;

import io.cutline.joinindex.slab.MaskTest;
import io.cutline.joinindex.slab.SlabView;
import io.cutline.joinindex.slab.TagTable;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.List;

/** Takes the rows of slabs through the joins after the one that drives. For one thread. */
final class FurtherJoins {
    record Further(TagTable table, boolean keepsUnmatched) {}

    private final List<Stage> stages = new ArrayList<>();
    private SlabScan.Matches out;

    FurtherJoins(List<Further> further) {
        further.forEach(join -> stages.add(new Stage(join, stages.size())));
    }

    boolean isEmpty() {
        return stages.isEmpty();
    }

    /** Where a join's tags stand while the rows are passed on. The first of these joins is 1. */
    int[] tags(int join) {
        return stages.getLast().tags[join];
    }

    boolean keepsUnmatched(int join) {
        return stages.get(join - 1).join.keepsUnmatched();
    }

    /** Adds tests that clear some of a run's rows which would find no member. */
    void addPrefilters(SlabView slab, List<MaskTest> tests) {
        for (Stage stage : stages) {
            if (!stage.join.keepsUnmatched()) {
                stage.join.table().prefilter(slab).ifPresent(tests::add);
            }
        }
    }

    SlabScan.Matches into(SlabScan.Matches last) {
        return isEmpty()
                ? last
                : (source, rows, handles, count) -> {
                    out = last;
                    return pass(0, source, rows, new int[][] {handles}, count);
                };
    }

    /** @param tags by join. Those of the first are still its handles */
    private boolean pass(int stage, SlabRows source, int[] rows, int[][] tags, int count) {
        return stage < stages.size()
                ? stages.get(stage).join(source, rows, tags, count)
                : out.accept(source, rows, tags[0], count);
    }

    /** One further join. */
    private final class Stage {
        private final Further join;
        private final int number;
        private final TagTable.Found found = new TagTable.Found(Scan.RUN_ROWS);

        // What it passes on, and which of its own rows each of those is.
        private final int[] picked = new int[Scan.RUN_ROWS];
        private final int[] rows = new int[Scan.RUN_ROWS];
        private final int[][] tags;
        private int size;

        Stage(Further join, int number) {
            this.join = join;
            this.number = number;
            tags = new int[number + 2][Scan.RUN_ROWS];
        }

        boolean join(SlabRows source, int[] given, int[][] earlierTags, int count) {
            TagTable table = join.table();
            int kept = table.read(source.slab, source.rows, given, count, join.keepsUnmatched(), found);
            int[] own = tags[number + 1];
            System.arraycopy(found.picked, 0, picked, 0, kept);
            System.arraycopy(found.tags, 0, own, 0, kept);
            size = kept;
            boolean more = passOn(source, given, earlierTags);
            for (int i = 0; more && table.hasRepeats() && i < kept; i++) {
                int row = found.picked[i];
                more = found.tags[i] == TagTable.NO_TAG
                        || table.laterTags(found.positions[i], tag -> {
                            picked[size] = row;
                            own[size++] = tag;
                            return size < own.length || passOn(source, given, earlierTags);
                        });
            }
            return more && passOn(source, given, earlierTags);
        }

        private boolean passOn(SlabRows source, int[] given, int[][] earlierTags) {
            int count = size;
            size = 0;
            gather(given, count, rows);
            for (int earlier = 0; earlier < earlierTags.length; earlier++) {
                gather(earlierTags[earlier], count, tags[earlier]);
            }
            return count == 0 || pass(number + 1, source, rows, tags, count);
        }

        private void gather(int[] from, int count, int[] into) {
            for (int i = 0; i < count; i++) {
                into[i] = from[picked[i]];
            }
        }
    }
}
