package io.cutline.shard.store;

import io.cutline.core.data.Mapping;
import io.cutline.core.memory.Turns;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardPins;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.column.WarmSet;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.feed.ShardFeed;
import io.cutline.shard.numbering.EpochFiles;
import io.cutline.shard.numbering.ShardNumberings;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.MappingHistory;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a shard. It decides when to flush and merge, and after any failure it refuses all further work. */
public final class LuceneShard implements Shard, LiveShard {
    private static final Logger LOG = LoggerFactory.getLogger(LuceneShard.class);
    /** Two, so that small merges go on beside a long one. */
    private static final int MERGES_AT_ONCE = 2;

    private static final int MOST_WARMED_ROWS = 16_384;

    /** Garbage comes due without any flush, as the floor rises. */
    private static final Duration LOOK_FOR_MERGES_EVERY = Duration.ofMinutes(1);

    private static final Duration LEAST_REST_FROM_WEIGHING = Duration.ofSeconds(3);

    private final ShardStore.Settings settings;
    private final SharedResources workshop;
    private final Consumer<IOException> onFailure;
    private final SegmentWriter writer;
    private final ShardState state;
    private final Retention retention;
    private final Churn churn = new Churn();
    private final Upkeep upkeep;
    private final StoredPins pins;
    private final EpochFiles epochFiles;
    private final ShardNumberings numberings;
    private final AtomicBoolean flushQueued = new AtomicBoolean();
    private final AtomicBoolean warmQueued = new AtomicBoolean();
    private final AtomicBoolean weighQueued = new AtomicBoolean();
    private volatile HistoryWeight weight = HistoryWeight.NONE;
    private volatile boolean cold;
    private final AtomicInteger rooms = new AtomicInteger();
    private final Semaphore mergeSlots = new Semaphore(MERGES_AT_ONCE);
    private final Object charging = new Object();
    private MemtableMemory.Held charged = MemtableMemory.Held.NOTHING;
    /** Why the shard does no more work: it failed, or was closed. */
    private final AtomicReference<IOException> stopped = new AtomicReference<>();

    private volatile long flushDueNanos;
    private volatile long mergeDueNanos;
    private volatile long weighDueNanos;
    private volatile boolean closed;

    LuceneShard(
            SegmentWriter writer,
            EpochFiles epochFiles,
            ShardStore.Settings settings,
            SharedResources workshop,
            Consumer<IOException> onFailure)
            throws IOException {
        this.writer = writer;
        this.epochFiles = epochFiles;
        this.settings = settings;
        this.workshop = workshop;
        this.onFailure = onFailure;
        CommitData commit = writer.openedAt();
        DirectoryReader lucene = writer.open();
        List<Segment> segments;
        try {
            segments = writer.segmentsOf(lucene);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(lucene);
            throw e;
        }
        SideTable.decode(commit.sideTable(), commit.sideTableFloor(), segments);
        long now = workshop.nanoTime().getAsLong();
        state = new ShardState(
                settings.shard(),
                workshop,
                writer.history(),
                lucene,
                segments,
                commit.progress().with(writer.archives().pinsAtOpening()));
        retention = new Retention(commit.floorSeqNo(), now);
        numberings = workshop.numberings().open(this, () -> state.progress().epochs(), commit.numberings(), epochFiles);
        upkeep = new Upkeep(state, writer, retention, workshop.memtables(), numberings, segments);
        pins = new StoredPins(this, state, writer, upkeep, workshop.pinnedReads());
        // Shards that open together should not flush together ever after, nor at all while others are still opening.
        flushDueNanos = now + staggered(workshop.limits().memtableAge());
        mergeDueNanos = now + staggered(LOOK_FOR_MERGES_EVERY);
        weighDueNanos = now;
    }

    private long staggered(Duration period) {
        return period.toNanos() / 128 * (65 + settings.shard() % 64);
    }

