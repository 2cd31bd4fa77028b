package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.PinnedJoins;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.PartScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The numberings of a node's shards. It counts the scans that ask for them, proposes epochs, and has them prepared in the background. */
public final class LocalNumberings implements Numberings {
    private static final Logger LOG = LoggerFactory.getLogger(LocalNumberings.class);
    private static final int TICKS_BETWEEN_LINES = 10;

    /** The keys of an index of so many rows take longer to send than to number. */
    private static final long AWAITED_ROWS = 16_000_000;

    /** So do this many, where the cache has under so many bytes for each: the joins that send them would fill it. */
    private static final long AWAITED_ROWS_IF_CROWDED = 4_000_000;

    private static final long BYTES_PER_CROWDED_ROW = 160;

    /** To lay out a column of so many rows takes far longer than to ask another replica. */
    private static final Knob MANY_ROWS = new Knob("local_numberings.many_rows", 500_000, 16);

    private static final int TICKS_TOLD = 10;

    private final ProjectionMode mode;
    private final Room room;
    private final Preparations preparations;
    private final Optional<Forcing> forcing;
    private final BiConsumer<UUID, ScanSpec> checkTerms;
    private final Map<LiveShard, ShardNumberings> shards = new ConcurrentHashMap<>();
    private final Map<Keyed<UUID>, SortOrderDemand> demands = new ConcurrentHashMap<>();
    private final Map<Keyed<ShardNumberings>, Renewal> renewals = new ConcurrentHashMap<>();
    private final Proposals proposals = new Proposals();
    private final OriginClasses classes = new OriginClasses(this);

    private volatile long nextLineTick;
    private volatile PinnedJoins pinned = PinnedJoins.NONE;

    private record Keyed<T>(T owner, Column key) {}

    /**
     * @param builders for work that takes seconds
     * @param checkTerms throws if a scan has more terms than its index allows
     */
    public LocalNumberings(
            ProjectionMode mode, ColumnCache cache, Executor builders, BiConsumer<UUID, ScanSpec> checkTerms) {
        this.mode = mode;
        this.checkTerms = checkTerms;
        room = new Room(cache);
        preparations = new Preparations(builders);
        forcing = mode.isForced() ? Optional.of(new Forcing(mode == ProjectionMode.RANDOM)) : Optional.empty();
    }

    /**
     * For a shard that is being opened.
     *
     * @param logged gives the epochs that it has applied
     * @param saved what its commit has of {@link ShardNumberings#save}
     */
    public ShardNumberings open(LiveShard shard, Supplier<Epochs> logged, String saved, EpochFiles files)
            throws IOException {
        return new ShardNumberings(shard, logged, saved, files, room);
    }

    /** Once the shard is open. */
    public void add(ShardNumberings shard) {
        shards.put(shard.shard(), shard);
        applied(shard);
    }

    /** After a shard has applied an entry. */
    public void applied(ShardNumberings shard) {
        if (!shard.needsWarming()) {
            return;
        }
        if (mode == ProjectionMode.OFF) {
            shard.all().forEach(LocalEpoch::drop);
            shard.warm();
        } else {
            preparations.add(shard);
        }
    }

    @Override
    public void proposeThrough(Proposer through) {
        proposals.sendThrough(through);
    }

    @Override
    public NumberScanner scanner(UUID index, Column key, ScanSpec spec) {
        checkTerms.accept(index, spec);
        return new OriginScanner(
                this, key, spec, new PartScan(spec, column -> room.cache().field(index, column)));
    }

    @Override
    public Optional<ClassSummary> summarize(
            List<ShardReader> readers, int indexShards, Column key, List<ClassShape> shapes) {
        return classes.summarize(readers, indexShards, key, shapes);
    }

