package io.cutline.joinindex.scan;

import io.cutline.core.data.Type;
import io.cutline.shard.Scanner;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.scan.BatchBuilder;
import io.cutline.shard.scan.GivenCodes;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.List;

/** Gives the rows of slabs to a sink, with their tags. For one thread. */
final class SlabOutput {
    private final SlabQuery query;
    private final Scanner.Rows sink;
    private final BatchBuilder page;

    // Each is null unless the output has it.
    private final int[] firstTags;
    private final int[] keyIds;

    SlabOutput(SlabQuery query, KeyIds ids, FurtherJoins further, Scanner.Rows sink) {
        this.query = query;
        this.sink = sink;
        firstTags = query.tags().contains(0) ? new int[Scan.RUN_ROWS] : null;
        keyIds = query.tags().contains(SlabQuery.KEY) ? new int[Scan.RUN_ROWS] : null;
        List<GivenCodes> given = new ArrayList<>();
        for (int join : query.tags()) {
            if (join == SlabQuery.STORED) {
                given.add(null);
            } else if (join == SlabQuery.KEY) {
                given.add(
                        new GivenCodes(query.output().get(given.size()).column().type(), keyIds, ids, false));
            } else {
                int[] tags = join == 0 ? firstTags : further.tags(join);
                given.add(new GivenCodes(Type.INTEGER, tags, null, join > 0 && further.keepsUnmatched(join)));
            }
        }
        page = new BatchBuilder(query.output(), given, sink.memory());
    }

    /** As {@link SlabScan.Matches}, for rows that have been through the further joins. */
    boolean add(SlabRows source, int[] rows, int[] handles, int count) {
        return give(source, rows, handles, query.oneRowEach() ? source.wanted.keepFirsts(rows, handles, count) : count);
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
}