    @Override
    public List<WriteResult> apply(Stamp stamp, Mapping mapping, List<Write> writes) throws IOException {
        List<WriteResult> results = new ArrayList<>(writes.size());
        long bytesBefore = state.held().bytes();
        try (Turns.Turn turn = workshop.rewrites().take(0)) {
            boolean freesDisk = pins.releasesArchives(writes);
            orFail(() -> {
                pins.requireRowsFor(writes);
                results.addAll(state.apply(stamp, mapping, writes, turn));
            });
            if (freesDisk) {
                queueFlush();
            }
            switch (workshop.memtables().pressureOn(chargeMemtables(), rooms.get() > 0 ? 0 : state.lastWideBytes())) {
                case NONE -> {}
                case FLUSH_SOON -> queueFlush();
                case FLUSH_NOW -> orFail(this::flush);
            }
        }
        MemtableMemory.Held held = state.held();
        workshop.pace()
                .pauseAfter(held.bytes() - bytesBefore, workshop.memtables().fill(held));
        workshop.numberings().applied(numberings);
        return results;
    }

    @Override
    public Room awaitRoomForWideDocuments(long sourceBytes) {
        return counted(workshop.memtables().wide().awaitRoom(owner(), () -> held().wideBytes(), sourceBytes));
    }

    @Override
    public Optional<Room> reserveRoomForWideDocuments(long sourceBytes, Duration patience) {
        return workshop.memtables()
                .wide()
                .reserve(owner(), () -> held().wideBytes(), sourceBytes, patience)
                .map(this::counted);
    }

    private WideShare.Owner owner() {
        return new WideShare.Owner(settings.index(), settings.shard());
    }

    private Room counted(Room room) {
        rooms.incrementAndGet();
        return () -> {
            rooms.decrementAndGet();
            room.close();
        };
    }

    @Override
    public long rewrittenBytes() {
        return state.rewrittenBytes();
    }

    @Override
    public long appliedLogIndex() {
        return state.progress().logIndex();
    }

    @Override
    public long maxSeqNo() {
        return state.progress().maxSeqNo();
    }

    @Override
    public long count() {
        return state.progress().documents();
    }

    @Override
    public long digest() {
        return state.progress().digest();
    }

    @Override
    public Lookup get(String id) throws IOException {
        return state.get(id);
    }

    @Override
    public List<DeletedId> tombstones(long fromSeqNo, int most) throws IOException {
        return state.tombstones(fromSeqNo, most);
    }

    @Override
    public long shippedZonesFrom() {
        return history().shippedZonesFrom();
    }

    MappingHistory history() {
        return writer.history();
    }

    void commitDatesAgreeFrom(long seqNo) throws IOException {
        history().noteDatesAgreeFrom(seqNo);
        orFail(upkeep::commitEvenIfUnchanged);
    }

    @Override
    public Opened openReader(long seqNo) {
        // The order matters. A view taken after the number holds it, and a floor read after the view covers its merges.
        long maxSeqNo = maxSeqNo();
        if (seqNo > maxSeqNo) {
            return new Opened.Behind(maxSeqNo);
        }
        Optional<View> view = state.acquire();
        long floor = view.isPresent() ? retention.floor() : Long.MAX_VALUE;
        if (seqNo < floor) {
            view.ifPresent(View::release);
            return new Opened.Expired(floor);
        }
        View acquired = view.orElseThrow().through(seqNo);
        return new Opened.Ready(new PartsReader(this, seqNo, acquired.parts(), () -> release(acquired)));
    }

    @Override
    public long floorSeqNo() {
        return retention.floor();
    }

    /** The last reader of an old view unmaps and deletes its files, which a query should not wait for. */
    void release(View view) {
        if (state.isCurrent(view) || closed) {
            view.release();
        } else {
            workshop.background().flush(view::release);
        }
    }

    @Override
    public void lease(String holder, long seqNo, Duration duration) {
        retention.lease(holder, seqNo, workshop.nanoTime().getAsLong() + duration.toNanos());
    }

    @Override
    public History historyFrom(long seqNo) {
        long from = Math.max(seqNo, retention.floor());
        long rows = churn.since(from);
        long suspectedBytes = from < maxSeqNo() ? HistoryWeight.suspectedBytes(state.segments(), from) : 0;
        return new History(from, rows, weight.bytesAfter(from), suspectedBytes);
    }