    /** Notes a scan of some shards of one index. */
    void ask(List<ShardReader> readers, Column key, Optional<Shape> shape) {
        Map<ShardNumberings, PartsReader> asked = LinkedHashMap.newLinkedHashMap(readers.size());
        readers.forEach(reader -> asked.put(shards.get(((PartsReader) reader).source()), (PartsReader) reader));
        asked.remove(null);
        if (mode == ProjectionMode.OFF || asked.isEmpty() || !Numberings.canNumber(key)) {
            return;
        }
        SortOrderDemand demand = demandOf(asked.keySet().iterator().next(), key);
        shape.ifPresent(demand::add);
        if (forcing.isPresent()) {
            asked.keySet().forEach(shard -> ask(shard, key));
            forcing.get().before(asked, key, demand, proposals);
            return;
        }
        List<ShardNumberings> awaited = new ArrayList<>();
        asked.forEach((shard, reader) -> {
            Renewal renewal = ask(shard, key);
            // Only the scan that proposes waits. The others go by their keys, as they must until the join index is
            // built.
            if (renewal.isWorthProposingAtOnce()) {
                CpuScheduler.keepingCore(() -> Effort.unstoppable(() -> attempt(shard, () -> {
                    if (renewal.proposeFirst(demand, reader, proposals)) {
                        awaited.add(shard);
                    }
                })));
            }
        });
        proposals.await(awaited);
    }

    /** For a further scan of shards that have been {@linkplain #ask asked} at this cut, and had numbers. It looks at only one. */
    void askAgain(List<ShardReader> readers, Column key, Optional<Shape> shape) {
        ask(forcing.isPresent() ? readers : List.of(readers.getFirst()), key, shape);
    }

    private Renewal ask(ShardNumberings shard, Column key) {
        Renewal renewal = renewals.computeIfAbsent(new Keyed<>(shard, key), _ -> new Renewal(shard, key, room));
        renewal.ask();
        return renewal;
    }

    private SortOrderDemand demandOf(ShardNumberings shard, Column key) {
        return demands.computeIfAbsent(
                new Keyed<>(shard.shard().settings().index(), key), _ -> new SortOrderDemand(room));
    }

    Optional<NumberedReader> open(PartsReader reader, Column key) {
        boolean announces = forcing.map(Forcing::announces).orElse(true);
        return Optional.ofNullable(shards.get(reader.source())).flatMap(shard -> shard.open(reader, key, announces));
    }

    Optional<NumberedReader> open(PartsReader reader, NumberingName name) {
        ShardNumberings shard = shards.get(reader.source());
        Optional<NumberedReader> opened = shard == null ? Optional.empty() : shard.open(reader, name);
        opened.ifPresent(some -> ask(shard, some.numbering().epoch().key()));
        return opened;
    }

    OriginClasses classes() {
        return classes;
    }

    /** As {@link ShardNumberings#followedSeqNo}. */
    long followedSeqNo(PartsReader reader) {
        ShardNumberings shard = shards.get(reader.source());
        return shard == null ? reader.seqNo() : shard.followedSeqNo();
    }

    @Override
    public Optional<ClassPage> classPage(Shard shard, ClassSource.Subject subject, ClassSource.PageWanted wanted) {
        return feedOf(shard, subject).flatMap(feed -> feed.page(wanted));
    }

    @Override
    public Optional<ClassChanges> classChanges(
            Shard shard, ClassSource.Subject subject, ClassSource.ChangesWanted wanted, int mostWrites) {
        return feedOf(shard, subject).flatMap(feed -> feed.changes(wanted, mostWrites));
    }

    @Override
    public boolean warmIfCold(Shard shard, ClassSource.Subject subject) {
        return numberingsOf(shard)
                .filter(some -> some.shard().count() * subject.origin().shards() >= MANY_ROWS.value())
                .filter(some -> want(some, subject.origin().key(), subject.columns()) || some.isCold())
                .isPresent();
    }

    /** Says whether any is missing. */
    private boolean want(ShardNumberings shard, Column key, List<Column> columns) {
        boolean missing = shard.want(key, columns);
        if (missing) {
            preparations.add(shard);
        }
        return missing;
    }

