package io.cutline.joinindex.slab;

import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** A slab with all the writes that it had followed at some moment. Any thread may read it. */
public final class SlabView {
    final Run run;
    final Ends runEnds;
    final LooseRows tail;
    final Ends tailEnds;

    /** They have all the rows of the tail, and perhaps later ones. */
    final TailChains chains;

    final TailAids tailAids;

    SlabView(Run run, Ends runEnds, LooseRows tail, Ends tailEnds, TailChains chains, TailAids tailAids) {
        this.tailAids = tailAids;
        this.run = run;
        this.runEnds = runEnds;
        this.tail = tail;
        this.tailEnds = tailEnds;
        this.chains = chains;
    }

    public Rows runRows() {
        return run.table();
    }

    public Rows tailRows() {
        return tail;
    }

    /** For the run's rows with a code from one to another or, if negated, with any other. Null if it must be tested row by row. */
    public MaskTest between(Stored column, long low, long high, boolean negated) {
        Planes planes = run.planes(column);
        return planes == null ? null : planes.between(low, high, negated);
    }

    /** Passes each zone of the tail that may have a NULL, or a code from one to another. It reads both afresh for each zone. */
    public IntPredicate zonesWithin(Stored column, LongSupplier low, LongSupplier high) {
        TailZones.Extremes extremes = tailAids.zones(column, tail);
        return zone -> extremes.mayHave(zone, low.getAsLong(), high.getAsLong());
    }

    /** How many rows have been added or ended since the run was written. */
    int writes() {
        return tail.size() + runEnds.count() + tailEnds.count();
    }

    /** How many of those a new run could take in, if no reader is below these numbers. */
    int writesThrough(Sight settled) {
        int[] writes = {0};
        for (int row = 0; row < tail.size(); row++) {
            writes[0] += settled.reaches(tail.name(row)) ? 1 : 0;
        }
        Ends.Visitor counter = (_, _, name, at, _) -> writes[0] += at <= settled.of(RowName.member(name)) ? 1 : 0;
        runEnds.forEach(counter);
        tailEnds.forEach(counter);
        return writes[0];
    }
}