    @Override
    public void weighHistory() {
        if (workshop.nanoTime().getAsLong() - weighDueNanos >= 0 && weighQueued.compareAndSet(false, true)) {
            inBackground(workshop.background()::build, this::weigh, () -> weighQueued.set(false));
        }
    }

    private void weigh() throws IOException {
        long start = workshop.nanoTime().getAsLong();
        long floor = retention.floor();
        long maxSeqNo = maxSeqNo();
        Optional<View> view = state.acquire().map(View::withoutMemtables);
        if (view.isPresent()) {
            try {
                weight = HistoryWeight.of(view.get().segments(), floor, maxSeqNo, workshop.reads());
            } finally {
                view.get().release();
            }
        }
        long end = workshop.nanoTime().getAsLong();
        weighDueNanos = end + Math.max(end - start, LEAST_REST_FROM_WEIGHING.toNanos());
    }

    @Override
    public ShardPins pins() {
        return pins;
    }

    @Override
    public Seal seal() {
        return state.progress().seal();
    }

    @Override
    public ShardFeed feed() {
        return new StoredFeed(this, state, workshop.cache(), workshop.reads());
    }

    @Override
    public void commit() throws IOException {
        orFail(upkeep::commit);
        afterFlush();
    }

    @Override
    public CommitFiles pinCommit() throws IOException {
        requireWorking();
        return epochFiles.pinWith(writer.pin());
    }

    @Override
    public void verify() throws IOException {
        requireWorking();
        writer.verify();
    }

