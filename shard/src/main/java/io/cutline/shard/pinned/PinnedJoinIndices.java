package io.cutline.shard.pinned;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.PinnedJoins;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** Finds the join indices at a pin that one scan needs, and has those built that are missing. Thread-safe. */
final class PinnedJoinIndices implements JoinIndices, Readiness {
    /** Enough for a small index and its columns to be built while one request waits. */
    private static final int MOST_BUILDS_AWAITED = 8;

    private final LocalPinnedJoins node;
    private final PinnedCache cache;
    private final NumberSource source;
    private final UUID pin;

    /** Whether the scan was last declined only because a build has yet to end. */
    private volatile boolean isComing;

    PinnedJoinIndices(LocalPinnedJoins node, PinnedCache cache, NumberSource source, UUID pin) {
        this.node = node;
        this.cache = cache;
        this.source = source;
        this.pin = pin;
    }

    @Override
    public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
        node.checkTerms(index, spec);
        IndexJoin join = joins.getFirst();
        boolean possible = joins.size() == 1
                && join.classes().isEmpty()
                && join.match() != IndexJoin.Match.KEEP_UNMATCHED
                && PinnedJoins.canJoin(spec);
        var subject = new PinnedIndex.Subject(pin, index, spec.columns().get(join.column()), join.origin());
        return Optional.of(spec)
                .filter(_ -> possible)
                .flatMap(_ -> PinnedJoin.of(spec, join, node.fieldsOf(index, spec), memory))
                .<JoinScanner>map(ready -> new Opener(subject, ready))
                .orElseGet(() -> JoinIndices.NONE.scanner(index, spec, joins, memory));
    }

    @Override
    public Readiness readiness() {
        return this;
    }

    @Override
    public boolean isWorthAwaiting(UUID index) {
        return isComing;
    }

    private final class Opener implements JoinScanner {
        private final PinnedIndex.Subject subject;
        private final PinnedJoin join;

        Opener(PinnedIndex.Subject subject, PinnedJoin join) {
            this.subject = subject;
            this.join = join;
        }

        @Override
        public Optional<Morsels> open(List<ShardReader> readers, int fromPlace, int toPlace, MemoryAccount memory) {
            isComing = false;
            Object awaited = null;
            for (int builds = 0; ; builds++) {
                List<PinnedMorsel.Source> sources = new ArrayList<>();
                Optional<Missing> missing = gather(readers, sources);
                if (missing.isEmpty()) {
                    return open(sources, fromPlace, toPlace);
                } else if (missing.get().wanted.equals(awaited) || builds == MOST_BUILDS_AWAITED) {
                    isComing = true;
                    return Optional.empty();
                }
                awaited = missing.get().wanted;
                if (!canBuild(missing.get()) || !node.build(awaited, missing.get()::build)) {
                    return Optional.empty();
                }
            }
        }

        /** An index needs the names of all the origin's shards, and a fetch may have left some out. */
        private boolean canBuild(Missing missing) {
            return missing.wanted instanceof PinnedIndex.ColumnKey
                    || join.sets().size() == subject.origin().shards();
        }

        /** Adds an index for each of the readers, or gives the first thing that must be built for that. */
        private Optional<Missing> gather(List<ShardReader> readers, List<PinnedMorsel.Source> into) {
            Set<PinnedShard> left = new LinkedHashSet<>();
            readers.forEach(reader -> left.add(PinnedShard.of(reader, pin)));
            for (PinnedIndex index : cache.find(
                    PinnedIndex.class, each -> each.subject.equals(subject) && each.numbers.has(join.sets()))) {
                BitSet shards = new BitSet();
                for (PinnedIndex.Member member : index.members) {
                    if (left.remove(member.shard())) {
                        shards.set(member.shard().number());
                    }
                }
                if (shards.isEmpty()) {
                    continue;
                }
                boolean isWhole = shards.cardinality() == index.members.size();
                Map<Column, PinnedColumn> columns = new HashMap<>();
                for (Column column : join.columns(!isWhole)) {
                    Optional<PinnedColumn> known = cache.get(index.keyOf(column), PinnedColumn.class);
                    if (known.isEmpty()) {
                        return Optional.of(new Missing(index.keyOf(column), cache, builder -> {
                            if (!cache.has(index.keyOf(column))) {
                                builder.buildColumn(index, column);
                            }
                        }));
                    }
                    columns.put(column, known.get());
                }
                into.add(new PinnedMorsel.Source(index, columns, isWhole ? Optional.empty() : Optional.of(shards)));
            }
            return left.isEmpty() ? Optional.empty() : Optional.of(indexFor(List.copyOf(left)));
        }

        private Missing indexFor(List<PinnedShard> shards) {
            List<NumberingName> names =
                    join.sets().stream().map(set -> set.extent().name()).toList();
            return new Missing(subject, cache, builder -> {
                // Another scan's build may have ended since this one looked.
                boolean isBuilt = !cache.find(
                                PinnedIndex.class,
                                each -> each.subject.equals(subject)
                                        && each.numbers.has(join.sets())
                                        && each.members.stream().anyMatch(member -> shards.contains(member.shard())))
                        .isEmpty();
                if (!isBuilt) {
                    builder.buildIndex(subject, shards, names, source);
                }
            });
        }

        /** A single place is opened to have it spelled, and only its origin has the key. */
        private Optional<Morsels> open(List<PinnedMorsel.Source> sources, int fromPlace, int toPlace) {
            Optional<Vector> key = toPlace - fromPlace == 1 ? keyAt(fromPlace) : Optional.empty();
            return toPlace - fromPlace == 1 && key.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new PinnedMorsel(join, sources, fromPlace, toPlace, key));
        }

        private Optional<Vector> keyAt(int place) {
            int rank = place;
            for (NumberSet set : join.sets()) {
                if (rank < set.size()) {
                    int number = set.numbers()[rank];
                    var range = new NumberSource.Range(set.extent().name(), number, number + 1);
                    return CpuScheduler.await(source.spell(List.of(range)))
                            .getFirst()
                            .filter(keys -> keys.from() == number && keys.to() == number + 1)
                            .map(keys -> keys.toVector(subject.key().type()));
                }
                rank -= set.size();
            }
            throw new IllegalArgumentException("the join has no place " + place);
        }
    }

    private record Missing(Object wanted, PinnedCache cache, Consumer<PinnedIndexBuilder> work) {
        void build() {
            try (PinnedIndexBuilder builder = new PinnedIndexBuilder(cache)) {
                work.accept(builder);
            }
        }
    }
}
