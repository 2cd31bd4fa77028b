package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.shard.Shard;
import io.cutline.shard.numbering.Epochs.Epoch;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One replica's copy of an epoch. It is first awaited, then ready, and in the end dropped, which any failure hastens. Thread-safe. */
final class LocalEpoch {
    private static final Logger LOG = LoggerFactory.getLogger(LocalEpoch.class);
    static final int ROWS_WORTH_A_LINE = 100_000;

    /** From a large shard's first numbers until other nodes have built their join indices. */
    private static final int TICKS_UNTIL_JOINED = 300;

    sealed interface State {}

    /** @param stored whether its file is there, and has only to be opened */
    private record Awaited(Numbering.Saved saved, boolean stored) implements State {}

    /** @param sortedHere false if it came from a file, and so has been known to others for some time */
    record Ready(Numbering numbering, long sinceTick, boolean sortedHere) implements State {}

    private record Dropped() implements State {}

    private final Epoch epoch;
    private final LiveShard shard;
    private final EpochFiles files;
    private final Room room;
    private final AtomicReference<State> state;
    private final AtomicInteger ticksInUse = new AtomicInteger();
    private volatile long usedAtTick;

    LocalEpoch(Epoch epoch, Numbering.Saved saved, boolean stored, LiveShard shard, EpochFiles files, Room room) {
        this.epoch = epoch;
        this.shard = shard;
        this.files = files;
        this.room = room;
        state = new AtomicReference<>(new Awaited(saved, stored));
    }

    Epoch epoch() {
        return epoch;
    }

    Optional<Ready> ready() {
        return state.get() instanceof Ready ready ? Optional.of(ready) : Optional.empty();
    }

    Optional<Numbering> numbering() {
        return ready().map(Ready::numbering);
    }

    boolean isAwaited() {
        return state.get() instanceof Awaited;
    }

    boolean isStored() {
        return state.get() instanceof Awaited awaited && awaited.stored();
    }

    boolean isDropped() {
        return state.get() instanceof Dropped;
    }

    void touch() {
        if (usedAtTick != room.tick()) {
            usedAtTick = room.tick();
            ticksInUse.incrementAndGet();
        }
    }

    int ticksInUse() {
        return ticksInUse.get();
    }

    long usedAtTick() {
        return usedAtTick;
    }

    /** The shard must keep all that a reader at this number sees, and all since. */
    long neededSeqNo() {
        return switch (state.get()) {
            case Awaited awaited ->
                epoch.seqNo() + (awaited.stored() ? awaited.saved().writes() : 0);
            case Ready ready -> ready.numbering().followedSeqNo();
            case Dropped _ -> Long.MAX_VALUE;
        };
    }

