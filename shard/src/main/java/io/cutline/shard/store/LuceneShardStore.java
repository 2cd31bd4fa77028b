package io.cutline.shard.store;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.disk.MappedFolder;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Turns;
import io.cutline.core.settings.NodeSettings;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.codec.CodeTables;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.memory.ReadAhead;
import io.cutline.shard.numbering.EpochFiles;
import io.cutline.shard.numbering.LocalNumberings;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.pinned.LocalPinnedJoins;
import io.cutline.shard.scan.ColumnScanner;
import io.cutline.shard.scan.ElementScanner;
import io.cutline.shard.scan.PinnedScanner;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/** A node's shards, each a Lucene index behind a memtable. */
public final class LuceneShardStore implements ShardStore {
    private final SharedResources workshop;
    private final IOFunction<Path, Directory> disk;
    private final Background background;
    private final JoinIndexProvider projections;
    private final LocalPinnedJoins pinnedJoins;
    private final EarlierDates earlierDates;
    private final AtomicBoolean maintaining = new AtomicBoolean();
    private final Set<LuceneShard> shards = ConcurrentHashMap.newKeySet();
    private final Map<UUID, Integer> maxTermsCounts = new ConcurrentHashMap<>();

    /** A store with its own threads, a pool of its own, and no join indices. */
    public LuceneShardStore(LongSupplier nanoTime) {
        this(MemoryPool.of(NodeSettings.inForce()), nanoTime);
    }

    /** A store without join indices, whose merges give way to nobody. */
    public LuceneShardStore(MemoryPool pool, LongSupplier nanoTime) {
        this(ProjectionMode.inForce(), JoinIndexProvider.NONE, pool, new CpuScheduler(1), nanoTime);
    }

    /** @param cpu whose queries its merges give way to */
    public LuceneShardStore(
            ProjectionMode mode,
            JoinIndexProvider.Factory joins,
            MemoryPool pool,
            CpuScheduler cpu,
            LongSupplier nanoTime) {
        this(mode, joins, Limits.in(pool), nanoTime, new BackgroundThreads(cpu, nanoTime), LuceneShardStore::map);
    }

    LuceneShardStore(
            ProjectionMode mode,
            JoinIndexProvider.Factory joins,
            Limits limits,
            LongSupplier nanoTime,
            Background background,
            IOFunction<Path, Directory> disk) {
        ColumnCache cache = new ColumnCache(limits.pool());
        MemtableMemory memtables = new MemtableMemory(limits);
        this.workshop = new SharedResources(
                limits,
                cache,
                new PinnedReads(cache, limits.pool()),
                new LocalNumberings(mode, cache, background::warm, this::checkTerms),
                memtables,
                new FieldMemory(limits.pool().child(MemoryUse.FIELDS)),
                new CodeTables(limits.pool().child(MemoryUse.SEGMENTS)),
                new WritePace(background, memtables::hasRoom),
                new Turns(limits.pool()),
                new Turns(limits.pool()),
                new Turns(limits.pool()),
                new Turns(limits.pool()),
                nanoTime,
                background);
        this.projections = joins.create(new JoinIndexProvider.Host(
                mode,
                limits.manyRows(),
                cache,
                limits.pool().child(MemoryUse.PROJECTIONS),
                shards,
                background,
                this::checkTerms,
                nanoTime));
        pinnedJoins = new LocalPinnedJoins(
                limits.pool().child(MemoryUse.SEGMENTS),
                cache,
                workshop.pinnedReads()::cache,
                background::warm,
                this::checkTerms);
        workshop.numberings().spellPinsThrough(pinnedJoins);
        this.disk = disk;
        this.background = background;
        earlierDates = new EarlierDates(this, shards, background);
        background.everySecond(this::tick);
    }

    static Directory map(Path folder) throws IOException {
        return ReadAhead.takeOver(new MappedFolder(folder));
    }

    /** Keeps join indices in this folder, and takes them from there as their shards open. Call it before any does. */
    public void saveJoinIndicesIn(Path folder) throws IOException {
        projections.saveIn(folder);
    }

    /** For a node that is about to stop, once its shards have committed. It gives up at that time. */
    public void saveJoinIndicesUntil(long deadlineNanos) {
        projections.saveUntil(deadlineNanos);
    }

