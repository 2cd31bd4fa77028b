package io.cutline.shard.pinned;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Packing;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.scan.Scan;
import io.cutline.shard.scan.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds one {@link PinnedIndex} or one of its columns, and puts it in the cache. It reads the shards' parts with dictionaries of its own, so
 * it leaves nothing in any other cache. For one thread and one use.
 */
final class PinnedIndexBuilder implements AutoCloseable {
    /** With a short key. It only spares a build that would run out of room late. */
    private static final int LEAST_BYTES_PER_KEY = 32;

    private static final int LOADING_BYTES_PER_ROW = 16;

    private final PinnedCache cache;
    private final PinnedCache.Build memory;
    private final List<ShardReader> readers = new ArrayList<>();
    private long chargedForKeys;

    private final long[] codes = new long[Scan.RUN_ROWS];
    private final int[] ranks = new int[Scan.RUN_ROWS];

    /** Something that the build needs has gone, or does not answer. */
    static final class UnavailableException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnavailableException(String what) {
            super(what, null, false, false);
        }
    }

    PinnedIndexBuilder(PinnedCache cache) {
        this.cache = cache;
        memory = cache.begin();
    }

    /** @param names of all the origin's shards, in order */
    PinnedIndex buildIndex(
            PinnedIndex.Subject subject, List<PinnedShard> shards, List<NumberingName> names, NumberSource source) {
        shards.forEach(this::open);
        long rows = readers.stream().mapToLong(ShardReader::rows).sum();
        long slots = names.stream().mapToLong(NumberingName::sorted).sum();
        if (Math.max(rows, slots) > PinnedColumn.MOST_ROWS) {
            throw new NoRoomException();
        }
        memory.require(Integer.BYTES * rows + LEAST_BYTES_PER_KEY * slots);
        memory.add((2 * Integer.BYTES + 1) * slots);
        OriginNumbers numbers = new OriginNumbers(names);
        Type type = subject.key().type();
        KeyIds ids = type == Type.TEXT
                ? new KeyIds(type, Dictionary.within(cache.freeBytes()), null)
                : new KeyIds(type, null, new CodeDictionary(List.of(), bytes -> bytes <= cache.freeBytes()));
        int[] homes = learn(names, source, ids, numbers);

        // First each row's home, then how many rows each home has, and from those the positions.
        List<PinnedIndex.Member> members = new ArrayList<>();
        int[] starts = new int[numbers.slots() + 1];
        for (int at = 0; at < shards.size(); at++) {
            PinnedIndex.Member member = findHomes(shards.get(at), readers.get(at), subject.key(), ids, homes);
            Arrays.stream(member.positions())
                    .filter(home -> home != PinnedIndex.NOWHERE)
                    .forEach(home -> starts[home]++);
            members.add(member);
        }
        for (int slot = 1; slot < starts.length; slot++) {
            starts[slot] += starts[slot - 1];
        }
        for (PinnedIndex.Member member : members.reversed()) {
            int[] positions = member.positions();
            for (int rank = positions.length - 1; rank >= 0; rank--) {
                positions[rank] =
                        positions[rank] == PinnedIndex.NOWHERE ? PinnedIndex.NOWHERE : --starts[positions[rank]];
            }
        }
        PinnedIndex index = new PinnedIndex(subject, numbers, List.copyOf(members), starts);
        memory.keep(index.identity, index, index.bytes(), index::isPinned);
        return index;
    }

    private ShardReader open(PinnedShard shard) {
        readers.add(shard.open().orElseThrow(() -> new UnavailableException("the pin of shard " + shard.number())));
        return readers.getLast();
    }

    /** Gives the origin's keys the first ids. For each of those it gives the first slot with that key. */
    private int[] learn(List<NumberingName> names, NumberSource source, KeyIds ids, OriginNumbers numbers) {
        int[] homes = new int[numbers.slots()];
        Arrays.fill(homes, PinnedIndex.NOWHERE);
        for (NumberingName name : names) {
            for (int from = 0; from < name.sorted(); ) {
                KeysByNumber keys = spell(source, name, from);
                int slot = numbers.firstSlotOf(name) + from;
                for (int id : ids.intern(keys)) {
                    if (id != KeyIds.NONE && homes[id] == PinnedIndex.NOWHERE) {
                        homes[id] = slot;
                    } else if (id != KeyIds.NONE) {
                        numbers.share(slot, homes[id], memory);
                    }
                    slot++;
                }
                chargeKeys(ids.heapBytes() + bytesOf(ids.dictionary()));
                from = keys.to();
            }
        }
        return homes;
    }

    private static KeysByNumber spell(NumberSource source, NumberingName name, int from) {
        return source.spell(List.of(new NumberSource.Range(name, from, name.sorted())))
                .join()
                .getFirst()
                .filter(keys -> keys.from() == from && keys.to() > from)
                .orElseThrow(() -> new UnavailableException("the keys of the origin's shard " + name.shard()));
    }

    /** Its positions are the rows' homes for now. */
    private PinnedIndex.Member findHomes(PinnedShard shard, ShardReader reader, Column key, KeyIds ids, int[] homes) {
        RowRanks order = RowRanks.of(reader, memory);
        memory.add((long) Integer.BYTES * order.size());
        int[] found = new int[order.size()];
        for (Slice slice : Slice.of(List.of(reader))) {
            Codes keys = load(shard, slice, key, ids.dictionary());
            PinnedShard.forEachRun(slice, (_, rows, count) -> {
                order.read(slice, rows, count, codes, ranks, 0);
                keys.read(rows, count, codes, 0);
                ids.findEach(codes, count);
                for (int i = 0; i < count; i++) {
                    boolean isKnown = !keys.isNull(rows[i]) && codes[i] != KeyIds.NONE && codes[i] < homes.length;
                    found[ranks[i]] = isKnown ? homes[(int) codes[i]] : PinnedIndex.NOWHERE;
                }
                return true;
            });
            memory.add(-keys.bytes());
        }
        return new PinnedIndex.Member(shard, order, found);
    }

    void buildColumn(PinnedIndex index, Column column) {
        record Loaded(PinnedIndex.Member member, Slice slice, Codes codes) {}
        Dictionary dictionary = column.type() == Type.TEXT ? Dictionary.within(cache.freeBytes()) : null;
        List<Loaded> all = new ArrayList<>();
        Packing.Builder shown = new Packing.Builder();
        for (PinnedIndex.Member member : index.members) {
            for (Slice slice : Slice.of(List.of(open(member.shard())))) {
                all.add(new Loaded(member, slice, load(member.shard(), slice, column, dictionary)));
                all.getLast().codes.showTo(shown);
            }
        }
        Packing packing = shown.build();
        long bytes = PinnedColumn.bytesFor(index.rows(), packing);
        memory.add(bytes);
        PinnedColumn built = new PinnedColumn(index.rows(), packing, dictionary);
        all.forEach(each -> copy(each.member, each.slice, each.codes, built));
        Object owner = index.identity;
        PinnedCache keeper = cache;
        memory.keep(index.keyOf(column), built, bytes + bytesOf(dictionary), () -> keeper.has(owner));
    }

    private void copy(PinnedIndex.Member member, Slice slice, Codes from, PinnedColumn into) {
        PinnedShard.forEachRun(slice, (_, rows, count) -> {
            member.ranks().read(slice, rows, count, codes, ranks, 0);
            from.read(rows, count, codes, 0);
            for (int i = 0; i < count; i++) {
                int position = member.positions()[ranks[i]];
                if (position != PinnedIndex.NOWHERE && from.isNull(rows[i])) {
                    into.setNull(position);
                } else if (position != PinnedIndex.NOWHERE) {
                    into.set(position, codes[i]);
                }
            }
            return true;
        });
    }

    /** They stay charged. */
    private Codes load(PinnedShard shard, Slice slice, Column column, Dictionary dictionary) {
        if (!shard.isPinned()) {
            throw new UnavailableException("the pin of shard " + shard.number());
        }
        int rows = slice.part().rows();
        memory.add((long) LOADING_BYTES_PER_ROW * rows);
        Codes.Builder builder = new Codes.Builder(rows, dictionary);
        try {
            if (!slice.part().load(column, rows, builder)) {
                throw new NoRoomException();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Codes packed = builder.pack();
        memory.add(packed.bytes() - (long) LOADING_BYTES_PER_ROW * rows);
        chargeKeys(bytesOf(dictionary));
        return packed;
    }

    private static long bytesOf(Dictionary dictionary) {
        return dictionary == null ? 0 : dictionary.bytes();
    }

    /** For its one dictionary, which only grows. */
    private void chargeKeys(long bytesInAll) {
        if (bytesInAll > chargedForKeys) {
            memory.add(bytesInAll - chargedForKeys);
            chargedForKeys = bytesInAll;
        }
    }

    @Override
    public void close() {
        memory.close();
        readers.forEach(ShardReader::close);
    }
}