    /** Opens its file, after writing it if need be. It stays awaited only while others hold the memory for that. */
    synchronized void prepare(Optional<Numbering> previous) {
        if (!(state.get() instanceof Awaited awaited)) {
            return;
        }
        long workingBytes = awaited.stored() ? 0 : EpochWriter.BYTES_PER_ROW * shard.count();
        if (workingBytes > 0 && !room.tryCharge(workingBytes)) {
            if (workingBytes > room.budgetBytes()) {
                drop();
            }
            return;
        }
        try {
            try {
                if (!awaited.stored()) {
                    read(epoch.seqNo(), reader -> write(reader, previous));
                }
            } finally {
                room.record(-workingBytes);
            }
            open(awaited, previous);
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    private void write(PartsReader reader, Optional<Numbering> previous) throws IOException {
        if (previous.isEmpty() && shard.count() >= ROWS_WORTH_A_LINE) {
            room.cache().expectJoinIndex(TICKS_UNTIL_JOINED);
        }
        Optional<NumberedReader> before = previous.flatMap(old -> NumberedReader.open(reader, old, Optional.empty()));
        try {
            EpochWriter.write(epoch, reader, before, room.cache(), files);
        } finally {
            before.ifPresent(NumberedReader::close);
        }
        LOG.atLevel(shard.count() >= ROWS_WORTH_A_LINE ? Level.INFO : Level.DEBUG)
                .log(
                        "Numbered [{}] in shard {} of index {}: epoch {}, in the order of {}",
                        epoch.key().name(),
                        shard.settings().shard(),
                        shard.settings().index(),
                        epoch.number(),
                        epoch.order().stream().map(Column::name).toList());
    }

    private void open(Awaited awaited, Optional<Numbering> previous) throws IOException {
        EpochFile file = files.open(epoch);
        Numbering numbering;
        try {
            numbering = new Numbering(
                    shard.settings().index(), shard.settings().shard(), epoch, file, awaited.saved(), room);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(file);
            throw e;
        }
        boolean kept = false;
        try {
            if (!awaited.stored()) {
                warm(numbering, previous);
            }
            kept = state.compareAndSet(awaited, new Ready(numbering, room.tick(), !awaited.stored()));
        } finally {
            if (!kept) {
                numbering.release();
            }
        }
    }

    /** Lays out the columns that scans are likely to use. */
    private void warm(Numbering numbering, Optional<Numbering> previous) throws IOException {
        readNewest(numbering, reader -> {
            previous.ifPresent(old -> numbering.takeAfter(old, reader));
            epoch.order().forEach(column -> numbering.columns().get(column, reader));
        });
    }

    void keepUpColumns() {
        use(numbering -> {
            numbering.dropUnused();
            readNewest(numbering, reader -> {
                numbering.columns().catchUp(reader);
                numbering.outputs().catchUp(reader);
            });
        });
    }

    private void readNewest(Numbering numbering, Consumer<NumberedReader> work) throws IOException {
        read(shard.maxSeqNo(), reader -> {
            Optional<NumberedReader> opened = NumberedReader.open(reader, numbering, Optional.empty());
            try {
                opened.ifPresent(work);
            } finally {
                opened.ifPresent(NumberedReader::close);
            }
        });
    }

    /** For one that came from a file, which is ready before it is warm. */
    void warm() {
        use(numbering -> warm(numbering, Optional.empty()));
    }

    void layOutWanted() {
        use(numbering -> readNewest(numbering, numbering.columns()::layOutWanted));
    }

    /** Takes in the shard's writes so far, or is dropped. */
    void follow() {
        long maxSeqNo = shard.maxSeqNo();
        if (isAwaited() && maxSeqNo - epoch.seqNo() > Numbering.mostWrites(shard.count())) {
            drop();
        }
        if (neededSeqNo() < maxSeqNo) {
            use(numbering -> read(maxSeqNo, reader -> {
                if (!numbering.follow(reader)) {
                    drop();
                }
            }));
        }
    }

    /** As {@link Numbering#confirms}, with all the shard's writes if need be. */
    boolean confirms(Extent learnt) {
        if (numbering().filter(known -> known.confirms(learnt)).isPresent()) {
            return true;
        }
        CpuScheduler.keepingCore(() -> Effort.unstoppable(this::follow));
        return numbering().filter(known -> known.confirms(learnt)).isPresent();
    }

    private void use(IOConsumer<Numbering> work) {
        numbering().filter(Numbering::acquire).ifPresent(numbering -> {
            try {
                work.accept(numbering);
            } catch (IOException | RuntimeException e) {
                fail(e);
            } finally {
                numbering.release();
            }
        });
    }

    private void read(long seqNo, IOConsumer<PartsReader> work) throws IOException {
        Shard.Opened opened = shard.openReader(seqNo);
        if (!(opened instanceof Shard.Opened.Ready(var reader))) {
            throw new IOException("no reader opens at " + seqNo + ": " + opened);
        }
        try (reader) {
            work.accept((PartsReader) reader);
        }
    }

    /** Empty if it has been dropped. */
    Optional<Numbering.Saved> save(long maxSeqNo) throws IOException {
        return switch (state.get()) {
            case Awaited awaited -> Optional.of(awaited.saved());
            case Ready ready -> Optional.of(ready.numbering().save(maxSeqNo));
            case Dropped _ -> Optional.empty();
        };
    }

    private void fail(Exception cause) {
        if (!shard.isClosed() && !isDropped()) {
            LOG.warn(
                    "Shard {} of index {} does without its numbers for [{}] until they are given anew",
                    shard.settings().shard(),
                    shard.settings().index(),
                    epoch.key().name(),
                    cause);
            assert cause instanceof IOException || cause instanceof UncheckedIOException : cause;
        }
        drop();
    }

    void drop() {
        if (state.getAndSet(new Dropped()) instanceof Ready ready) {
            ready.numbering().release();
        }
    }
}
