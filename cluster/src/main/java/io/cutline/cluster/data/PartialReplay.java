package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.recovery.Machine.Position;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.feed.Seal;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Replays a log into a shard, where the one has lost some of its entries or the other some of its documents.
 *
 * <p>The log has requests, and {@link Refusals} tells only which of them failed. A write to an id that is now unknown may or may not have taken a sequence number,
 * so later rows may have had other numbers than they get here, and clients' conditions name those. This keeps bounds on the
 * difference, and takes a condition for met if it lies within them.
 */
final class PartialReplay implements ClosedLog.Entries {
    /** The numbers that a replayed row may have had at first, and its term then. */
    private record Numbers(long least, long most, long term) {
        Numbers(long least, long most) {
            this(least, most, 0);
        }
    }

    private static final long UNBOUNDED = Long.MAX_VALUE / 2;

    private final Shard shard;
    private final Mapping newest;
    private final int number;
    private final long heldIndex;
    private final long unseenTerm;
    private final Map<Refusals.Place, BitSet> refusals;
    private final Map<String, Numbers> replayed = new HashMap<>();

    /** The ids whose rows may differ from the first run's, so that a write to one may have had another outcome. */
    private final Set<String> doubtful = new HashSet<>();

    private Mapping mapping;
    private boolean mayLackFields;
    private Numbers last;

    /** A lost entry may have given any row a number above this. */
    private long lastBeforeGap = Long.MAX_VALUE;

    /**
     * @param newest the metadata's, for a document with fields that a lost entry may have mapped
     * @param heldIndex that of the last entry which the shard's segments were made of
     * @param unseenTerm for rows whose numbers may have changed, so that no client's condition on another version fits them
     */
    PartialReplay(
            Shard shard,
            int number,
            Mapping mapping,
            Mapping newest,
            long heldIndex,
            long unseenTerm,
            Map<Refusals.Place, BitSet> refusals) {
        this.refusals = refusals;
        this.unseenTerm = unseenTerm;
        this.newest = newest;
        this.shard = shard;
        this.number = number;
        this.mapping = mapping;
        this.heldIndex = heldIndex;
        // With no commit left, nothing says how far the numbers had got.
        long heldSeqNo = heldIndex < 0 ? UNBOUNDED : shard.maxSeqNo();
        last = new Numbers(shard.maxSeqNo(), heldSeqNo);
    }

    Mapping mapping() {
        return mapping;
    }

    @Override
    public boolean passesGapThrough(long index) {
        if (index > heldIndex) {
            lastBeforeGap = Math.min(lastBeforeGap, last.least());
            last = new Numbers(last.least(), UNBOUNDED);
            replayed.replaceAll((_, numbers) -> new Numbers(numbers.least(), UNBOUNDED, numbers.term()));
        }
        mayLackFields = true;
        return true;
    }

    @Override
    public void accept(Position position, byte[] bytes) throws IOException {
        WriteEntry entry = Codec.of(WriteEntry.class).decode(bytes);
        entry.mapping().filter(sent -> sent.isNewerThan(mapping)).ifPresent(newer -> mapping = newer);
        if (position.index() <= heldIndex) {
            return;
        }
        Shard.Stamp stamp = entry.stampAt(position);
        List<Write> logged = entry.parts().stream()
                .flatMap(part -> part.shards().stream())
                .filter(own -> own.shard() == number)
                .flatMap(own -> own.writes().stream())
                .toList();
        BitSet refused = refusals.getOrDefault(new Refusals.Place(position, number), new BitSet());
        List<Write> writes = IntStream.range(0, logged.size())
                .filter(i -> !refused.get(i))
                .mapToObj(logged::get)
                // After a gap the mapping may be a later one, in which the round has ended.
                .map(write -> mayLackFields ? write.readInRound(0) : write)
                // A gap may have taken orders to the seal too. Its next turn sets it right.
                .filter(write -> !mayLackFields || !(write instanceof Write.SetSeal))
                .map(write -> mayLackFields && write instanceof Write.Copy copy ? copy.unfenced() : write)
                // The shard's pins and epochs went with its damaged segments.
                .filter(write -> !(write instanceof Write.Renumber
                        || write instanceof Write.Pinning
                        || write instanceof Write.KeepDeletes
                        || write instanceof Write.PinZones))
                .toList();
        if (mayLackFields && shard.seal().isClosed()) {
            shard.apply(stamp, mapping, List.of(new Write.SetSeal(Seal.NONE.index(), 0, false)));
        }
        long rewrittenBefore = shard.rewrittenBytes();
        boolean mayBeOverLimit = false;
        for (Write write : writes) {
            Lookup old = shard.get(write.id());
            boolean rewrites = write instanceof Write.Update || write instanceof Write.UpdateBySpelling;
            if (!(old instanceof Lookup.Found) || (rewrites && mayBeOverLimit) || lastBeforeGap < UNBOUNDED) {
                doubtful.add(write.id());
            }
            mayBeOverLimit |= rewrites && doubtful.contains(write.id());
            boolean isOverLimit = shard.rewrittenBytes() - rewrittenBefore > Shard.MOST_REWRITTEN_BYTES;
            if (rewrites && old instanceof Lookup.Found && isOverLimit) {
                tookNoNumber(write);
            } else {
                apply(stamp, write, old);
            }
        }
    }