    @Override
    public void close() {
        closed = true;
        stopped.compareAndSet(null, new IOException("it is closed"));
        state.close();
        numberings.close();
        chargeMemtables();
        try {
            upkeep.close();
        } catch (IOException e) {
            LOG.warn("Shard {} of index {} did not close cleanly", settings.shard(), settings.index(), e);
        }
        pins.closeUnused();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public ShardStore.Settings settings() {
        return settings;
    }

    /** Builds, in the background, the numberings and columns that were in use at the last commit, while there is room to spare. Called once. */
    public void warmUp() {
        workshop.numberings().add(numberings);
        if (!writer.openedAt().warmSet().isEmpty()) {
            inBackground(workshop.background()::build, this::warm, () -> {});
            warmTo(WarmSet.depthsIn(writer.openedAt().warmSet()), true);
        }
    }

    /** Builds the columns of its large segments in the background, unless it is already at that. */
    public void warmTo(List<WarmSet.Depth> depths, boolean first) {
        if (!depths.isEmpty()) {
            warmSegments(
                    first,
                    segments -> WarmSet.warm(workshop.cache(), settings.index(), segments, depths, () -> !closed));
        }
    }

    private void warmSegments(boolean first, Consumer<List<PartColumns>> work) {
        if (warmQueued.compareAndSet(false, true)) {
            cold = first;
            inBackground(
                    workshop.background()::warm,
                    () -> state.acquire().map(View::withoutMemtables).ifPresent(view -> {
                        try {
                            work.accept(view.segmentColumns());
                        } finally {
                            view.release();
                        }
                    }),
                    () -> {
                        cold = false;
                        warmQueued.set(false);
                    });
        }
    }

    /** Whether it has yet to build the columns that its large segments and its numberings had when it was last open. */
    public boolean isCold() {
        return cold || numberings.isCold();
    }

    public List<WarmSet.Depth> depthsScannedSince(long tick) {
        return WarmSet.depthsOf(state.segmentColumns(), tick);
    }

    private void warm() {
        WarmSet.renew(workshop.cache(), settings.index(), writer.openedAt().warmSet());
        state.acquire().ifPresent(view -> {
            try {
                view.segments().reversed().stream()
                        .takeWhile(_ -> !workshop.cache().isCrowded())
                        .forEach(segment -> segment.columns().warm(settings.index()));
            } finally {
                view.release();
            }
        });
    }

    /** Does what scans would, were there any. A large memtable is soon a segment, which gives its keywords better codes. */
    void warmMemtable() {
        state.acquire().ifPresent(view -> {
            try {
                if (view.openMemtable().rows() < MOST_WARMED_ROWS) {
                    view.openMemtable().columns().warm(settings.index());
                }
            } finally {
                release(view);
            }
        });
    }

    /** Called about once a second. */
    void tick() {
        writer.damage().ifPresent(this::stopSoon);
        if (pins.hasUnusedArchives()) {
            workshop.background().flush(pins::closeUnused);
        }
        long now = workshop.nanoTime().getAsLong();
        long needed = Math.min(maxSeqNo(), numberings.neededSeqNo());
        // An epoch may begin below a number that earlier ticks have passed.
        retention.lease("numberings", needed, now + 1);
        retention.advance(needed, now);
        churn.sample(retention.floor(), maxSeqNo(), count());
        if (now - flushDueNanos >= 0
                || workshop.memtables().pressureOn(chargeMemtables(), 0) != MemtableMemory.Pressure.NONE) {
            queueFlush();
        }
        if (state.segmentColumns().stream().anyMatch(PartColumns::hasPaidBuilds)) {
            warmSegments(false, segments -> segments.forEach(PartColumns::runPaidBuilds));
        }
        if (now - mergeDueNanos >= 0) {
            mergeDueNanos = now + LOOK_FOR_MERGES_EVERY.toNanos();
            queueMerges(() -> {
                mergeWhileDue();
                upkeep.commitIfIdle();
            });
        }
    }

    private void queueFlush() {
        if (flushQueued.compareAndSet(false, true)) {
            Background background = workshop.background();
            Executor threads = state.held().wideBytes() > 0 ? background::flushWide : background::flush;
            inBackground(threads, this::flush, () -> flushQueued.set(false));
        }
    }

    private void flush() throws IOException {
        upkeep.flush();
        afterFlush();
    }

    private void afterFlush() {
        flushDueNanos = workshop.nanoTime().getAsLong()
                + workshop.limits().memtableAge().toNanos();
        chargeMemtables();
        queueMerges(this::mergeWhileDue);
    }

    private void queueMerges(IORunnable merges) {

        if (mergeSlots.tryAcquire()) {
            inBackground(workshop.background()::merge, merges, mergeSlots::release);
        }
    }

    private void mergeWhileDue() throws IOException {
        boolean merged = true;
        while (merged) {
            merged = upkeep.merge();
        }
    }

    private MemtableMemory.Held held() {
        return stopped.get() != null ? MemtableMemory.Held.NOTHING : state.held();
    }

    private MemtableMemory.Held chargeMemtables() {
        synchronized (charging) {
            MemtableMemory.Held held = held();
            workshop.memtables().resize(charged, held);
            charged = held;
            return held;
        }
    }

    private void inBackground(Executor executor, IORunnable work, Runnable afterwards) {
        executor.execute(() -> {
            try {
                orFail(work);
            } catch (IOException e) {
                LOG.debug("Background work on shard {} stopped", settings.shard(), e);
            } finally {
                afterwards.run();
            }
        });
    }

    /** Work that stops halfway leaves Lucene and the memtables out of step, so only reopening the last commit is safe. */
    private void orFail(IORunnable work) throws IOException {
        requireWorking();
        try {
            work.run();
        } catch (IOException | RuntimeException | Error e) {
            IOException failure = e instanceof IOException io ? io : new IOException(e);
            stop(failure);
            throw failure;
        }
    }

    void stopSoon(IOException damage) {
        workshop.background().flush(() -> stop(damage));
    }

    private void stop(IOException failure) {
        if (stopped.compareAndSet(null, failure)) {
            state.close();
            numberings.close();
            chargeMemtables();
            onFailure.accept(failure);
        }
    }

    private void requireWorking() throws IOException {
        IOException reason = stopped.get();
        if (reason != null) {
            throw new IOException("shard " + settings.shard() + " is unusable: " + reason.getMessage(), reason);
        }
    }
}
