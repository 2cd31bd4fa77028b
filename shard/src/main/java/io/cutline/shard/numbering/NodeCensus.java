package io.cutline.shard.numbering;

import io.cutline.shard.numbering.OrderedColumns.Ordered;
import io.cutline.shard.numbering.RecentChanges.Coded;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A {@link ClassCensus}, and what it was taken of. That of a later cut then costs by the writes since, and not by the shards times their
 * classes. It never changes.
 *
 * @param coded one for each of the census's columns
 */
record NodeCensus(ClassCensus census, List<OfShard> shards, List<Coded> coded) {
    /** It does not keep the numbering alive. */
    record OfShard(WeakReference<Numbering> numbering, Tail.Seen seen) {}

    /** Empty unless those are the same shards in the same epochs, at this cut or a later one, and no column has had a new value. */
    Optional<ClassCensus> movedTo(List<OfShard> later, List<Coded> laterCoded, int[] sizes) {
        if (later.size() != shards.size() || !Arrays.equals(sizes, census.sizes())) {
            return Optional.empty();
        }
        for (int position = 0; position < later.size(); position++) {
            if (!leadsTo(position, later.get(position), laterCoded)) {
                return Optional.empty();
            }
        }
        long[] rows = census.rows().clone();
        for (int position = 0; position < later.size(); position++) {
            Tail.Seen seen = later.get(position).seen();
            for (int write = shards.get(position).seen().writes(); write < seen.writes(); write++) {
                if (seen.endedSlots()[write] != Tail.NONE) {
                    rows[placeOf(seen.endedSlots()[write], position, laterCoded, sizes)]--;
                }
                if (seen.numbers()[write] != Tail.NONE) {
                    rows[placeOf(seen.sorted() + write, position, laterCoded, sizes)]++;
                }
            }
        }
        return Optional.of(new ClassCensus(sizes, rows));
    }

    private boolean leadsTo(int position, OfShard later, List<Coded> laterCoded) {
        OfShard own = shards.get(position);
        Numbering numbering = own.numbering().get();
        if (numbering == null
                || !later.numbering().refersTo(numbering)
                || later.seen().writes() < own.seen().writes()) {
            return false;
        }
        for (int column = 0; column < coded.size(); column++) {
            Ordered before = coded.get(column).own()[position];
            Ordered after = laterCoded.get(column).own()[position];
            if (!coded.get(column).values().equals(laterCoded.get(column).values())
                    || !before.values().equals(after.values())
                    || before.floorSeqNo() != after.floorSeqNo()) {
                return false;
            }
        }
        return true;
    }

    private static int placeOf(int slot, int position, List<Coded> coded, int[] sizes) {
        int place = 0;
        for (int column = 0; column < sizes.length; column++) {
            Coded codes = coded.get(column);
            place = place * sizes[column]
                    + codes.shared()[position][codes.own()[position].planes().get(slot)];
        }
        return place;
    }
}
