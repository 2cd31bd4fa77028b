package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.wire.Codec;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.numbering.Epochs.Epoch;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What one replica has of the epochs that its log has begun, and which of them it answers in. Thread-safe. */
public final class ShardNumberings implements AutoCloseable {
    /** For so long after an epoch is ready, scans still answer in the one before, and name it. Other nodes learn it meanwhile. */
    static final int TICKS_OF_NOTICE = 10;

    /** For so long after its last use, the one before stays for scans that are under way, and for nodes that are slow to learn. */
    private static final int TICKS_OF_OVERLAP = 60;

    /** Workers hear of an epoch only with joins. So where keys take long to find without the old one, a lull does not end it. */
    private static final int MANY_ROWS = 50_000;

    /** Small tails are kept even where the heap is short. */
    private static final long SMALL_BYTES = 256 << 10;

    private final LiveShard shard;
    private final Supplier<Epochs> logged;
    private final EpochFiles files;
    private final Room room;

    /** Where the shard stood at each of the last few ticks, the oldest first. */
    private volatile long[] recentSeqNos = {-1, -1, -1};

    private volatile Copies copies;
    private volatile boolean cold;
    private volatile boolean wantsColumns;
    private volatile CompletableFuture<Void> nextEpoch = new CompletableFuture<>();

    /** Those that the last commit has, and one that is under way. Their files stay. */
    private List<Epoch> committed;

    private List<Epoch> committing = List.of();
    private List<Epoch> sweptFor;
    private long chargedBytes;
    private boolean closed;

    /** @param all one for each of the epochs, in their order */
    private record Copies(Epochs epochs, List<LocalEpoch> all) {}

    /** An epoch that is missing here had been dropped. */
    record Commit(List<Numbering.Saved> tails) {}

    ShardNumberings(LiveShard shard, Supplier<Epochs> logged, String saved, EpochFiles files, Room room)
            throws IOException {
        this.shard = shard;
        this.logged = logged;
        this.files = files;
        this.room = room;
        List<Numbering.Saved> tails = saved.isEmpty()
                ? List.of()
                : Codec.of(Commit.class)
                        .decode(Base64.getDecoder().decode(saved))
                        .tails();
        List<LocalEpoch> all = new ArrayList<>();
        for (Epoch epoch : logged.get().all()) {
            Optional<Numbering.Saved> tail = tails.stream()
                    .filter(some -> some.epoch() == epoch.number())
                    .findAny();
            all.add(new LocalEpoch(epoch, tail.orElse(noTail(epoch)), files.has(epoch), shard, files, room));
            if (tail.isEmpty()) {
                all.getLast().drop();
            }
        }
        copies = new Copies(logged.get(), all);
        cold = all.stream().anyMatch(LocalEpoch::isStored);
        committed = kept(all);
        sweptFor = committed;
        files.keepOnly(committed);
    }

    private static Numbering.Saved noTail(Epoch epoch) {
        return new Numbering.Saved(epoch.number(), 0, new byte[0]);
    }

    private static List<Epoch> kept(List<LocalEpoch> all) {
        return all.stream()
                .filter(copy -> !copy.isDropped())
                .map(LocalEpoch::epoch)
                .toList();
    }

    LiveShard shard() {
        return shard;
    }

    /** Oldest first, and as new as the log. */
    List<LocalEpoch> all() {
        Copies known = copies;
        return known.epochs().equals(logged.get()) ? known.all() : catchUp();
    }

    private synchronized List<LocalEpoch> catchUp() {
        Epochs epochs = logged.get();
        List<LocalEpoch> before = copies.all();
        if (closed || copies.epochs().equals(epochs)) {
            return before;
        }
        List<LocalEpoch> all = epochs.all().stream()
                .map(epoch -> before.stream()
                        .filter(copy -> copy.epoch().equals(epoch))
                        .findAny()
                        .orElseGet(() -> new LocalEpoch(epoch, noTail(epoch), false, shard, files, room)))
                .toList();
        before.stream().filter(copy -> !all.contains(copy)).forEach(LocalEpoch::drop);
        copies = new Copies(epochs, all);
        CompletableFuture<Void> awaited = nextEpoch;
        nextEpoch = new CompletableFuture<>();
        awaited.complete(null);
        return all;
    }

