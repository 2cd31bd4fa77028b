package io.cutline.shard.store;

import io.cutline.shard.Pins;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Write;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a shard at its pins: its own parts, and its {@link Archives}. Those are open, and take any heap, only while they are being read. */
final class StoredPins implements ShardPins {
    private static final Logger LOG = LoggerFactory.getLogger(StoredPins.class);
    private static final Shard.Opened GONE = new Shard.Opened.Expired(Long.MAX_VALUE);

    private final LuceneShard shard;
    private final ShardState state;
    private final SegmentWriter writer;
    private final Archives archives;
    private final Upkeep upkeep;
    private final PinnedReads reads;

    /** Each as a view of its one segment, with a reference of this map's own. Changed under the monitor of {@link #archives}. */
    private final Map<Archive, View> opened = new ConcurrentHashMap<>();

    StoredPins(LuceneShard shard, ShardState state, SegmentWriter writer, Upkeep upkeep, PinnedReads reads) {
        this.shard = shard;
        this.state = state;
        this.writer = writer;
        this.archives = writer.archives();
        this.upkeep = upkeep;
        this.reads = reads;
    }

    @Override
    public Shard.Opened openReader(UUID pin, long seqNo) {
        Progress now = state.progress();
        if (!isFixed(now, pin, seqNo)) {
            boolean onItsWay = now.maxSeqNo() < seqNo || now.pins().find(pin).isPresent();
            return onItsWay ? new Shard.Opened.Behind(now.maxSeqNo()) : GONE;
        }
        List<View> views = new ArrayList<>();
        reads.begin();
        Runnable release = () -> {
            views.forEach(shard::release);
            reads.end();
        };
        boolean ready = false;
        try {
            // Asked again, since rows may go as soon as the pin has.
            ready = acquire(seqNo, views) && isFixed(state.progress(), pin, seqNo);
        } catch (CorruptIndexException e) {
            shard.stopSoon(e);
        } catch (IOException | AlreadyClosedException e) {
            LOG.warn(
                    "Shard {} cannot open what it keeps for a named cut: {}",
                    shard.settings().shard(),
                    e.toString());
        } finally {
            if (!ready) {
                release.run();
            }
        }
        List<Part> parts = views.stream().flatMap(view -> view.parts().stream()).toList();
        return ready ? new Shard.Opened.Ready(new PartsReader(shard, seqNo, parts, release)) : GONE;
    }

    @Override
    public boolean isFixed(UUID pin, long seqNo) {
        return !shard.isClosed() && isFixed(state.progress(), pin, seqNo);
    }

    private static boolean isFixed(Progress progress, UUID pin, long seqNo) {
        return progress.pins()
                .find(pin)
                .filter(found -> found.fixed() && found.seqNo() == seqNo)
                .isPresent();
    }

    /** No archive comes or goes meanwhile, so each row that the pin sees is in exactly one of the views. False if the shard is closed. */
    private boolean acquire(long seqNo, List<View> into) throws IOException {
        synchronized (archives) {
            state.acquire().ifPresent(view -> into.add(view.through(seqNo)));
            if (into.isEmpty()) {
                return false;
            }
            var segments = into.getFirst().segmentNames();
            for (Archive archive : archives.all()) {
                if (archive.rowsSeenAt(seqNo) > 0 && !segments.contains(archive.source())) {
                    into.add(opened.containsKey(archive) ? opened.get(archive) : open(archive));
                    into.getLast().lucene().incRef();
                }
            }
            return true;
        }
    }

    private View open(Archive archive) throws IOException {
        DirectoryReader lucene = archives.open(archive);
        try {
            Segment segment = writer.unwarmed(lucene.leaves().getFirst().reader());
            View view = new View(lucene, List.of(segment), List.of());
            opened.put(archive, view);
            return view;
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(lucene);
            throw e;
        }
    }

    /**
     * Before an entry is applied. A hold on a number that had been passed is {@linkplain #secure secured} on every replica before it
     * is fixed. But one that is made later, or gets an old disk back, may dawdle in its replay. Its peers then have the rows.
     */
    void requireRowsFor(List<Write> writes) throws CorruptIndexException {
        for (Pins.Pin pin : state.progress().pins().all()) {
            if (!pin.fixed()
                    && has(writes, Write.Pinning.Step.FIX, pin.id()::equals)
                    && !upkeep.hasAllRowsAt(pin.seqNo())) {
                throw new CorruptIndexException(
                        "it has dropped rows that a named cut needs",
                        "shard " + shard.settings().shard());
            }
        }
    }

    boolean releasesArchives(List<Write> writes) {
        return !archives.all().isEmpty() && has(writes, Write.Pinning.Step.RELEASE, _ -> true);
    }

    private static boolean has(List<Write> writes, Write.Pinning.Step step, Predicate<UUID> pins) {
        return writes.stream()
                .anyMatch(write ->
                        write instanceof Write.Pinning pinning && pinning.step() == step && pins.test(pinning.pin()));
    }

    boolean hasUnusedArchives() {
        return opened.keySet().stream().anyMatch(this::isUnused);
    }

    private boolean isUnused(Archive archive) {
        return shard.isClosed() || reads.areIdle() || !archives.all().contains(archive);
    }

    /** Lets go of the archives that have been replaced, and of all once they are no longer read. Readers keep theirs. */
    void closeUnused() {
        synchronized (archives) {
            for (Archive archive : List.copyOf(opened.keySet())) {
                if (isUnused(archive)) {
                    opened.remove(archive).release();
                }
            }
        }
    }

    @Override
    public boolean secure(UUID pin) throws IOException {
        Optional<Pins.Pin> held = state.progress().pins().find(pin).filter(hold -> upkeep.hasAllRowsAt(hold.seqNo()));
        if (held.isPresent()) {
            shard.commit();
        }
        return held.isPresent();
    }

    @Override
    public Report report() {
        List<Archive> all = archives.all();
        return new Report(
                state.progress().pins().all().stream()
                        .map(pin -> new Kept(pin, sum(all, archive -> archive.costAt(pin.seqNo()))))
                        .toList(),
                sum(all, archive -> new Cost(archive.rows(), archive.bytes())));
    }

    private static Cost sum(List<Archive> archives, Function<Archive, Cost> cost) {
        return archives.stream().map(cost).reduce(Cost.NONE, Cost::plus);
    }
}
