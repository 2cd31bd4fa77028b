package io.cutline.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The way by which a state of the metadata was reached. Versions cannot tell that: old disks make the metadata use them again, and
 * voters that an operator gave up may go on counting. {@link Ancestry} compares two.
 *
 * @param reigns the leaders that changed the state, oldest first. The metadata can fork only where one follows another
 * @param losses those that operators have accepted, oldest first. Each begins a new history
 * @param changed the last state that a client made
 * @param placed the last state that a client made, or that settled the fate of a replica
 * @param witnesses nodes that have stored a state which this one lacks. While there is one, the metadata serves nobody
 */
public record History(List<Reign> reigns, List<Loss> losses, Point changed, Point placed, List<String> witnesses) {
    public static final History NONE = new History(List.of(), List.of(), Point.ORIGIN, Point.ORIGIN, List.of());

    /** More are kept for as long as a node is down, since its state may be of any of them. */
    static final int REIGNS_KEPT = 1000;

    /** Names one state. Those from before reigns were recorded have reign 0. */
    public record Point(long reign, long version) {
        public static final Point ORIGIN = new Point(0, 0);
    }

    /**
     * @param id drawn by the leader
     * @param after the version that it went on from
     */
    public record Reign(long id, long after) {}

    /**
     * @param id drawn by the override, and never 0, which stands for the history before any loss
     * @param firstVersion that of the state which records it
     * @param cutIds what the ids of its cuts count up from
     * @param present the nodes that the override reached. Only the last loss has them
     */
    public record Loss(long id, long firstVersion, long cutIds, List<String> present) {}

    /** What it would cost to forget a change. */
    public enum Weight {
        /** It is found out again, as that a node is down. */
        NOTHING,
        PLACEMENT,
        CLIENTS_CHANGE
    }

    /** The ids of the losses, by which one history is seen to descend from another. */
    public List<Long> path() {
        return losses.stream().map(Loss::id).toList();
    }

    public long id() {
        return lastLoss().id();
    }

    public Loss lastLoss() {
        return losses.isEmpty() ? new Loss(0, 0, 0, List.of()) : losses.getLast();
    }

    public History afterLoss(long id, long firstVersion, List<String> present) {
        List<Loss> all = new ArrayList<>(losses);
        all.replaceAll(old -> new Loss(old.id(), old.firstVersion(), old.cutIds(), List.of()));
        all.add(new Loss(id, firstVersion, CutIds.blockAfter(lastLoss().cutIds(), id), present));
        return new History(reigns, all, changed, placed, List.of());
    }

    public History witnessedBy(String node) {
        List<String> all =
                Stream.concat(witnesses.stream(), Stream.of(node)).distinct().toList();
        return new History(reigns, losses, changed, placed, all);
    }

    public History withReigns(List<Reign> others) {
        return new History(others, losses, changed, placed, witnesses);
    }
}