    /** Oldest first. */
    List<LocalEpoch> of(Column key) {
        List<LocalEpoch> copies = new ArrayList<>(2);
        for (LocalEpoch copy : all()) {
            if (copy.epoch().key().equals(key)) {
                copies.add(copy);
            }
        }
        return copies;
    }

    /** 0 if there is none. */
    long newestEpoch(Column key) {
        List<LocalEpoch> ofKey = of(key);
        return ofKey.isEmpty() ? 0 : ofKey.getLast().epoch().number();
    }

    /** Completes when this replica has applied another. */
    CompletableFuture<Void> nextEpoch() {
        return nextEpoch;
    }

    /** Whether it has the memory and the disk for another epoch. */
    boolean couldSort() {
        return EpochWriter.BYTES_PER_ROW * shard.count() <= room.budgetBytes() && files.hasRoomFor(shard.count());
    }

    boolean awaitsAny() {
        return all().stream().anyMatch(LocalEpoch::isAwaited);
    }

    /** Whether {@link #warm} has anything to do. */
    boolean needsWarming() {
        return cold || wantsColumns || awaitsAny();
    }

    /** Has the next {@link #warm} lay these out in the newest epoch that is ready. Says whether any is missing there. */
    boolean want(Column key, List<Column> columns) {
        boolean missing = false;
        for (LocalEpoch copy : of(key).reversed()) {
            Optional<Numbering> numbering = copy.numbering();
            if (numbering.isPresent()) {
                for (Column column : columns) {
                    missing |= numbering.get().columns().want(column);
                }
                break;
            }
        }
        if (missing) {
            wantsColumns = true;
        }
        return missing;
    }

    /** Whether a scan of these columns would wait for work that is under way, or is about to be. */
    boolean isWarming(List<Column> columns) {
        for (LocalEpoch copy : all()) {
            if (copy.numbering()
                    .filter(numbering -> columns.stream().anyMatch(numbering.columns()::isComing))
                    .isPresent()) {
                return true;
            }
        }
        return cold;
    }

    /** Those that scans and workers have asked for, at or after a tick. */
    Stream<WarmHints.Numbered> columnsAskedSince(long tick) {
        return all().stream()
                .flatMap(copy -> copy.numbering().stream())
                .flatMap(numbering -> numbering
                        .columns()
                        .askedSince(tick)
                        .map(column -> new WarmHints.Numbered(numbering.epoch().key(), column)));
    }

    /** Whether it opened with epochs whose columns have yet to be laid out. */
    public boolean isCold() {
        return cold;
    }

    /** Prepares all its epochs, and lays out the columns that are wanted or that scans are likely to use. */
    void warm() {
        try {
            if (cold || awaitsAny()) {
                prepare(_ -> true);
                all().forEach(LocalEpoch::warm);
            }
            wantsColumns = false;
            all().forEach(LocalEpoch::layOutWanted);
        } finally {
            cold = false;
        }
    }

    /** Prepares those that are awaited and wanted, oldest first, since a later one copies from an earlier. */
    void prepare(Predicate<LocalEpoch> wanted) {
        for (LocalEpoch copy : all()) {
            if (copy.isAwaited() && wanted.test(copy)) {
                Optional<Numbering> previous = of(copy.epoch().key()).stream()
                        .filter(other -> other.epoch().number() < copy.epoch().number())
                        .findAny()
                        .flatMap(LocalEpoch::numbering);
                CpuScheduler.keepingCore(() -> Effort.unstoppable(() -> copy.prepare(previous)));
            }
        }
    }

    /** In the newest epoch that had begun by the reader's number, unless that is still being announced. */
    Optional<NumberedReader> open(PartsReader reader, Column key, boolean announces) {
        prepare(LocalEpoch::isStored);
        List<LocalEpoch> ofKey = of(key);
        if (ofKey.isEmpty()) {
            return Optional.empty();
        }
        LocalEpoch newest = ofKey.getLast();
        Optional<LocalEpoch.Ready> ready = newest.ready();
        Optional<NumberingName> next = ready.map(some -> some.numbering().name());
        boolean olderFirst = announces
                && ready.filter(some -> some.sortedHere() && room.tick() - some.sinceTick() < TICKS_OF_NOTICE)
                        .isPresent();
        for (LocalEpoch copy : olderFirst ? ofKey : ofKey.reversed()) {
            Optional<NumberedReader> opened = open(reader, copy, copy.equals(newest) ? Optional.empty() : next);
            if (opened.isPresent()) {
                return opened;
            }
        }
        return Optional.empty();
    }