    private void apply(Shard.Stamp stamp, Write write, Lookup old) throws IOException {
        Optional<Write.Expected> condition = conditionOf(write);
        boolean met = condition
                .filter(expected -> mayHaveMet(expected, write.id(), old))
                .isPresent();
        Numbers was = replayed.get(write.id());
        if (condition.isPresent() && was != null && !met) {
            // It was refused, and might match the row's new number by chance.
            tookNoNumber(write);
            return;
        }
        long before = shard.maxSeqNo();
        boolean keepsItsNumber = last.least() == before && last.most() == before;
        applyAsMapped(
                keepsItsNumber
                        ? stamp
                        : new Shard.Stamp(stamp.logIndex(), unseenTerm, stamp.timeMillis(), stamp.wireLevel()),
                met ? withoutCondition(write) : write);
        if (shard.maxSeqNo() == before) {
            tookNoNumber(write);
            return;
        }
        if (write instanceof Write.Index index
                && condition.isEmpty()
                && index.external().isEmpty()) {
            doubtful.remove(write.id());
        } else if (met && was != null && was.least() < was.most()) {
            doubtful.add(write.id());
        }
        // Of several writes with one condition, only the first was taken.
        long least = Math.max(last.least(), met ? condition.orElseThrow().seqNo() : -1) + 1;
        replayed.put(write.id(), new Numbers(least, last.most() + 1, stamp.term()));
        last = new Numbers(last.least() + (doubtful.contains(write.id()) ? 0 : 1), last.most() + 1);
    }

    private void applyAsMapped(Shard.Stamp stamp, Write write) throws IOException {
        if (shard.apply(stamp, mapping, List.of(write)).getFirst() instanceof WriteResult.Failed failed
                && failed.code() == ErrorCode.UNMAPPED_FIELD
                && mayLackFields
                && newest.isNewerThan(mapping)) {
            mapping = newest;
            shard.apply(stamp, mapping, List.of(write));
        }
    }

    private void tookNoNumber(Write write) {
        if (doubtful.contains(write.id())) {
            last = new Numbers(last.least(), last.most() + 1);
        }
    }

    private boolean mayHaveMet(Write.Expected expected, String id, Lookup old) {
        Numbers numbers = replayed.get(id);
        if (numbers == null) {
            return (old instanceof Lookup.Missing || expected.seqNo() > lastBeforeGap)
                    && expected.seqNo() <= last.most();
        }
        return old instanceof Lookup.Found(Version version, byte[] _)
                && expected.isMetBy(new Version(
                        Math.clamp(expected.seqNo(), numbers.least(), numbers.most()),
                        numbers.term(),
                        version.number()));
    }

    private static Optional<Write.Expected> conditionOf(Write write) {
        return switch (write) {
            case Write.Index index -> index.expected();
            case Write.Update update -> update.expected();
            case Write.UpdateBySpelling update -> update.expected();
            case Write.Delete delete -> delete.expected();
            default -> Optional.empty();
        };
    }

    private static Write withoutCondition(Write write) {
        return switch (write) {
            case Write.Index index -> new Write.Index(index.id(), index.source(), Optional.empty(), index.external());
            case Write.Update update ->
                new Write.Update(update.id(), update.doc(), update.upsert(), Optional.empty(), update.detectNoop());
            case Write.UpdateBySpelling update ->
                new Write.UpdateBySpelling(update.id(), update.doc(), update.upsert(), Optional.empty());
            case Write.Delete delete -> new Write.Delete(delete.id(), Optional.empty(), delete.external());
            default -> write;
        };
    }
}
