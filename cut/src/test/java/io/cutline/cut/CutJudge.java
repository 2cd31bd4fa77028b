package io.cutline.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Judges each cut that a query was given against the true times of the writes. */
final class CutJudge {
    private final CutWorld world;
    private final NavigableMap<Long, Cut> cuts = new TreeMap<>();
    private final List<String> violations = new ArrayList<>();

    CutJudge(CutWorld world) {
        this.world = world;
    }

    /** Notes a cut that claims to hold every write revealed before {@code holdsAllBeforeNanos}. */
    void saw(Cut cut, long holdsAllBeforeNanos) {
        Cut namesake = cuts.putIfAbsent(cut.id(), cut);
        if (namesake != null && !(contains(cut, namesake) && contains(namesake, cut))) {
            violations.add("backwards: two different cuts have the id " + cut.id());
        }
        if (firstRevealedOutside(cut) < holdsAllBeforeNanos) {
            violations.add("stale: cut " + cut.id() + " lacks a write that its age or freshness promised");
        }
        // A query reveals what it reads.
        for (CutWorld.Group group : covered(cut)) {
            if (seqNo(cut, group) >= 0) {
                CutWorld.Write last = group.log().committed().get(seqNo(cut, group));
                last.revealedNanos = Math.min(last.revealedNanos, world.sim.nowNanos());
            }
        }
    }

    List<String> violations() {
        for (Cut cut : cuts.values()) {
            if (firstRevealedOutside(cut) < lastSentInside(cut)) {
                violations.add(
                        "torn: cut " + cut.id() + " holds a write that was sent after one that it lacks was revealed");
            }
            if (!cuts.headMap(cut.id()).values().stream().allMatch(earlier -> contains(cut, earlier))) {
                violations.add("backwards: cut " + cut.id() + " lacks a write of an earlier cut");
            }
        }
        return violations;
    }

    private boolean contains(Cut later, Cut earlier) {
        return covered(later).stream()
                .filter(group -> earlier.indices().containsKey(group.index()))
                .allMatch(group -> seqNo(later, group) >= seqNo(earlier, group));
    }

    private long firstRevealedOutside(Cut cut) {
        return covered(cut).stream()
                .flatMap(group ->
                        group
                                .log()
                                .committed()
                                .subList(
                                        seqNo(cut, group) + 1,
                                        group.log().committed().size())
                                .stream())
                .mapToLong(write -> write.revealedNanos)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private long lastSentInside(Cut cut) {
        return covered(cut).stream()
                .flatMap(group -> group.log().committed().subList(0, seqNo(cut, group) + 1).stream())
                .mapToLong(write -> write.sentNanos)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private List<CutWorld.Group> covered(Cut cut) {
        return world.groups.stream()
                .filter(group -> cut.indices().containsKey(group.index()))
                .toList();
    }

    private static int seqNo(Cut cut, CutWorld.Group group) {
        return (int) cut.indices().get(group.index()).seqNos()[group.shard()];
    }
}
