package io.cutline.joinindex.build;

import com.google.common.collect.Sets;
import io.cutline.core.cpu.Deferrable;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.numbering.NumberingName;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Keeps a node's join indices in files, a folder for each index, and reads them back as its shards open. Thread-safe. */
final class SavedJoins implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SavedJoins.class);

    /** A restart catches up on so many ticks' writes in a second or two. */
    private static final int TICKS_BETWEEN_SAVES = 600;

    /** New columns and shards come in bursts. */
    private static final int TICKS_AFTER_CHANGE = 5;

    /** A wave has renumbered more than one shard in this many. */
    private static final int WAVE_SHARE = 4;

    private static final int TICKS_AFTER_WAVE = 30;

    /** How long saved rows wait for one more of their shards to open. Without rows, a late shard loses little. */
    private static final int TICKS_FOR_NEXT_SHARD = 30;

    private static final int TICKS_FOR_NEXT_SMALL_SHARD = 3;

    /** Shards close before the node stops, and that must not pass for the end of their index. */
    private static final int TICKS_UNTIL_DELETED = 60;

    private static final int TICKS_UNTIL_NEVER_OPENED = 1800;

    private static final int QUIET_TICKS = 2;

    private final Workshop workshop;
    private final Projections projections;
    private final Path root;
    private final Executor saver;
    private final Map<UUID, OfIndex> byIndex = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** What is being done with an index's folder. Only work in the background leads on from the states that end in "ing". */
    private enum State {
        /** It has files of an earlier run, and none of its shards has opened. */
        UNREAD,
        READING,
        /** What was read waits for the shards. */
        READ,
        RESTORING,
        IDLE,
        SAVING
    }

    /** @param saver runs saves, which may give way to queries at each {@link Deferrable#giveWay} */
    SavedJoins(Workshop workshop, Projections projections, Path root, Executor saver) throws IOException {
        this.workshop = workshop;
        this.projections = projections;
        this.root = root;
        this.saver = saver;
        try (var folders =
                Files.newDirectoryStream(Files.createDirectories(root), "????????-????-????-????-????????????")) {
            for (Path folder : folders) {
                UUID index = UUID.fromString(folder.getFileName().toString());
                boolean whole = Files.exists(folder.resolve(Save.CONTENTS)) && workshop.mode() != ProjectionMode.OFF;
                byIndex.put(index, new OfIndex(index, whole ? State.UNREAD : State.IDLE));
            }
        }
    }

    /** @param afterDictionaries is run once the index's fields have the dictionaries that were saved */
    void opened(ShardFolder shard, Runnable afterDictionaries) {
        byIndex.compute(shard.shard().settings().index(), (index, known) -> {
                    OfIndex own = known == null ? new OfIndex(index, State.IDLE) : known;
                    own.add(shard);
                    return own;
                })
                .opened(afterDictionaries);
    }

    /** Whether the index's join indices are on their way from their files, so that no others should be built. */
    boolean isRestoring(UUID index) {
        OfIndex own = byIndex.get(index);
        return own != null && own.isRestoring();
    }

    /** What the index's files take of the disk. */
    long bytesOf(UUID index) {
        OfIndex own = byIndex.get(index);
        return own == null ? 0 : own.bytes;
    }

    boolean areReady() {
        return byIndex.values().stream().noneMatch(OfIndex::isRestoring);
    }

    /** About once a second. */
    void maintain() {
        byIndex.values().forEach(OfIndex::maintain);
        byIndex.keySet().forEach(index -> byIndex.computeIfPresent(index, (_, own) -> own.isOver() ? null : own));
    }

    void saveUntil(long deadlineNanos) {
        byIndex.values()
                .forEach(own -> own.saveForRestart(() -> {
                    if (workshop.nanoTime().getAsLong() - deadlineNanos > 0) {
                        throw new CancellationException();
                    }
                }));
    }

    /** No file is written once this has returned. */
    @Override
    public void close() {
        closed = true;
        byIndex.values().forEach(OfIndex::close);
    }

    private void checkpoint() {
        Deferrable.giveWay(() -> closed);
        if (closed) {
            throw new CancellationException();
        }
    }

    private final class OfIndex {
        private final UUID index;
        private final Path folder;
        private final List<ShardFolder> shards = new CopyOnWriteArrayList<>();
        private final List<Runnable> waiting = new ArrayList<>();

        /** Held by the work in the background. */
        private final ReentrantLock working = new ReentrantLock();

        private volatile State state;
        private volatile Restore restore;
        private volatile long bytes;
        private volatile Map<Save.Content, String> files = Map.of();

        private long activeAtTick = workshop.tick();
        private long savedAtTick = workshop.tick();
        private long changedAtTick;
        private Object shape = Set.of();
        private Object savedShape = Set.of();
        private Set<NumberingName> epochs = Set.of();
        private Set<NumberingName> savedEpochs = Set.of();
        private long renumberedAtTick;
        private Object savedProgress;

        OfIndex(UUID index, State state) {
            this.index = index;
            this.state = state;
            folder = root.resolve(index.toString());
        }

        boolean isRestoring() {
            return state == State.READING || state == State.READ || state == State.RESTORING;
        }

        synchronized void add(ShardFolder shard) {
            shards.add(shard);
            activeAtTick = workshop.tick();
        }

        synchronized void opened(Runnable afterDictionaries) {
            if (state == State.UNREAD || state == State.READING) {
                waiting.add(afterDictionaries);
            } else {
                afterDictionaries.run();
            }
            if (state == State.UNREAD) {
                start(
                        State.READING,
                        workshop.builders().quick(),
                        () -> restore = Restore.read(workshop, index, folder, allCores()));
            }
            restoreOnceOpen();
        }

        /** The node is of little use until they are ready. */
        private Crew allCores() {
            return new Crew(Runtime.getRuntime().availableProcessors(), SavedJoins.this::checkpoint);
        }

        private void start(State doing, Executor executor, IORunnable work) {
            state = doing;
            long startTick = workshop.tick();
            executor.execute(() -> {
                try (Deferrable.Hold _ = Deferrable.lock(working)) {
                    checkpoint();
                    work.run();
                    LOG.atLevel(workshop.tick() - startTick > QUIET_TICKS ? Level.INFO : Level.DEBUG)
                            .log("{} the join indices of {} took {} s", doing, index, workshop.tick() - startTick);
                } catch (CancellationException _) {
                    LOG.debug("Gave up {} the join indices of {}", doing, index);
                } catch (IOException | RuntimeException e) {
                    if (!closed
                            && shards.stream().noneMatch(open -> open.shard().isClosed())) {
                        LOG.warn("{} the join indices in {} failed: {}", doing, folder, e.toString());
                    }
                } finally {
                    finished();
                }
            });
        }

        private synchronized void finished() {
            bytes = Stream.ofNullable(folder.toFile().listFiles())
                    .flatMap(Stream::of)
                    .mapToLong(File::length)
                    .sum();
            state = restore != null ? State.READ : State.IDLE;
            waiting.forEach(Runnable::run);
            waiting.clear();
            restoreOnceOpen();
        }

        private void restoreOnceOpen() {
            if (state != State.READ || closed) {
                return;
            }
            Restore read = restore;
            read.holdDictionaries();
            Set<Integer> open =
                    shards.stream().map(each -> each.shard().settings().shard()).collect(Collectors.toSet());
            if (Arrays.stream(read.shards()).allMatch(open::contains)
                    || workshop.tick() - activeAtTick
                            > (read.hasRows() ? TICKS_FOR_NEXT_SHARD : TICKS_FOR_NEXT_SMALL_SHARD)) {
                start(State.RESTORING, workshop.builders().quick(), () -> {
                    restore = null;
                    try (read) {
                        read.finish(projections, List.copyOf(shards), allCores());
                        files = read.files();
                        noteRestored(read.isWhole());
                    }
                });
            }
        }

        synchronized void maintain() {
            shards.removeIf(open -> open.shard().isClosed());
            List<ProjectionDemand> demands = projections.joinIndicesOf(index);
            if (state == State.IDLE && bytes > 0 && root.toFile().getUsableSpace() < Save.spareBytes(bytes) / 8 * 5) {
                LOG.warn("The disk is nearly full, so the join indices in {} are deleted from it", folder);
                files = Map.of();
                start(State.SAVING, workshop.helper(), () -> IOUtils.rm(folder));
            } else if (state == State.IDLE && !demands.isEmpty()) {
                activeAtTick = workshop.tick();
                saveIfDue(demands);
            } else if (isUnused() && Files.exists(folder)) {
                files = Map.of();
                savedShape = Set.of();
                start(State.SAVING, saver, () -> IOUtils.rm(folder));
            }
            restoreOnceOpen();
        }

        /** Unless rows had to be copied from the shards again, the files will do until the next save is due. */
        private synchronized void noteRestored(boolean whole) {
            savedShape = whole ? shapeOf(projections.joinIndicesOf(index)) : savedShape;
            savedEpochs = epochsOf(projections.joinIndicesOf(index));
        }

        /** It changes whenever rows are copied from a shard, and with each further join and each column. */
        private static Object shapeOf(List<ProjectionDemand> demands) {
            return Stream.concat(
                            Stream.concat(
                                            membersOf(demands),
                                            demands.stream().flatMap(demand -> demand.wanted.links().stream()))
                                    .map(System::identityHashCode),
                            membersOf(demands)
                                    .flatMap(member -> member.columns().stream())
                                    .map(held -> held.field().column()))
                    .collect(Collectors.toSet());
        }

        private static Stream<Member> membersOf(List<ProjectionDemand> demands) {
            return demands.stream()
                    .flatMap(demand -> demand.keeper.projection().stream())
                    .flatMap(kept -> kept.members().stream());
        }

        private boolean isUnused() {
            long idle = workshop.tick() - activeAtTick;
            return state == State.IDLE
                    ? idle > TICKS_UNTIL_DELETED
                    : state == State.UNREAD && idle > TICKS_UNTIL_NEVER_OPENED;
        }

        synchronized boolean isOver() {
            return shards.isEmpty() && isUnused() && !Files.exists(folder);
        }

        private void saveIfDue(List<ProjectionDemand> demands) {
            Object shapeNow = shapeOf(demands);
            if (!shapeNow.equals(shape)) {
                shape = shapeNow;
                changedAtTick = workshop.tick();
            }
            long progress = membersOf(demands).mapToLong(Member::followed).sum()
                    + demands.stream()
                            .mapToLong(demand -> demand.learner.progress())
                            .sum();
            boolean due = hasLeftSavedEpochs(demands)
                    || (!shape.equals(savedShape) && workshop.tick() - changedAtTick >= TICKS_AFTER_CHANGE)
                    || (!Objects.equals(progress, savedProgress)
                            && workshop.tick() - savedAtTick >= TICKS_BETWEEN_SAVES);
            if (due && membersOf(demands).findAny().isPresent()) {
                savedShape = shape;
                savedEpochs = epochs;
                savedProgress = progress;
                savedAtTick = workshop.tick();
                start(State.SAVING, saver, () -> save(demands, isLarge(), SavedJoins.this::checkpoint));
            }
        }

        /** Whether a wave of renumbering has passed. A start would then have to learn those keys under load. */
        private boolean hasLeftSavedEpochs(List<ProjectionDemand> demands) {
            Set<NumberingName> now = epochsOf(demands);
            renumberedAtTick = now.equals(epochs) ? renumberedAtTick : workshop.tick();
            epochs = now;
            return isLarge()
                    && WAVE_SHARE * Sets.difference(now, savedEpochs).size() > now.size()
                    && workshop.tick() - renumberedAtTick >= TICKS_AFTER_WAVE;
        }

        private static Set<NumberingName> epochsOf(List<ProjectionDemand> demands) {
            return demands.stream()
                    .flatMap(demand -> demand.learner.current().stream())
                    .map(LearntNumbers::name)
                    .collect(Collectors.toSet());
        }

        /** The rows of a small one are worth saving only if few writes follow, which is known only at a stop. */
        private boolean isLarge() {
            return shards.stream().mapToLong(open -> open.shard().count()).sum() >= workshop.manyRows();
        }

        void saveForRestart(Runnable checkpoint) {
            List<Runnable> save = new ArrayList<>();
            synchronized (this) {
                List<ProjectionDemand> demands = projections.joinIndicesOf(index);
                if (state == State.IDLE
                        && membersOf(demands).findAny().isPresent()
                        && !(isLarge() && shapeOf(demands).equals(savedShape))) {
                    start(State.SAVING, save::add, () -> save(demands, true, checkpoint));
                }
            }
            save.forEach(Runnable::run);
        }

        private void save(List<ProjectionDemand> demands, boolean withRows, Runnable checkpoint) throws IOException {
            try (Save save = new Save(workshop, folder, files, checkpoint)) {
                files = save.write(demands, List.copyOf(shards), withRows);
            }
        }

        void close() {
            working.lock();
            try {
                Optional.ofNullable(restore).ifPresent(Restore::close);
            } finally {
                working.unlock();
            }
        }
    }
}
