package io.cutline.shard.scan;

import io.cutline.core.data.Type;
import io.cutline.shard.Scanner;
import io.cutline.shard.slab.KeyIds;
import io.cutline.shard.slab.TagTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Takes the rows of slabs through any further joins, and gives them to a sink with their tags. For one thread. */
final class SlabOutput {
    record Further(TagTable table, boolean keepsUnmatched) {}

    private final SlabQuery query;
    private final Scanner.Rows sink;
    private final BatchBuilder page;
    private final List<Stage> stages = new ArrayList<>();

    // Each is null unless the output has it.
    private final int[] firstTags;
    private final int[] keyIds;

    SlabOutput(SlabQuery query, KeyIds ids, List<Further> further, Scanner.Rows sink) {
        this.query = query;
        this.sink = sink;
        firstTags = query.tags().contains(0) ? new int[Scan.RUN_ROWS] : null;
        keyIds = query.tags().contains(SlabQuery.KEY) ? new int[Scan.RUN_ROWS] : null;
        further.forEach(join -> stages.add(new Stage(join, stages.size())));
        List<GivenCodes> given = new ArrayList<>();
        for (int join : query.tags()) {
            if (join == SlabQuery.STORED) {
                given.add(null);
            } else if (join == SlabQuery.KEY) {
                given.add(
                        new GivenCodes(query.output().get(given.size()).column().type(), keyIds, ids, false));
            } else {
                int[] tags = join == 0 ? firstTags : stages.getLast().tags[join];
                given.add(new GivenCodes(
                        Type.INTEGER,
                        tags,
                        null,
                        join > 0 && further.get(join - 1).keepsUnmatched()));
            }
        }
        page = new BatchBuilder(query.output(), given, sink.memory());
    }

    /** As {@link SlabScan.Matches}. */
    boolean add(SlabRows source, int[] rows, int[] handles, int count) {
        return pass(0, source, rows, new int[][] {handles}, count);
    }

    /** @param tags by join. Those of the first are still its handles */
    private boolean pass(int stage, SlabRows source, int[] rows, int[][] tags, int count) {
        if (stage < stages.size()) {
            return stages.get(stage).join(source, rows, tags, count);
        }
        return give(source, rows, tags[0], query.oneRowEach() ? source.wanted.keepFirsts(rows, tags[0], count) : count);
    }

    /** For an output that has only the tags of the first join. */
    boolean addMembers(SlabRows source, int[] handles) {
        for (int from = 0; from < handles.length; from += Scan.RUN_ROWS) {
            int[] some = Arrays.copyOfRange(handles, from, Math.min(handles.length, from + Scan.RUN_ROWS));
            if (!give(source, new int[some.length], some, some.length)) {
                return false;
            }
        }
        return true;
    }

    private boolean give(SlabRows source, int[] rows, int[] handles, int count) {
        if (firstTags != null) {
            source.wanted.readTags(handles, count, query.givesPlaces(), firstTags);
        }
        if (keyIds != null) {
            source.wanted.readIds(handles, count, keyIds);
        }
        return page.addAll(source, rows, count, sink::accept);
    }

    /** Gives the rows that it holds, and says whether the sink wants more. */
    boolean flush() {
        return page.rows() == 0 || sink.accept(page.build());
    }

    /** One further join. */
    private final class Stage {
        private final Further join;
        private final int number;
        private final long[] positions = new long[Scan.RUN_ROWS];
        private final int[] found = new int[Scan.RUN_ROWS];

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
            table.read(source.slab, source.rows, given, count, positions, picked, found);
            int[] own = tags[number + 1];
            int always = join.keepsUnmatched() ? 1 : 0;
            int kept = 0;
            for (int i = 0; i < count; i++) {
                picked[kept] = i;
                own[kept] = found[i];
                kept += ~found[i] >>> 31 | always;
            }
            size = kept;
            boolean more = passOn(source, given, earlierTags);
            for (int i = 0; more && table.hasRepeats() && i < count; i++) {
                int row = i;
                more = found[i] == TagTable.NO_TAG
                        || table.laterTags(positions[i], tag -> {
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
