package io.cutline.shard.pinned;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.ClassSelection;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.Renumbering;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/** The numberings of a node's shards at one pin. Those have one epoch, which begins when it is first asked for, and no classes. */
record PinnedNumberings(LocalPinnedJoins node, UUID pin) implements Numberings {
    @Override
    public NumberScanner scanner(UUID index, Column key, ScanSpec spec) {
        node.checkTerms(index, spec);
        return new OriginScanner(this, index, key, spec);
    }

    @Override
    public Optional<Extent> extent(ShardReader reader, Column key) {
        return number(reader, key).map(numbering -> numbering.extent(key.name()));
    }

    @Override
    public Optional<Extent> extent(ShardReader reader, Extent learnt) {
        return node.number(reader, pin)
                .map(numbering -> numbering.extent(learnt.name().key()))
                .filter(learnt::equals);
    }

    private Optional<PinnedNumbering> number(ShardReader reader, Column key) {
        return node.number(reader, pin).filter(numbering -> numbering.addKey(key));
    }

    @Override
    public boolean isNumbering(UUID index) {
        return false;
    }

    @Override
    public boolean isWorthAwaiting(ShardReader reader, Column key, int shards) {
        return false;
    }

    @Override
    public Optional<KeysByNumber> spell(Shard shard, NumberingName name, int from, int to) {
        return node.spell(shard, name, from, to);
    }

    @Override
    public Optional<Renumbering> renumbering(Shard shard, NumberingName name, int from, int to) {
        return Optional.empty();
    }

    @Override
    public Optional<ClassPage> classPage(Shard shard, ClassSource.Subject subject, ClassSource.PageWanted wanted) {
        return Optional.empty();
    }

    @Override
    public Optional<ClassChanges> classChanges(
            Shard shard, ClassSource.Subject subject, ClassSource.ChangesWanted wanted, int mostWrites) {
        return Optional.empty();
    }

    @Override
    public void proposeThrough(Proposer proposer) {
        throw new UnsupportedOperationException("a pin's numbers need no entry in the log");
    }

    private record OriginScanner(PinnedNumberings numberings, UUID index, Column key, ScanSpec spec)
            implements NumberScanner {
        private Optional<PinnedNumbering> number(ShardReader reader) {
            return numberings.number(reader, key);
        }

        private PinnedSelector selector(MemoryAccount memory) {
            return new PinnedSelector(spec, key, numberings.node.fieldsOf(index, spec), memory);
        }

        @Override
        public Selection select(List<ShardReader> readers, MemoryAccount memory) {
            List<NumberSet> sets = new ArrayList<>();
            List<Integer> declined = new ArrayList<>();
            try (PinnedSelector selector = selector(memory)) {
                for (ShardReader reader : readers) {
                    Optional<PinnedNumbering> numbering = number(reader);
                    if (numbering.isPresent()) {
                        var found = selector.select(reader, numbering.get().ranks, _ -> true);
                        sets.add(NumberSet.of(numbering.get().extent(key.name()), found.numbers(), found.codes()));
                        memory.add(sets.getLast().sizeInBytes());
                    } else {
                        declined.add(reader.shard());
                    }
                }
                return new Selection(selector.values(), sets, declined);
            }
        }

        @Override
        public Optional<ClassSelection> selectClasses(List<ShardReader> readers, int shards, MemoryAccount memory) {
            return Optional.empty();
        }

        @Override
        public Optional<Found> fetch(
                ShardReader reader, NumberingName name, int[] numbers, int spelledFrom, MemoryAccount memory) {
            return number(reader)
                    .filter(numbering -> numbering.extent(key.name()).name().equals(name) && spelledFrom == 0)
                    .map(numbering -> fetch(reader, numbering, numbers, memory));
        }

        private Found fetch(ShardReader reader, PinnedNumbering numbering, int[] numbers, MemoryAccount memory) {
            int[] rising = Arrays.stream(numbers).sorted().toArray();
            try (PinnedSelector selector = selector(memory)) {
                var found =
                        selector.select(reader, numbering.ranks, number -> Arrays.binarySearch(rising, number) >= 0);
                int[] among = Arrays.stream(numbers)
                        .map(number -> Arrays.binarySearch(found.numbers(), number))
                        .toArray();
                int[] places = IntStream.range(0, among.length)
                        .filter(place -> among[place] >= 0)
                        .toArray();
                int[] codes = Arrays.stream(places)
                        .map(place -> found.codes()[among[place]])
                        .toArray();
                Batch rows = selector.values().gather(codes, codes.length);
                memory.add(rows.sizeInBytes());
                return new Found(numbering.extent(key.name()), places, rows);
            }
        }

        @Override
        public Optional<NumberSet> find(ShardReader reader, Vector keys) {
            return Optional.empty();
        }
    }
}