    @Override
    public boolean isWarming(ShardReader reader, List<Column> columns) {
        ShardNumberings shard = shards.get(((PartsReader) reader).source());
        return shard != null && shard.isWarming(columns);
    }

    @Override
    public List<WarmHints> wishes() {
        Map<UUID, List<ShardNumberings>> byIndex = shards.values().stream()
                .collect(Collectors.groupingBy(shard -> shard.shard().settings().index()));
        List<WarmHints> wishes = new ArrayList<>();
        byIndex.forEach((index, some) -> {
            if (some.stream().mapToLong(shard -> shard.shard().count()).sum() >= MANY_ROWS.value()) {
                List<WarmHints.Numbered> asked = some.stream()
                        .flatMap(shard -> shard.columnsAskedSince(room.tick() - TICKS_TOLD))
                        .distinct()
                        .toList();
                if (!asked.isEmpty()) {
                    wishes.add(new WarmHints(index, List.of(), List.of(), asked));
                }
            }
        });
        return wishes;
    }

    @Override
    public void prepareFor(WarmHints wishes) {
        if (wishes.numbered().isEmpty() || room.isCrowded()) {
            return;
        }
        for (ShardNumberings shard : shards.values()) {
            if (shard.shard().settings().index().equals(wishes.index())) {
                wishes.numbered().forEach(wish -> want(shard, wish.key(), List.of(wish.column())));
            }
        }
    }

    /** A worker that follows a shard needs its numbers to be renewed, as a scan does. */
    private Optional<ClassFeed> feedOf(Shard shard, ClassSource.Subject subject) {
        Column key = subject.origin().key();
        Optional<ShardNumberings> known =
                numberingsOf(shard).filter(some -> !some.of(key).isEmpty());
        known.ifPresent(some -> ask(some, key));
        return known.map(some -> new ClassFeed(some, key, subject.columns()));
    }

    private Optional<ShardNumberings> numberingsOf(Shard shard) {
        return Optional.ofNullable(shard instanceof LiveShard live ? shards.get(live) : null);
    }

    @Override
    public Optional<Extent> extent(ShardReader reader, Column key) {
        ShardNumberings shard = shards.get(((PartsReader) reader).source());
        if (forcing.isPresent()) {
            ask(List.of(reader), key, Optional.empty());
        } else if (mode != ProjectionMode.OFF && shard != null && Numberings.canNumber(key)) {
            // It is asked of one shard after another, so waits would add up.
            ask(shard, key);
        }
        return open((PartsReader) reader, key).map(LocalNumberings::extentOf);
    }

    @Override
    public Optional<Extent> extent(ShardReader reader, Extent learnt) {
        PartsReader parts = (PartsReader) reader;
        Optional<ShardNumberings> shard = Optional.ofNullable(shards.get(parts.source()));
        Optional<LocalEpoch> named = shard.flatMap(known -> known.named(learnt.name()));
        Optional<LocalEpoch> confirmed = named.filter(epoch -> epoch.confirms(learnt));
        Optional<Extent> seen =
                confirmed.flatMap(_ -> open(parts, learnt.name())).map(LocalNumberings::extentOf);
        if (seen.isEmpty() && parts.source().count() >= LocalEpoch.ROWS_WORTH_A_LINE && room.tick() >= nextLineTick) {
            nextLineTick = room.tick() + TICKS_BETWEEN_LINES;
            LOG.info(
                    "A join at {} asked for {}, but this replica {}. It has {}",
                    reader.seqNo(),
                    learnt,
                    named.isEmpty()
                            ? "lacks that epoch"
                            : confirmed.isEmpty() ? "has not given all those numbers" : "cannot read that epoch then",
                    shard.stream()
                            .flatMap(known -> known.all().stream())
                            .flatMap(epoch -> epoch.numbering().stream())
                            .map(Numbering::name)
                            .toList());
        }
        return seen;
    }

