package io.cutline.exec.task;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.data.Column;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.CutReaders;
import io.cutline.shard.Misfit;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** The readers of one request, and the shards for which this node has none. Once open, they can be shared. */
final class Readers implements AutoCloseable {
    private static final int WAITS_FOR_LAGGING_REPLICA = 4;
    private static final Duration WAIT = Duration.ofMillis(1);

    /** A shard that is open, and how far its scan has come. */
    record Position(ShardCursor cursor, ShardReader reader, long documents, Readers owner) {
        Position at(ShardCursor moved) {
            return new Position(moved, reader, documents, owner);
        }
    }

    /** One shard that stands for its group. */
    private record Witness(int number, Shard shard) {}

    private final List<Position> opened = new ArrayList<>();
    private final List<ShardCursor> unopened = new ArrayList<>();
    private final List<ScanReply.Refusal> refusals = new ArrayList<>();
    private final Map<Integer, Witness> witnesses = new HashMap<>();
    private final AtomicInteger users = new AtomicInteger(1);

    /** The fields that have no misfit here. To ask each shard again would cost as much as opening it. */
    private final Set<Column> fitting = ConcurrentHashMap.newKeySet();

    /** Likewise, those that have no doubtful date. */
    private final Set<Column> agreeing = ConcurrentHashMap.newKeySet();

    private final Recent<MisfitCheck> passed = new Recent<>(32);
    private CutReaders all;
    private long documents;
    private boolean areAllAtStart = true;
    private int waits;

    private Readers() {}

    static Readers open(LocalShards shards, Fragment.Target target, List<ShardCursor> cursors) {
        Readers readers = new Readers();
        try {
            for (ShardCursor cursor : cursors) {
                shards.shardAt(target.index(), target.epoch(), cursor.shard(), cursor.cutSeqNo())
                        .ifPresentOrElse(
                                shard -> readers.open(shard, cursor, target.pin()),
                                () -> readers.refuse(cursor, ScanReply.Reason.NO_TRUSTED_REPLICA));
            }
            for (Position position : readers.opened) {
                readers.documents += position.documents;
                readers.areAllAtStart &= position.cursor.batch() == 0 && position.cursor.afterSeqNo() < 0;
            }
            readers.all = new CutReaders(Lists.map(readers.opened, Position::reader));
            return readers;
        } catch (RuntimeException | Error e) {
            readers.close();
            throw e;
        }
    }

    /** The readers of some positions of one request. If those are all of them, the list is the one that every request shares. */
    @SuppressWarnings("ReferenceEquality")
    static List<ShardReader> of(List<Position> some) {
        if (areAll(some)) {
            return some.getFirst().owner.all;
        } else if (!some.isEmpty()) {
            CutReaders all = some.getFirst().owner.all;
            int same = 0;
            while (some.size() == all.size() && same < all.size() && some.get(same).reader == all.get(same)) {
                same++;
            }
            if (same == all.size()) {
                return all;
            }
        }
        return Lists.map(some, Position::reader);
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean areAll(List<Position> some) {
        return !some.isEmpty() && some.getFirst().owner != null && some == some.getFirst().owner.opened;
    }

    /** True only if none has come any way. It looks at none of them, and may be false even so. */
    static boolean areKnownAtStart(List<Position> some) {
        return areAll(some) && some.getFirst().owner.areAllAtStart;
    }

    static long documentsOf(List<Position> some) {
        if (areAll(some)) {
            return some.getFirst().owner.documents;
        }
        long sum = 0;
        for (Position position : some) {
            sum += position.documents;
        }
        return sum;
    }

    boolean havePassed(MisfitCheck check) {
        return passed.find(check.hashCode(), check::equals) != null;
    }

    void notePassed(MisfitCheck check) {
        passed.add(check.hashCode(), check);
    }

    /** Whether the replicas that these were opened on are still here, and trusted. A group's shards come and go together. */
    boolean areStillServed(LocalShards shards, Fragment.Target target) {
        for (Witness witness : witnesses.values()) {
            if (!witness.shard.equals(
                    shards.shard(target.index(), target.epoch(), witness.number).orElse(null))) {
                return false;
            }
        }
        return true;
    }

    /** As {@link ShardReader#findMisfit}. */
    Optional<Misfit> findMisfit(Column field) {
        return findOnce(field, fitting, reader -> reader.findMisfit(field));
    }

    /** As {@link io.cutline.shard.ShardStore#findDoubtfulDate}, which {@code find} asks of one shard. */
    Optional<String> findDoubtfulDate(Column field, Function<ShardReader, Optional<String>> find) {
        return findOnce(field, agreeing, find);
    }

    /** What no shard has at this cut, none will have later. */
    private <T> Optional<T> findOnce(Column field, Set<Column> clean, Function<ShardReader, Optional<T>> find) {
        if (!clean.contains(field)) {
            for (ShardReader reader : all) {
                Optional<T> found = find.apply(reader);
                if (found.isPresent()) {
                    return found;
                }
            }
            clean.add(field);
        }
        return Optional.empty();
    }

    boolean areOverdue() {
        return opened.stream().anyMatch(position -> position.reader().isOverdue());
    }

    /** Adds a user, who must close them too. False if the last one has already. */
    boolean tryShare() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    private void open(Shard shard, ShardCursor cursor, Optional<UUID> pin) {
        // A follower is usually behind by less than it would take to ask another node.
        while (waits < WAITS_FOR_LAGGING_REPLICA && shard.maxSeqNo() < cursor.cutSeqNo()) {
            waits++;
            LockSupport.parkNanos(WAIT.toNanos());
        }
        Shard.Opened outcome = pin.isPresent()
                ? shard.pins().openReader(pin.get(), cursor.cutSeqNo())
                : shard.openReader(cursor.cutSeqNo());
        switch (outcome) {
            case Shard.Opened.Ready(var reader) -> {
                opened.add(new Position(cursor, reader, pin.isPresent() ? reader.rows() : shard.count(), this));
                witnesses.computeIfAbsent(reader.group(), _ -> new Witness(cursor.shard(), shard));
            }
            case Shard.Opened.Behind _ -> refuse(cursor, ScanReply.Reason.BEHIND);
            case Shard.Opened.Expired _ -> refuse(cursor, ScanReply.Reason.EXPIRED);
        }
    }

    private void refuse(ShardCursor cursor, ScanReply.Reason reason) {
        unopened.add(cursor);
        refusals.add(new ScanReply.Refusal(cursor.shard(), reason));
    }

    List<Position> opened() {
        return opened;
    }

    List<ShardCursor> unopened() {
        return unopened;
    }

    List<ScanReply.Refusal> refusals() {
        return refusals;
    }

    @Override
    public void close() {
        if (users.decrementAndGet() == 0) {
            opened.forEach(position -> position.reader().close());
        }
    }
}
