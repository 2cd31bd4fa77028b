package io.cutline.joinindex.build;

import io.cutline.joinindex.slab.LooseRows;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Stored;
import io.cutline.joinindex.slab.Supplement;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a projection's rows more columns where they lie. It reads no key and sorts nothing, and needs room for only those columns
 * twice.
 *
 * @param added no member has their fields
 */
record Widening(Projection projection, List<Stored> added, Crew crew) {
    /** @param all as the slabs are to have them */
    void run(List<Stored> all) {
        Slabs slabs = projection.slabs();
        List<Member> members = projection.members();
        int numbers =
                members.stream().mapToInt(member -> member.number + 1).max().orElse(0);
        boolean done = false;
        try (Supplement supplement = slabs.startWidening(all, added, numbers)) {
            crew.forEach(members.size(), i -> gather(members.get(i), supplement));
            crew.atMost(slabs.loadsAtOnce(null))
                    .forEach(slabs.count(), slab -> slabs.widen(slab, supplement, crew.checkpoint()));
            done = true;
        } finally {
            Map<List<Stored>, List<Stored>> lists = new HashMap<>();
            for (Member member : members) {
                member.endWidening(done, columns -> lists.computeIfAbsent(columns, _ -> columns));
            }
        }
    }

    private void gather(Member member, Supplement into) {
        LooseRows rows = new LooseRows(added);
        Runnable afterSome = () -> {
            crew.checkpoint().run();
            if (Supplement.isEnough(rows)) {
                into.add(rows, crew.checkpoint());
                rows.clear();
            }
        };
        try (PartsReader reader = member.startWidening(added)) {
            for (Part part : reader == null ? List.<Part>of() : reader.parts()) {
                int end = part.rowsThrough(reader.seqNo());
                if (end > 0) {
                    PartRows.copyUnkeyed(member, part, end, rows, afterSome);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        into.add(rows, crew.checkpoint());
    }
}