    @Override
    public boolean isWorthAwaiting(ShardReader reader, Column key, int indexShards) {
        long awaitedRows =
                Math.clamp(room.cache().budgetBytes() / BYTES_PER_CROWDED_ROW, AWAITED_ROWS_IF_CROWDED, AWAITED_ROWS);
        return Optional.ofNullable(shards.get(((PartsReader) reader).source()))
                .filter(shard -> shard.shard().count() * indexShards >= awaitedRows)
                .map(shard -> renewals.get(new Keyed<>(shard, key)))
                .filter(renewal -> renewal.willNumber(reader.seqNo()))
                .isPresent();
    }

    @Override
    public boolean isNumbering(UUID index) {
        return renewals.values().stream()
                .anyMatch(
                        renewal -> renewal.shard().shard().settings().index().equals(index) && renewal.isFirstToCome());
    }

    private static Extent extentOf(NumberedReader reader) {
        try (reader) {
            return reader.extent();
        }
    }

    @Override
    public Optional<KeysByNumber> spell(Shard shard, NumberingName name, int from, int to) {
        return name.isAtPin()
                ? pinned.spell(shard, name, from, to)
                : read(shard, name, numbering -> Optional.of(numbering.spell(from, to)));
    }

    /** Other nodes ask for a pin's keys as they do for any. */
    public void spellPinsThrough(PinnedJoins joins) {
        pinned = joins;
    }

    @Override
    public Optional<Renumbering> renumbering(Shard shard, NumberingName name, int from, int to) {
        return read(shard, name, numbering -> numbering.renumbering(from, to));
    }

    private <T> Optional<T> read(Shard shard, NumberingName name, IOFunction<Numbering, Optional<T>> work) {
        Optional<LocalEpoch> epoch = numberingsOf(shard).flatMap(known -> known.named(name));
        epoch.ifPresent(some -> Effort.unstoppable(some::follow));
        return epoch.flatMap(LocalEpoch::numbering).filter(Numbering::acquire).flatMap(numbering -> {
            try {
                return work.apply(numbering);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                numbering.release();
            }
        });
    }

    /** What they take of the heap. */
    public long bytes() {
        return room.usedBytes();
    }

    /** About once a second, on one thread at a time. */
    public void maintain() {
        shards.keySet().removeIf(LiveShard::isClosed);
        renewals.values().removeIf(Renewal::isIdle);
        classes.maintain(room.tick());
        demands.values().removeIf(demand -> !demand.advance());
        for (ShardNumberings shard : shards.values()) {
            attempt(shard, shard::maintain);
            shard.all().stream()
                    .filter(copy -> !copy.isDropped())
                    .forEach(copy -> room.cache()
                            .noteNumbered(
                                    shard.shard().settings().index(),
                                    copy.epoch().key()));
            applied(shard);
        }
        for (Renewal renewal : renewals.values()) {
            if (renewal.mayTry()) {
                attempt(renewal.shard(), () -> renew(renewal));
            }
        }
    }

    private void renew(Renewal renewal) throws IOException {
        LiveShard shard = renewal.shard().shard();
        if (!(shard.openReader(shard.maxSeqNo()) instanceof Shard.Opened.Ready(var reader))) {
            return;
        }
        Optional<Write.Renumber> wish;
        try (reader) {
            wish = renewal.wish(demandOf(renewal.shard(), renewal.key()), (PartsReader) reader);
        }
        if (wish.isPresent() && renewal.shard().couldSort()) {
            renewal.tried();
            proposals.send(renewal.shard(), wish.get());
        }
    }

    private static void attempt(ShardNumberings shard, IORunnable work) {
        try {
            work.run();
        } catch (IOException | RuntimeException e) {
            if (!shard.shard().isClosed()) {
                LOG.warn(
                        "Could not keep up the numbers of shard {}",
                        shard.shard().settings().shard(),
                        e);
            }
        }
    }
}