    Optional<NumberedReader> open(PartsReader reader, NumberingName name) {
        return named(name).flatMap(copy -> {
            Optional<NumberingName> next = of(copy.epoch().key()).stream()
                    .filter(other -> other.epoch().number() > name.epoch())
                    .findAny()
                    .flatMap(LocalEpoch::numbering)
                    .map(Numbering::name);
            return open(reader, copy, next);
        });
    }

    private static Optional<NumberedReader> open(PartsReader reader, LocalEpoch copy, Optional<NumberingName> next) {
        Optional<NumberedReader> opened =
                copy.numbering().flatMap(numbering -> NumberedReader.open(reader, numbering, next));
        opened.ifPresent(_ -> copy.touch());
        return opened;
    }

    Optional<LocalEpoch> named(NumberingName name) {
        prepare(LocalEpoch::isStored);
        return all().stream()
                .filter(copy -> copy.numbering()
                        .filter(numbering -> numbering.name().equals(name))
                        .isPresent())
                .findAny();
    }

    /** The shard's floor must not rise above this. */
    public long neededSeqNo() {
        return all().stream().mapToLong(LocalEpoch::neededSeqNo).min().orElse(Long.MAX_VALUE);
    }

    /** A write of two or three seconds ago. Workers ask for changes of classes once a second, so they have most likely heard of it. */
    long followedSeqNo() {
        return recentSeqNos[0];
    }

    /** Follows, and drops what is no longer needed. About once a second. */
    void maintain() throws IOException {
        recentSeqNos = new long[] {recentSeqNos[1], recentSeqNos[2], shard.maxSeqNo()};
        long bytes = 0;
        for (LocalEpoch copy : all()) {
            copy.follow();
            copy.keepUpColumns();
            long own = copy.numbering().map(Numbering::bytes).orElse(0L);
            if (isReplaced(copy) || (room.isOverdrawn() && own > SMALL_BYTES)) {
                copy.drop();
            }
            bytes += copy.isDropped() ? 0 : own;
        }
        charge(bytes);
        List<Epoch> needed = needed();
        if (!needed.equals(sweptFor) && files.sweep(this::needed)) {
            sweptFor = needed;
        }
    }

    /** Whether no cut and no other node can have a use for it any more. */
    private boolean isReplaced(LocalEpoch copy) {
        return room.tick() - copy.usedAtTick() > TICKS_OF_OVERLAP
                && of(copy.epoch().key()).stream()
                        .anyMatch(other -> other.epoch().number() > copy.epoch().number()
                                && shard.floorSeqNo() >= other.epoch().seqNo()
                                && (shard.count() < MANY_ROWS || other.ticksInUse() > TICKS_OF_OVERLAP)
                                && other.ready()
                                        .filter(ready -> room.tick() - ready.sinceTick() > TICKS_OF_OVERLAP)
                                        .isPresent());
    }

    private synchronized List<Epoch> needed() {
        return Stream.of(committed, committing, kept(all()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private synchronized void charge(long bytes) {
        long now = closed ? 0 : bytes;
        room.record(now - chargedBytes);
        chargedBytes = now;
    }

    /** As text for a commit that has these epochs, and the writes through this number. One commit at a time. */
    public String save(Epochs epochs, long maxSeqNo) throws IOException {
        List<Numbering.Saved> tails = new ArrayList<>();
        List<Epoch> saved = new ArrayList<>();
        for (LocalEpoch copy : all()) {
            if (epochs.all().contains(copy.epoch())) {
                copy.follow();
                copy.save(maxSeqNo).ifPresent(tail -> {
                    tails.add(tail);
                    saved.add(copy.epoch());
                });
            }
        }
        synchronized (this) {
            committing = saved;
        }
        files.sync();
        return tails.isEmpty()
                ? ""
                : Base64.getEncoder().encodeToString(Codec.of(Commit.class).encode(new Commit(tails)));
    }

    /** Says that what was last saved is on disk. */
    public synchronized void committed() {
        committed = committing;
    }

    @Override
    public synchronized void close() {
        closed = true;
        copies.all().forEach(LocalEpoch::drop);
        charge(0);
    }
}
