package io.cutline.metadata;

import io.cutline.metadata.History.Point;
import io.cutline.metadata.History.Reign;
import io.cutline.metadata.History.Weight;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Which states one state of the metadata descends from. Nothing here depends on a clock, or on which version is the higher. */
public record Ancestry(long version, History history) {
    /** The state itself. */
    public Point tip() {
        return new Point(
                history.reigns().isEmpty() ? 0 : history.reigns().getLast().id(), version);
    }

    /** Whether that state is this one, or led to it. */
    public boolean contains(Point point) {
        long end = version;
        for (Reign reign : history.reigns().reversed()) {
            if (reign.id() == point.reign()) {
                return point.version() <= end;
            }
            end = reign.after();
        }
        // Every node has been up since the reigns that were dropped, so only an old disk can name one of them.
        return point.version() <= end && (point.reign() == 0 || history.reigns().size() >= History.REIGNS_KEPT);
    }

    /** Whether this state has every change that clients made to the other. */
    public boolean keepsChangesOf(Ancestry other) {
        return contains(other.changed());
    }

    /** An earlier build did not say what its changes were, so each counts as a client's. */
    private Point changed() {
        return history.reigns().isEmpty() ? tip() : history.changed();
    }

    private Point placed() {
        return history.reigns().isEmpty() ? tip() : history.placed();
    }

    /** Whether less is lost by going on from this state than from the other. Of two that each have what the other lacks, neither is. */
    public boolean isBetterThan(Ancestry other) {
        for (Function<Ancestry, Point> last :
                List.<Function<Ancestry, Point>>of(Ancestry::changed, Ancestry::placed, Ancestry::tip)) {
            if (!contains(last.apply(other))) {
                return false;
            }
            if (!other.contains(last.apply(this))) {
                return true;
            }
        }
        return false;
    }

    /** The history of {@code next}, which the leader of this reign made from this state. */
    public History leadingTo(ClusterState next, long reign, Weight weight) {
        List<Reign> reigns = new ArrayList<>(history.reigns());
        if (tip().reign() != reign) {
            reigns.add(new Reign(reign, version));
        }
        if (next.nodes().values().stream().allMatch(NodeInfo::up)) {
            reigns.subList(0, Math.max(0, reigns.size() - History.REIGNS_KEPT)).clear();
        }
        Point made = new Point(reign, next.version());
        return new History(
                List.copyOf(reigns),
                next.history().losses(),
                weight == Weight.CLIENTS_CHANGE ? made : changed(),
                weight == Weight.NOTHING ? placed() : made,
                next.history().witnesses());
    }
}