    @Override
    public Shard open(Path folder, Settings settings, Consumer<IOException> onFailure) throws IOException {
        ShardFiles files = new ShardFiles(disk.apply(folder));
        Closeable opened = files;
        try {
            SegmentWriter writer = new SegmentWriter(files, settings, workshop);
            opened = writer;
            LuceneShard shard = new LuceneShard(
                    writer,
                    new EpochFiles(files.getDelegate(), files, files::freeDiskBytes),
                    settings,
                    workshop,
                    onFailure);
            register(shard);
            projections.opened(shard, folder);
            return shard;
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(opened);
            throw e;
        }
    }

    private void checkTerms(UUID index, ScanSpec spec) {
        int cap = maxTermsCounts.getOrDefault(index, Integer.MAX_VALUE);
        int terms = spec.mostTerms();
        if (terms > cap) {
            throw ErrorCode.TOO_MANY_TERMS.error(
                    "a filter has ", terms, " terms, and the index's max_terms_count is ", cap);
        }
    }

    @Override
    public Scanner scanner(UUID index, ScanSpec spec) {
        return scannerOfTable(index, spec, each -> scannerOfParts(index, each));
    }

    @Override
    public Scanner pinnedScanner(UUID index, ScanSpec spec) {
        ColumnCache cache = workshop.pinnedReads().cache();
        return scannerOfTable(index, spec, each -> new PinnedScanner(each, column -> cache.field(index, column)));
    }

    @Override
    public Optional<String> findDoubtfulDate(UUID index, ShardReader reader, boolean isPinned, Column field) {
        return EarlierDates.findDoubtful(
                (PartsReader) reader, field, spec -> isPinned ? pinnedScanner(index, spec) : scanner(index, spec));
    }

    private Scanner scannerOfTable(UUID index, ScanSpec spec, Function<ScanSpec, Scanner> ofParts) {
        checkTerms(index, spec);
        return spec.columns().stream().anyMatch(Column::isNested)
                ? new ElementScanner(spec, ofParts)
                : ofParts.apply(spec);
    }

    private Scanner scannerOfParts(UUID index, ScanSpec spec) {
        return projections.wrap(
                new ColumnScanner(spec, column -> workshop.cache().field(index, column)));
    }

    @Override
    public void close() {
        shards.forEach(LuceneShard::close);
        projections.close();
        background.close();
    }

    @Override
    public JoinIndices joinIndices() {
        return projections.joinIndices();
    }

    @Override
    public LocalPinnedJoins pinnedJoins() {
        return pinnedJoins;
    }

    public EarlierDates earlierDates() {
        return earlierDates;
    }

    ColumnCache columns() {
        return workshop.cache();
    }

    @Override
    public LocalNumberings numberings() {
        return workshop.numberings();
    }

    /** What column arrays, postings, projections and dictionaries take of the heap. */
    public long cachedBytes() {
        return workshop.cache().bytes();
    }

    PinnedReads pinnedReads() {
        return workshop.pinnedReads();
    }

    /** The part of {@link #cachedBytes} which is dictionaries and their translations. */
    public long dictionaryBytes() {
        return workshop.cache().dictionaryBytes();
    }

    /** What they take of native memory. */
    public long offHeapBytes() {
        return workshop.cache().offHeapBytes() + projections.offHeapBytes();
    }

    /** How many scans have read a projection. */
    public long projectedScans() {
        return projections.scansServed();
    }

    private synchronized void register(LuceneShard shard) {
        shards.add(shard);
        maxTermsCounts.put(shard.settings().index(), shard.settings().maxTermsCount());
    }

    private synchronized void forgetClosed() {
        if (shards.removeIf(LuceneShard::isClosed)) {
            maxTermsCounts
                    .keySet()
                    .retainAll(shards.stream()
                            .map(shard -> shard.settings().index())
                            .collect(Collectors.toSet()));
        }
    }

    private void tick() {
        forgetClosed();
        shards.forEach(LuceneShard::tick);
        projections.tick();
        earlierDates.tick();
        workshop.cache().advance();
        workshop.pinnedReads().tick(background::build);
        if (maintaining.compareAndSet(false, true)) {
            background.build(this::maintainCaches);
        }
    }

    private void maintainCaches() {
        try {
            workshop.cache().tidy();
            pinnedJoins.maintain();
            workshop.numberings().maintain();
            projections.maintain();
            Set<UUID> speculated = workshop.cache().speculatedIndices();
            shards.stream()
                    .filter(shard -> speculated.contains(shard.settings().index()))
                    .forEach(LuceneShard::warmMemtable);
        } finally {
            maintaining.set(false);
        }
    }
}
