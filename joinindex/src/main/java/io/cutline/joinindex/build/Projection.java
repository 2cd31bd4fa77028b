package io.cutline.joinindex.build;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.joinindex.build.ReadMembers.Fitness;
import io.cutline.joinindex.slab.Aids;
import io.cutline.joinindex.slab.Loader;
import io.cutline.joinindex.slab.LooseRows;
import io.cutline.joinindex.slab.NumberDirectory;
import io.cutline.joinindex.slab.Rewrite;
import io.cutline.joinindex.slab.RowName;
import io.cutline.joinindex.slab.Sight;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.CutReaders;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some columns of a node's shards of an index, laid out by key and kept current. Any thread may read and follow. Whatever rewrites
 * slabs is for one thread at a time.
 */
final class Projection implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Projection.class);

    /** The writes since its runs may take one part in this many of the budget for columns. Beyond half of that, old readers give way. */
    private static final int FOLLOWED_SHARE = 4;

    /** A lease may hold a shard's history for many minutes, as after a node's death. Slabs keep only what is read, after one or two periods. */
    private static final int ROUNDS_PER_PERIOD = 15;

    private static final int FEW_ROWS = 256;

    /** A shard joins at a number that lagging cuts have passed, unless that would leave more than one row in this many to follow. */
    private static final int ROWS_PER_FOLLOWED = 256;

    private final PartRows source;
    private final Slabs slabs;

    /** Stands for it in the readers of a cut, which slow scans keep after it has been dropped. */
    private final Object identity = new Object();

    private final ColumnCache cache;
    private volatile Map<LiveShard, Member> members = Map.of();

    /** The ends of the last rounds, the newest first. Nearly every cut has passed the second, which is a second or two ago. */
    private volatile List<Sight> rounds = Collections.nCopies(2, new Sight(new long[0], 0));

    Projection(SharedField key, KeyIds ids, Slabs slabs, ColumnCache cache) {
        this.source = new PartRows(key, ids);
        this.slabs = slabs;
        this.cache = cache;
    }

    Slabs slabs() {
        return slabs;
    }

    KeyIds ids() {
        return source.ids();
    }

    /** Null if the shard has none. One that was closed and opened again is another shard. */
    Member memberOf(LiveShard shard) {
        Member member = members.get(shard);
        return member == null || member.isGone() ? null : member;
    }

    List<Member> members() {
        return members.values().stream().filter(member -> !member.isGone()).toList();
    }

    boolean hasOnlyGroup(int group) {
        return members.keySet().stream().allMatch(shard -> shard.settings().group() == group);
    }

    /** How the first reader's member holds these fields. Empty unless it has them all. */
    Optional<Map<SharedField, Stored>> columnsFor(List<ShardReader> readers, Set<SharedField> fields) {
        Map<SharedField, Stored> columns = new HashMap<>();
        for (ShardReader reader : readers) {
            Member member = memberOf(((PartsReader) reader).source());
            if (member != null) {
                member.columns().forEach(column -> columns.put(column.field(), column));
                columns.keySet().retainAll(fields);
                return columns.size() == fields.size() ? Optional.of(columns) : Optional.empty();
            }
        }
        return Optional.empty();
    }

    /** Empty if it has none of the readers' shards with these fields and at their numbers, or if it has been closed. */
    Optional<ProjectedRows> read(
            List<ShardReader> readers,
            Set<SharedField> fields,
            ProjectedRows.Search search,
            NumberDirectory numbers,
            AidWishes wanted) {
        Optional<Map<SharedField, Stored>> columns = columnsFor(readers, fields);
        if (columns.isEmpty()) {
            return Optional.empty();
        }
        Fitness fitness = new Fitness(columns.get().values());
        ReadMembers read = membersFor(readers, fitness);
        Sight sight = read.sight();
        Optional<Slabs.Held> held = read.numbers().isEmpty()
                ? Optional.empty()
                : slabs.hold(
                        _ -> search.in(new ProjectedRows.Scope(slabs, ids(), numbers, sight, columns.get(), wanted)));
        // Before the slabs were held, they may have been written without some of that.
        if (held.isPresent() && !read.allServe(fitness)) {
            held.get().close();
            return Optional.empty();
        }
        return held.map(
                found -> new ProjectedRows(found, sight, read.numbers(), read.others(), columns.get(), ids(), wanted));
    }

    /** Those that an earlier scan at this cut has found, if they serve all the readers. */
    private ReadMembers membersFor(List<ShardReader> readers, Fitness fitness) {
        AtomicReference<ReadMembers> kept = CutReaders.derive(readers, identity, AtomicReference::new);
        ReadMembers known = kept.get();
        if (known == null || !known.others().isEmpty() || !known.allServe(fitness)) {
            known = findMembers(readers, fitness);
            kept.set(known);
        }
        return known;
    }

    private ReadMembers findMembers(List<ShardReader> readers, Fitness fitness) {
        List<Member> read = new ArrayList<>(readers.size());
        List<ShardReader> others = new ArrayList<>();
        long[] seqNos = {};
        List<Sight> passed = rounds;
        for (ShardReader reader : readers) {
            Member member = memberOf(((PartsReader) reader).source());
            if (member != null && member.followed() < reader.seqNo()) {
                CpuScheduler.keepingCore(() -> Effort.unstoppable(() -> follow(member)));
            }
            seqNos = member == null ? seqNos : covering(seqNos, member.number);
            if (member != null && seqNos[member.number] == Sight.ABSENT && fitness.serves(member, reader.seqNo())) {
                seqNos[member.number] = reader.seqNo();
                read.add(member);
                member.noteRead(reader.seqNo());
            } else {
                others.add(reader);
            }
        }
        return new ReadMembers(read, Sight.after(seqNos, passed), others);
    }

    private static long[] covering(long[] seqNos, int member) {
        if (member < seqNos.length) {
            return seqNos;
        }
        long[] longer = Arrays.copyOf(seqNos, 2 * member + 1);
        Arrays.fill(longer, seqNos.length, longer.length, Sight.ABSENT);
        return longer;
    }

    static Sight sightOf(Collection<Member> some, ToLongFunction<Member> seqNo, int round) {
        long[] seqNos = {};
        for (Member member : some) {
            seqNos = covering(seqNos, member.number);
            seqNos[member.number] = seqNo.applyAsLong(member);
        }
        return new Sight(seqNos, round);
    }

    /** Takes in every write so far. */
    void follow() {
        members.values().forEach(this::follow);
    }

    private void follow(Member member) {
        try {
            member.follow(source, slabs, this::requireRoom);
        } catch (NoRoomException _) {
            LOG.debug(
                    "There is no room to follow the writes by {}", source.key().column());
        } catch (IOException | RuntimeException e) {
            if (!slabs.isClosed() && !member.shard.isClosed()) {
                LOG.warn(
                        "A projection by {} could not follow its writes",
                        source.key().column(),
                        e);
            }
        }
    }

    private void requireRoom() {
        if (isOverfull()) {
            throw new NoRoomException();
        }
    }

    /** Whether the writes since its runs take half of what they may. */
    boolean isCrowded() {
        return 2 * slabs.followedBytes() > cache.budgetBytes() / FOLLOWED_SHARE;
    }

    /** Whether writes have come faster than slabs could take them in. */
    boolean isOverfull() {
        return slabs.followedBytes() > cache.budgetBytes() / FOLLOWED_SHARE;
    }

    /** Follows, and notes what is settled. About once a second, on one thread at a time. */
    void advance() {
        members.values().stream().filter(member -> member.shard.isClosed()).forEach(Member::leave);
        follow();
        int round = slabs.endRound();
        // A member that is in the middle of following has marked writes beyond its number, but not beyond its shard's.
        Sight newest = sightOf(members(), member -> member.shard.maxSeqNo(), round);
        rounds = Stream.concat(Stream.of(newest), rounds.stream())
                .limit(2L * ROUNDS_PER_PERIOD)
                .toList();
        members().forEach(Member::holdWrites);
        if (round % ROUNDS_PER_PERIOD == 0) {
            members().forEach(Member::startPeriod);
        }
    }

    /**
     * Plans to take in the writes that no reader is likely to be below any more.
     *
     * @param joining members whose rows the slabs are being given
     */
    Rewrite plan(List<Member> joining, Aids aids, Runnable checkpoint) {
        boolean crowded = isCrowded();
        Sight lately = rounds.get(1);
        List<Member> all = Stream.concat(joining.stream(), members().stream()).toList();
        Sight settled = sightOf(
                all,
                member -> member.nearest(
                        Math.max(member.shard.floorSeqNo(), crowded ? lately.of(member.number) : member.lowestInUse())),
                0);
        List<Stored> columns = all.stream()
                .map(Member::columns)
                .distinct()
                .flatMap(List::stream)
                .distinct()
                .sorted(Stored.BY_NAME)
                .toList();
        return new Rewrite(columns, settled, crowded, aids, checkpoint);
    }

    /** Turns away the readers that slabs could not serve once they are written so. */
    Rewrite settle(Rewrite planned) {
        members().forEach(member -> member.raiseFloor(planned.settled().of(member.number)));
        return planned;
    }

    /** The number at which a shard should join, if no reader says. */
    static long laggingSeqNo(LiveShard shard) {
        return shard.maxSeqNo() - FEW_ROWS - shard.count() / ROWS_PER_FOLLOWED;
    }

    /**
     * Copies some shards' rows into the slabs, as new members that then take the place of any that those shards had.
     *
     * @param start gives a number for each shard. It joins there, or at its floor if that is higher
     */
    void admit(List<LiveShard> shards, ToLongFunction<LiveShard> start, List<Stored> columns, Aids aids, Crew crew) {
        BitSet taken = slabs.present();
        members.values().forEach(member -> taken.set(member.number));
        List<Member> joining = new ArrayList<>();
        boolean joined = false;
        try (Loader loader = slabs.loader()) {
            for (LiveShard shard : shards) {
                int number = taken.nextClearBit(0);
                if (number >= RowName.MOST_MEMBERS) {
                    throw new NoRoomException();
                }
                taken.set(number);
                joining.add(leased(number, shard, columns, start.applyAsLong(shard)));
            }
            Runnable checkpoint = holdingWrites(joining, crew.checkpoint());
            Queue<Member> unread = new ConcurrentLinkedQueue<>(joining);
            crew.forEach(crew.threads(), _ -> gather(unread, columns, loader, checkpoint));
            Rewrite rewrite = settle(plan(joining, aids, checkpoint));
            crew.atMost(slabs.loadsAtOnce(loader)).forEach(slabs.count(), slab -> slabs.load(slab, rewrite, loader));
            welcome(joining);
            joined = true;
        } finally {
            if (!joined) {
                joining.forEach(Member::leave);
            }
        }
    }

    /** The shard's floor may rise until the member holds it. */
    private static Member leased(int number, LiveShard shard, List<Stored> columns, long seqNo) {
        Member member = new Member(number, shard, columns, seqNo);
        long floor = Math.min(shard.floorSeqNo(), shard.maxSeqNo());
        if (floor <= seqNo) {
            return member;
        }
        Member higher = new Member(number, shard, columns, floor);
        member.leave();
        return higher;
    }

    private Runnable holdingWrites(List<Member> joining, Runnable checkpoint) {
        AtomicLong heldAtTick = new AtomicLong(cache.tick());
        return () -> {
            checkpoint.run();
            if (slabs.isClosed()) {
                throw new NoRoomException();
            }
            if (heldAtTick.get() != cache.tick()) {
                heldAtTick.set(cache.tick());
                joining.forEach(Member::holdWrites);
            }
        };
    }

    private void gather(Queue<Member> unread, List<Stored> columns, Loader loader, Runnable checkpoint) {
        LooseRows rows = new LooseRows(columns);
        Runnable afterSome = () -> {
            checkpoint.run();
            if (loader.isEnough(rows)) {
                loader.add(rows, checkpoint);
                rows.clear();
            }
        };
        for (Member member = unread.poll(); member != null; member = unread.poll()) {
            long seqNo = member.followed();
            if (!(member.shard.openReader(seqNo) instanceof Shard.Opened.Ready(PartsReader reader))) {
                member.leave();
                continue;
            }
            try (reader) {
                for (Part part : reader.parts()) {
                    int end = part.rowsThrough(seqNo);
                    if (end > 0) {
                        source.copy(
                                member, part, 0, end, row -> part.endVersions().isVisible(row, seqNo), rows, afterSome);
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        loader.add(rows, checkpoint);
    }

    /**
     * Brings saved slabs up to date. That needs none of the shards' history: the rows that a shard no longer has are ended, and those
     * with later numbers are added.
     */
    void resume(Map<LiveShard, SavedIndex.Shard> saved, List<Stored> columns, Crew crew) {
        List<Member> returning = new ArrayList<>();
        saved.forEach((shard, was) ->
                returning.add(leased(was.member(), shard, columns, Math.max(was.seqNo(), laggingSeqNo(shard)))));
        members = returning.stream().collect(Collectors.toMap(member -> member.shard, member -> member));
        LiveRows[] live = new LiveRows[sightOf(returning, Member::followed, 0).seqNos().length];
        crew.map(returning.size(), i -> {
            crew.checkpoint().run();
            Member member = returning.get(i);
            live[member.number] = member.resume(saved.get(member.shard).seqNo(), source, slabs, this::requireRoom);
            return member;
        });
        Sight now = sightOf(returning, Member::followed, 0);
        crew.forEach(
                slabs.count(),
                slab -> slabs.endAllBut(slab, (names, count) -> LiveRows.endedAmong(live, names, count), now));
        follow();
    }

    /** Lets scans read members whose rows all the slabs have. */
    void welcome(List<Member> joining) {
        Map<LiveShard, Member> all = new HashMap<>();
        members().forEach(member -> all.put(member.shard, member));
        List<Member> replaced = new ArrayList<>();
        joining.forEach(
                member -> Optional.ofNullable(all.put(member.shard, member)).ifPresent(replaced::add));
        members = all;
        replaced.forEach(Member::leave);
        joining.forEach(slabs.isClosed() ? Member::leave : this::follow);
    }

    long heapBytes() {
        return slabs.heapBytes() + (slabs.homes().orderedSlabs() == 0 ? ids().heapBytes() : 0);
    }

    /** Frees each slab as soon as no scan is reading it. */
    @Override
    public void close() {
        slabs.close();
        members.values().forEach(Member::leave);
    }
}
