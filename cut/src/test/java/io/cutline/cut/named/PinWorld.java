package io.cutline.cut.named;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.Era;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.Succession;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Pins;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Write;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nodes that run the real protocol of named cuts, against the real commands and the real pins. The logs themselves are taken to work. A call
 * takes any time, and one that fails may take effect long afterwards.
 */
final class PinWorld {
    static final int NODES = 3;
    private static final int SHARDS = 4;

    static final class ModelShard {
        long maxSeqNo = -1;
        Pins pins = Pins.NONE;
    }

    final Simulation simulation;
    final RandomGenerator random;
    final Host[] nodes = new Host[NODES];
    final Set<UUID> silentGroups = new HashSet<>();

    /** Run before and after each call takes effect. */
    Runnable atEachStep = () -> {};

    boolean callsFail;
    int leader;
    private final Map<UUID, List<ModelShard>> shards = new LinkedHashMap<>();
    private final List<ClusterState> states = new ArrayList<>();
    private final List<Cut> cuts = new ArrayList<>();
    private long reign = 1;

    PinWorld(long seed) {
        simulation = new Simulation(seed);
        random = simulation.random();
        states.add(new ClusterState(1, Map.of(), Map.of("a", index("a", 1), "b", index("b", 2))));
        IntStream.range(0, NODES).forEach(this::restart);
    }

    private IndexInfo index(String name, int number) {
        List<GroupInfo> groups = IntStream.range(0, 2)
                .mapToObj(i -> new GroupInfo(new UUID(number, i + 1), 2 * i, 2, List.of("n0"), List.of("n0")))
                .toList();
        UUID uuid = new UUID(number, 0);
        shards.put(uuid, Stream.generate(ModelShard::new).limit(SHARDS).toList());
        return new IndexInfo(name, uuid, 0, true, new IndexSettings(SHARDS, 2, 100), Mapping.EMPTY, groups);
    }

    ClusterState metadata() {
        return states.getLast();
    }

    List<ModelShard> shardsOf(UUID index) {
        return shards.get(index);
    }

    Stream<ModelShard> shards() {
        return shards.values().stream().flatMap(List::stream);
    }

    void restart(int node) {
        nodes[node] = new Host(node);
    }

    /** Goes on from an earlier state, which is most often one of the last. */
    void loseMetadata() {
        Era era = Era.of(metadata().version()).next(Instant.EPOCH, random);
        int lost = random.nextInt(Math.min(states.size(), random.nextBoolean() ? 3 : 100));
        states.subList(states.size() - lost, states.size()).clear();
        reign++;
        apply(new Command.BeginHistory(new LossPlan(reign, era, List.of(), metadata()), List.of("n0")));
    }

    private long apply(Command command) {
        ClusterState next = Succession.next(metadata(), command, reign);
        if (next.version() != metadata().version()) {
            states.add(next);
        }
        return next.version();
    }

    final class Host implements PinHost, Cuts {
        final SimNode process;
        final NamedCuts named;
        private final int number;
        private ClusterState known = metadata();

        Host(int number) {
            this.number = number;
            process = simulation.start("n" + number);
            named = new NamedCuts(this, this, process, () -> Instant.EPOCH, random);
        }

        private <T> CompletableFuture<T> call(Supplier<T> effect) {
            CompletableFuture<T> reply = new CompletableFuture<>();
            boolean fails = callsFail && random.nextInt(60) == 0;
            if (fails) {
                process.schedule(delay(), () -> reply.completeExceptionally(ErrorCode.UNAVAILABLE.error("no reply")));
            }
            simulation.after(fails ? Duration.ofSeconds(random.nextInt(200)) : delay(), () -> {
                atEachStep.run();
                shards().forEach(shard -> shard.maxSeqNo += random.nextInt(3));
                try {
                    T result = effect.get();
                    process.schedule(delay(), () -> reply.complete(result));
                } catch (CutlineException refused) {
                    process.schedule(delay(), () -> reply.completeExceptionally(refused));
                }
                atEachStep.run();
            });
            return reply;
        }

        private Duration delay() {
            return Duration.ofMillis(random.nextInt(callsFail && random.nextInt(10) == 0 ? 4000 : 200));
        }

        private <T> CompletableFuture<T> call(GroupInfo group, Supplier<T> effect) {
            return call(() -> {
                if (silentGroups.contains(group.id()) || (process.hasCrashed() && random.nextBoolean())) {
                    throw ErrorCode.UNAVAILABLE.error("it never arrived");
                }
                return effect.get();
            });
        }

        @Override
        public FormerNames formerNames() {
            return new FormerNames();
        }

        @Override
        public ClusterState state() {
            known = callsFail && random.nextInt(5) > 0 ? known : metadata();
            return known;
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return call(PinWorld.this::metadata).thenApply(state -> {
                known = state.version() > known.version() ? state : known;
                return known;
            });
        }

        /** Now and then a second node thinks so too. */
        @Override
        public boolean leadsMetadata() {
            return leader == number || (callsFail && random.nextInt(20) == 0);
        }

        @Override
        public Optional<UUID> meantBy(String name, long readNanos) {
            return NamedCut.called(name, state()).map(NamedCut::pin);
        }

        @Override
        public CompletableFuture<Long> change(CutChange change) {
            return call(() -> apply(new Command.ChangeCuts(change)));
        }

        @Override
        public CompletableFuture<Void> spreadToLeased(long version) {
            return call(() -> null);
        }

        @Override
        public CompletableFuture<Void> log(IndexInfo index, IntFunction<Write.Pinning> byShard) {
            return Steps.all(index.groups().stream()
                    .map(group -> call(group, () -> {
                        for (int number = group.firstShard(); group.holds(number); number++) {
                            ModelShard shard = shardsOf(index.uuid()).get(number);
                            shard.pins = shard.pins.after(byShard.apply(number), shard.maxSeqNo);
                        }
                        return null;
                    })));
        }

        @Override
        public CompletableFuture<List<ShardPins.Report>> reports(IndexInfo index, GroupInfo group) {
            return call(
                    group,
                    () -> shardsOf(index.uuid()).stream()
                            .skip(group.firstShard())
                            .limit(group.shardCount())
                            .map(shard -> new ShardPins.Report(
                                    shard.pins.all().stream()
                                            .map(pin -> new ShardPins.Kept(pin, ShardPins.Cost.NONE))
                                            .toList(),
                                    ShardPins.Cost.NONE))
                            .toList());
        }

        @Override
        public CompletableFuture<Void> secure(IndexInfo index, UUID pin) {
            return call(() -> null);
        }

        @Override
        public Standing standingOf(IndexInfo index) {
            return Standing.UNKNOWN;
        }

        @Override
        public CompletableFuture<CutLease> acquire(Wanted wanted) {
            return call(() -> new NamedLease(takeCut(), 0, true));
        }

        @Override
        public CompletableFuture<CutLease> recall(long id) {
            return call(() -> new NamedLease(cuts.get((int) id - 1), 0, true));
        }
    }

    Cut takeCut() {
        Map<UUID, Cut.Numbers> numbers = new LinkedHashMap<>();
        shards.forEach((index, own) -> {
            long[] seqNos = new long[SHARDS];
            Arrays.setAll(seqNos, shard -> own.get(shard).maxSeqNo);
            numbers.put(index, new Cut.Numbers(0, seqNos));
        });
        cuts.add(new Cut(cuts.size() + 1, numbers));
        return cuts.getLast();
    }
}
