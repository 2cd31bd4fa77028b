package io.cutline.shard.pinned;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.PinnedJoins;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.PinnedScanner;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store's numberings and join indices at pins. It builds one join index or column at a time, in the background. */
public final class LocalPinnedJoins implements PinnedJoins {
    private static final Logger LOG = LoggerFactory.getLogger(LocalPinnedJoins.class);

    /** A build may find only after many seconds that it has no room. */
    static final int TICKS_AFTER_NO_ROOM = 600;

    static final int TICKS_AFTER_NO_ANSWER = 5;

    private final PinnedCache cache;
    private final Supplier<ColumnCache> columns;
    private final Executor builder;
    private final BiConsumer<UUID, ScanSpec> checkTerms;
    private final AtomicReference<CompletableFuture<Boolean>> building = new AtomicReference<>();
    private volatile Optional<NumberSource> source = Optional.empty();

    /** Is cached for a while in place of what could not be built. */
    private record Failure(Object wanted) {}

    /**
     * @param own the node's own columns, which come first
     * @param columns gives the cache for scans at pins
     * @param checkTerms throws TOO_MANY_TERMS if a list is longer than the index allows
     */
    public LocalPinnedJoins(
            ChildPool pool,
            ColumnCache own,
            Supplier<ColumnCache> columns,
            Executor builder,
            BiConsumer<UUID, ScanSpec> checkTerms) {
        cache = new PinnedCache(pool, own);
        this.columns = columns;
        this.builder = builder;
        this.checkTerms = checkTerms;
    }

    @Override
    public Numberings numberings(UUID pin) {
        return new PinnedNumberings(this, pin);
    }

    @Override
    public JoinIndices joinIndices(UUID pin) {
        return source.<JoinIndices>map(origins -> new PinnedJoinIndices(this, cache, origins, pin))
                .orElse(JoinIndices.NONE);
    }

    @Override
    public void learnFrom(NumberSource origins) {
        source = Optional.of(origins);
    }

    /** About once a second, in the background. */
    public void maintain() {
        cache.tidy();
    }

    /** What it takes of the heap. */
    public long bytes() {
        return cache.bytes();
    }

    void checkTerms(UUID index, ScanSpec spec) {
        checkTerms.accept(index, spec);
    }

    IntFunction<SharedField> fieldsOf(UUID index, ScanSpec spec) {
        ColumnCache aside = columns.get();
        return position -> aside.field(index, spec.columns().get(position));
    }

    /** Empty if there is no room. It takes one pass over the sequence numbers, so queries that come together each make their own. */
    Optional<PinnedNumbering> number(ShardReader reader, UUID pin) {
        PinnedShard shard = PinnedShard.of(reader, pin);
        Optional<PinnedNumbering> known = cache.get(shard, PinnedNumbering.class);
        if (known.isPresent()) {
            return known;
        }
        try (PinnedCache.Build build = cache.begin()) {
            UUID index = ((PartsReader) reader).source().settings().index();
            var made = new PinnedNumbering(index, shard, RowRanks.of(reader, build));
            build.keep(shard, made, made.ranks.bytes(), shard::isPinned);
            return cache.get(shard, PinnedNumbering.class);
        } catch (NoRoomException _) {
            return Optional.empty();
        }
    }

    @Override
    public Optional<KeysByNumber> spell(Shard shard, NumberingName name, int from, int to) {
        List<PinnedNumbering> found = cache.find(
                PinnedNumbering.class,
                each -> each.shard.replica().equals(shard) && each.keyOf(name).isPresent());
        return found.stream()
                .findAny()
                .flatMap(numbering -> numbering.shard.open().map(reader -> {
                    try (reader) {
                        var spec = new ScanSpec(
                                List.of(numbering.keyOf(name).orElseThrow()), Expr.TRUE, List.of(), List.of(0));
                        var keys =
                                new PinnedScanner(spec, column -> columns.get().field(name.index(), column));
                        return numbering.spell(reader, name, keys, from, to);
                    }
                }));
    }

    /**
     * Begins a build unless another is running, and waits for a moment. False if it is not worth asking again, since it has lately failed.
     *
     * @param wanted is equal for the same build
     */
    boolean build(Object wanted, Runnable work) {
        Failure failure = new Failure(wanted);
        if (cache.has(failure)) {
            return false;
        }
        var own = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> other = building.compareAndExchange(null, own);
        if (other == null) {
            builder.execute(() -> {
                try {
                    attempt(failure, work);
                } finally {
                    building.set(null);
                    own.complete(true);
                }
            });
        }
        CpuScheduler.await(CompletableFuture.anyOf(other == null ? own : other, Readiness.nextLook()));
        return !cache.has(failure);
    }

    private void attempt(Failure failure, Runnable work) {
        int pauseTicks = TICKS_AFTER_NO_ROOM;
        try {
            work.run();
            pauseTicks = 0;
        } catch (NoRoomException _) {
            LOG.warn("There is no room for a join index at a named cut, so its joins send their keys as they are");
        } catch (PinnedIndexBuilder.UnavailableException e) {
            LOG.debug("A join index at a named cut lacked {}", e.getMessage());
            pauseTicks = TICKS_AFTER_NO_ANSWER;
        } catch (RuntimeException e) {
            LOG.warn("A join index at a named cut could not be built", e);
        } finally {
            if (pauseTicks > 0) {
                long endTick = cache.tick() + pauseTicks;
                cache.begin().keep(failure, failure, 0, () -> cache.tick() < endTick);
            }
        }
    }
}
