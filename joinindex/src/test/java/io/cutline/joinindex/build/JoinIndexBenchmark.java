package io.cutline.joinindex.build;

import static io.cutline.joinindex.build.MadeUpData.NONE;
import static io.cutline.joinindex.build.MadeUpDigests.digestOf;
import static io.cutline.joinindex.build.MadeUpDigests.total;
import static io.cutline.joinindex.build.Timed.cpuSeconds;
import static io.cutline.joinindex.build.Timed.print;
import static io.cutline.joinindex.build.Timed.timed;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.joinindex.build.MadeUpJoins.Kind;
import io.cutline.joinindex.build.MadeUpJoins.Query;
import io.cutline.joinindex.classes.ClassFollower;
import io.cutline.joinindex.scan.IndexedJoins;
import io.cutline.joinindex.slab.Aids;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.joinindex.slab.Loader;
import io.cutline.joinindex.slab.LooseRows;
import io.cutline.joinindex.slab.Rewrite;
import io.cutline.joinindex.slab.RowName;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.join.Totaller;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Renumbering;
import io.cutline.shard.part.LiveShard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.LongHeap;

/**
 * What a worker pays for Harborline's joins at the real size: 286 million orders in 34 shards, against 60 million suppliers that have
 * had an hour of writes since they were numbered. The slabs are filled straight from the generator, and ten minutes of writes lie
 * beside their runs. All else is a node's own code, from learning the numbers to the totals and batches that operators would take. Every answer
 * is checked against plain loops.
 *
 * <p>It needs a heap of 14 GB and 7 GB beside that. {@code -Dscale=10} shrinks it, {@code -Dunordered=true} numbers in no useful
 * order, {@code -Dclasses=false} lays rows out without classes, {@code -Dunmoved} gives the minutes of supplier writes since the build,
 * {@code -Ddrift} gives the minutes of supplier writes, {@code -Dunmerged} those of order writes, {@code -Dbrief=true} leaves out the open loops,
 * {@code -Dprofile} names a folder for flight recordings, {@code -Dunaided=true} also times runs without their aids, and {@code -Dfolder} also times saving there and reading back.
 */
final class JoinIndexBenchmark {
    private static final UUID INDEX = new UUID(1, 1);
    private static final int SHARDS = 34;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private static final boolean BY_CLASSES = Boolean.parseBoolean(System.getProperty("classes", "true"));

    /** Of each shard, about two seconds of them. */
    private static final int UNFOLDED_WRITES = 32 / MadeUpData.SCALE;

    private record Request(Query query, List<IndexJoin> joins, long digest) {}

    private record Written(long name, int status) {}

    private final List<HollowShard> shards = IntStream.range(0, SHARDS)
            .mapToObj(number -> new HollowShard(INDEX, number, MadeUpData.ORDERS / SHARDS))
            .toList();
    private final List<LiveShard> live =
            shards.stream().map(shard -> shard.live).toList();
    private final MadeUpOrigin suppliers =
            timed("making suppliers", () -> MadeUpData.suppliers(MadeUpJoins.COLUMNS.get(0)));
    private final MadeUpOrigin buyers = MadeUpData.buyers(MadeUpJoins.COLUMNS.get(2));
    private final Crew crew = new Crew(CORES, () -> {});
    private final Map<Integer, Written> written = new HashMap<>();
    private final int[] idOfDomain = new int[MadeUpData.DOMAINS];
    private Workshop workshop = newWorkshop();
    private Projections projections = new Projections(
            workshop.mode(),
            1,
            workshop.cache(),
            workshop.pool(),
            live,
            workshop.helper(),
            workshop.builders(),
            () -> 0);
    private ProjectionDemand demand;
    private Slabs slabs;
    private List<ShardReader> cut = readers();
    private List<List<ShardReader>> tasks;
    private int writes;

    public static void main(String[] arguments) throws IOException {
        new JoinIndexBenchmark().run();
    }

    /** Nothing is done in its background. */
    private Workshop newWorkshop() {
        MemoryPool pool = MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 7L << 30));
        return new Workshop(
                ProjectionMode.AUTO,
                1,
                new ColumnCache(pool),
                pool.child(MemoryUse.PROJECTIONS),
                live,
                _ -> {},
                new Projections.Builders(_ -> {}, _ -> {}),
                () -> 0);
    }

    private void run() throws IOException {
        List<List<IndexJoin>> joins = timed(
                "choosing keys",
                () -> MadeUpJoins.ALL.stream()
                        .map(query -> query.joins(suppliers, buyers))
                        .toList());
        timed("learning the numbers, and spelling them", () -> learn(joins));
        timed("loading the classes", () -> followClasses(Integer.MAX_VALUE));
        timed("making orders, and building the slabs", this::build);
        timed("following the classes", () -> {
            followClasses(UNFOLDED_WRITES);
            slabs.homes().follow(demand.learner.order(), crew.checkpoint());
            return followClasses(0);
        });
        IntStream.range(0, MadeUpData.ORDER_WRITES).forEach(_ -> write());
        cut = readers();
        tasks = List.of(cut);
        BitSet isWritten = new BitSet();
        written.keySet().forEach(isWritten::set);
        long[] digests = timed(
                "plain loops",
                () -> MadeUpJoins.byPlainLoops(
                        suppliers,
                        joins,
                        MadeUpData.ORDERS + writes,
                        order -> isWritten.get(order)
                                ? written.get(order).status()
                                : order < MadeUpData.ORDERS ? MadeUpData.status(order) : NONE));
        IntStream.range(0, 2)
                .forEach(_ -> demand.keeper.projection().orElseThrow().advance());
        IntStream.range(0, MadeUpData.ORDER_WRITES / 300).forEach(_ -> write());
        List<Request> byNumbers = IntStream.range(0, digests.length)
                .mapToObj(i -> new Request(MadeUpJoins.ALL.get(i), joins.get(i), digests[i]))
                .toList();
        demand.wanted.links().forEach(KeyTranslator::renewLink);
        List<Request> requests = byNumbers.stream().map(this::byClasses).toList();
        if (Boolean.getBoolean("unaided")) {
            measure("without planes or stored homes", requests);
        }
        timed("the aids", () -> {
            for (Kind kind : List.of(Kind.TOP, Kind.SPEND, Kind.IDLE)) {
                Request first = requests.stream()
                        .filter(request -> request.query().kind() == kind)
                        .findFirst()
                        .orElseThrow();
                IntStream.range(0, Boolean.getBoolean("unsummed") ? 1 : 20).forEach(_ -> answer(first));
            }
            demand.keeper.aid(crew);
            return slabs;
        });
        print(
                "%,d orders: %,d MB outside the heap, %,d of dictionaries, %,d of numbers, %,d of homes and writes",
                MadeUpData.ORDERS,
                slabs.offHeapBytes() >> 20,
                workshop.cache().dictionaryBytes() >> 20,
                (demand.learner.heapBytes()
                                + demand.wanted.links().stream()
                                        .mapToLong(KeyTranslator::heapBytes)
                                        .sum())
                        >> 20,
                demand.keeper.projection().orElseThrow().heapBytes() >> 20);
        measure("as a node has it", requests);
        measureNewest(requests);
        if (BY_CLASSES) {
            measure("all by numbers", byNumbers);
            measureNewest(byNumbers);
        }
        Optional.ofNullable(System.getProperty("profile")).ifPresent(folder -> profile(Path.of(folder), requests));
        if (Boolean.getBoolean("brief")) {
            return;
        }
        tasks = List.of(cut.subList(0, SHARDS / 3), cut.subList(SHARDS / 3, SHARDS));
        measure("as two tasks, for a third of the shards and for the rest", requests);
        tasks = List.of(cut);

        mix(100, requests, () -> {});
        mix(150, requests, () -> {});
        mix(100, requests, this::renumber);
        if (System.getProperty("folder") != null) {
            saveAndRead(Path.of(System.getProperty("folder")).resolve("join-index"));
        }
    }

    /** Has the node hear of the changes until so many writes of each shard ago. */
    private ProjectionDemand followClasses(long writesAgo) {
        List<IndexJoin> joins = MadeUpJoins.ALL.stream()
                .filter(_ -> BY_CLASSES)
                .flatMap(query -> query.byClasses(suppliers, buyers, writesAgo).stream())
                .flatMap(List::stream)
                .toList();
        joins.forEach(join -> followerOf(join).notice(join.classes().orElseThrow()));
        if (!joins.stream()
                .allMatch(join -> followerOf(join)
                        .choose(join.classes().orElseThrow(), true)
                        .isPresent())) {
            throw new IllegalStateException("the classes were not learnt");
        }
        return demand;
    }

    private ClassFollower followerOf(IndexJoin join) {
        return (join.column() == 0
                        ? demand.learner
                        : demand.wanted.links().iterator().next())
                .follower();
    }

    /** The largest sums by key are checked against the same scan without bounds. */
    private Request byClasses(Request request) {
        List<IndexJoin> joins = request.query()
                .byClasses(suppliers, buyers, 0)
                .filter(_ -> BY_CLASSES)
                .orElse(request.joins());
        if (!givesKeys(joins)) {
            return new Request(request.query(), joins, request.digest());
        }
        try (Morsels morsels = open(request.query().spec(), joins, cut).orElseThrow()) {
            return new Request(request.query(), joins, MadeUpDigests.largest(morsels, false));
        }
    }

    private static boolean givesKeys(List<IndexJoin> joins) {
        return joins.getFirst().givesPlaces() && joins.getFirst().classes().isPresent();
    }

    private List<ShardReader> readers() {
        return shards.stream().map(shard -> shard.reader(shard.seqNo.get())).toList();
    }

    private Optional<Morsels> open(ScanSpec spec, List<IndexJoin> joins, List<ShardReader> readers) {
        return new IndexedJoins(projections, Readiness.NONE, workshop.cache(), (_, _) -> {})
                .scanner(INDEX, spec, joins, _ -> {})
                .open(readers, 0, joins.getFirst().size(), _ -> {});
    }

    private <T> CompletableFuture<List<Optional<T>>> answer(
            List<NumberSource.Range> ranges, BiFunction<MadeUpOrigin, NumberSource.Range, T> each) {
        MadeUpOrigin origin = ranges.getFirst().name().index().equals(suppliers.origin.index()) ? suppliers : buyers;
        return CompletableFuture.completedFuture(ranges.parallelStream()
                .map(range -> Optional.of(each.apply(origin, range)))
                .toList());
    }

    private ProjectionDemand learn(List<List<IndexJoin>> joins) {
        projections.learnFrom(new NumberSource() {
            @Override
            public CompletableFuture<List<Optional<ClassPage>>> pages(Subject subject, List<PageWanted> wanted) {
                MadeUpClasses classes = (subject.origin().equals(suppliers.origin) ? suppliers : buyers).classes;
                return CompletableFuture.completedFuture(wanted.stream()
                        .map(page -> Optional.of(classes.page(subject, page.shard())))
                        .toList());
            }

            @Override
            public CompletableFuture<List<Optional<ClassChanges>>> changes(
                    Subject subject, List<ChangesWanted> wanted) {
                return CompletableFuture.completedFuture(wanted.stream()
                        .map(some -> Optional.of(suppliers.classes.changes(subject, some)))
                        .toList());
            }

            @Override
            public CompletableFuture<List<Optional<KeysByNumber>>> spell(List<Range> ranges) {
                return answer(ranges, MadeUpOrigin::spell);
            }

            @Override
            public CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges) {
                return answer(ranges, MadeUpOrigin::renumbering);
            }
        });
        IntStream.range(0, joins.size())
                .forEach(i -> open(MadeUpJoins.ALL.get(i).spec(), joins.get(i), cut));
        demand = projections.joinIndicesOf(INDEX).getFirst();
        List<IndexJoin> both =
                joins.stream().filter(some -> some.size() > 1).findFirst().orElseThrow();
        demand.wanted.links().forEach(learner -> learn(learner, both.getLast()));
        Arrays.fill(idOfDomain, KeyIds.NONE);
        for (LearntNumbers numbers : learn(demand.learner, both.getFirst())) {
            int[] domains = suppliers.keys[numbers.name().shard()];
            IntStream.range(0, numbers.count())
                    .filter(number -> domains[number] != NONE)
                    .forEach(number -> idOfDomain[domains[number]] = numbers.id(number));
        }
        return demand;
    }

    private static List<LearntNumbers> learn(KeyTranslator learner, IndexJoin join) {
        List<Extent> extents = join.sets().stream().map(NumberSet::extent).toList();
        List<LearntNumbers> learnt = learner.notice(extents);
        if (!learner.await(learnt, extents, true)) {
            throw new IllegalStateException("the numbers were not learnt");
        }
        return learnt;
    }

    private Slabs build() {
        List<Stored> columns = demand.wanted.columns();
        MadeUpData.STATUSES.forEach(columns.getLast().dictionary()::intern);
        Projection projection = demand.keeper.create(MadeUpData.ORDERS, crew.checkpoint());
        slabs = projection.slabs();
        List<Member> members = live.stream()
                .map(shard -> new Member(shard.settings().shard(), shard, columns, shard.maxSeqNo()))
                .toList();
        try (Loader loader = slabs.loader()) {
            crew.forEach(SHARDS, shard -> {
                LooseRows rows = new LooseRows(columns);
                for (int order = shard; order < MadeUpData.ORDERS; order += SHARDS) {
                    add(order, nameOf(order), MadeUpData.status(order), rows);
                    if (loader.isEnough(rows) || order + SHARDS >= MadeUpData.ORDERS) {
                        loader.add(rows, crew.checkpoint());
                        rows.clear();
                    }
                }
            });
            print("gathered: %,d MB", workshop.pool().usedBytes() >> 20);
            Rewrite rewrite = projection.plan(members, Aids.NONE, crew.checkpoint());
            timed(
                    "of which sorting",
                    () -> crew.atMost(slabs.loadsAtOnce(loader)).map(slabs.count(), slab -> {
                        slabs.load(slab, rewrite, loader);
                        return slab;
                    }));
        }
        projection.welcome(members);
        demand.keeper.replace(projection);
        return slabs;
    }

    private static long nameOf(int loadedOrder) {
        return RowName.of(loadedOrder % SHARDS, loadedOrder / SHARDS);
    }

    private int keyOf(int order) {
        int domain = MadeUpData.domain(order);
        if (domain != NONE && idOfDomain[domain] == KeyIds.NONE) {
            idOfDomain[domain] = demand.learner.ids().intern(MadeUpData.spell(domain));
        }
        return domain == NONE ? KeyIds.NONE : idOfDomain[domain];
    }

    private void add(int order, long name, int status, LooseRows rows) {
        int key = keyOf(order);
        if (key != KeyIds.NONE) {
            int row = rows.add(key, name);
            rows.set(row, 0, MadeUpData.amount(order));
            rows.set(row, 1, MadeUpData.buyer(order));
            rows.set(row, 2, MadeUpData.time(order));
            rows.set(row, 3, status);
        }
    }

    /** A new order, a delete or an update, in the workload's shares. */
    private void write() {
        int n = writes++;
        int lot = MadeUpData.below(95, n, 23);
        int newest = MadeUpData.ORDERS + n;
        int order = lot < 35
                ? newest
                : newest - 1 - MadeUpData.below(lot >= 70 && lot < 90 ? MadeUpData.ORDERS / 20 : newest, n, 24);
        long at = shards.get(order % SHARDS).seqNo.incrementAndGet();
        Written now =
                new Written(RowName.of(order % SHARDS, at), lot >= 35 && lot < 70 ? NONE : MadeUpData.status(newest));
        Written old = Objects.requireNonNullElse(
                written.put(order, now), new Written(nameOf(order), order < MadeUpData.ORDERS ? 0 : NONE));
        if (old.status() != NONE && keyOf(order) != KeyIds.NONE) {
            slabs.end(keyOf(order), old.name(), at);
        }
        if (now.status() != NONE) {
            LooseRows row = new LooseRows(demand.wanted.columns());
            add(order, now.name(), now.status(), row);
            slabs.add(row);
        }
    }

    /** On as many threads as the caller's task can have. */
    private void answer(Request request) {
        if (givesKeys(request.joins())) {
            try (Morsels morsels =
                    open(request.query().spec(), request.joins(), cut).orElseThrow()) {
                require(request, MadeUpDigests.largest(morsels, true));
                return;
            }
        }
        LongAdder digest = new LongAdder();
        var matched = new AtomicLongArray(
                request.query().kind() == Kind.IDLE ? request.joins().getFirst().size() / Long.SIZE + 1 : 0);
        for (List<ShardReader> readers : tasks) {
            try (Morsels morsels =
                    open(request.query().spec(), request.joins(), readers).orElseThrow()) {
                Queue<Totaller> totallers = new ConcurrentLinkedQueue<>();
                CpuScheduler.forEach(morsels.count(), morsel -> {
                    switch (request.query().kind()) {
                        case IDLE -> morsels.mark(morsel, matched, _ -> {});
                        case EXPORT ->
                            morsels.scan(morsel, Optional.empty(), batch -> {
                                digest.add(digestOf(batch));
                                return true;
                            });
                        default -> digest.add(total(morsels, morsel, totallers));
                    }
                });
            }
        }
        for (int word = 0; word < matched.length(); word++) {
            digest.add(digestOf(word, matched.get(word)));
        }
        require(request, digest.sum());
    }

    private static void require(Request request, long digest) {
        if (digest != request.digest()) {
            throw new AssertionError("a wrong answer to " + request.query());
        }
    }

    /** Between two runs of a query come all the others, so the CPU's caches are cold for it. The first seconds are not counted. */
    private void measure(String what, List<Request> requests) {
        Map<Kind, DoubleSummaryStatistics> millis = new EnumMap<>(Kind.class);
        List<Request> shuffled = new ArrayList<>(requests);
        Collections.shuffle(shuffled, new SplittableRandom(1));
        for (long start = System.nanoTime(); System.nanoTime() - start < 8e9; ) {
            shuffled.forEach(this::answer);
        }
        for (int round = 0; round < 2; round++) {
            for (Request request : shuffled) {
                long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                answer(request);

                millis.computeIfAbsent(request.query().kind(), _ -> new DoubleSummaryStatistics())
                        .accept((ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e6);
            }
        }
        print(
                "CPU-ms, mean (most), %s: %s",
                what,
                millis.entrySet().stream()
                        .map(kind -> "%s %.1f (%.0f)"
                                .formatted(
                                        kind.getKey(),
                                        kind.getValue().getAverage(),
                                        kind.getValue().getMax()))
                        .collect(Collectors.joining(", ")));
    }

    /** Records each kind by itself, in a file of its name. */
    private void profile(Path folder, List<Request> requests) {
        Map<String, Runnable> kinds = new TreeMap<>(Map.of("NEWEST", newestOf(requests)));
        requests.stream()
                .collect(Collectors.groupingBy(request -> request.query().kind()))
                .forEach((kind, some) -> kinds.put(kind.name(), () -> some.forEach(this::answer)));
        kinds.forEach((name, work) -> {
            try (Recording recording = new Recording()) {
                recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(1));
                recording.start();
                for (long start = System.nanoTime(); System.nanoTime() - start < 2e9; ) {
                    work.run();
                }
                recording.dump(folder.resolve(name + ".jfr"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** The newest rows of {@code spend}'s suppliers, by a sort with a bound. They are checked against the same scan without one. */
    private Runnable newestOf(List<Request> requests) {
        var spec = new ScanSpec(MadeUpJoins.COLUMNS, Expr.TRUE, List.of(), List.of(3));
        List<List<IndexJoin>> sets = requests.stream()
                .filter(request -> request.query().kind() == Kind.SPEND)
                .map(Request::joins)
                .toList();
        List<Object> expected = sets.stream()
                .map(joins -> hundredth(spec, joins, Optional.empty()))
                .toList();
        return () -> {
            if (!sets.stream()
                    .map(joins -> hundredth(spec, joins, Optional.of(new SortKey(3, true, true))))
                    .toList()
                    .equals(expected)) {
                throw new AssertionError("a sort lost rows");
            }
        };
    }

    private void measureNewest(List<Request> requests) {
        Runnable all = newestOf(requests);
        long nanos = 0;
        for (int round = 0; round < 30; round++) {
            nanos = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            all.run();
            nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }
        print("CPU-ms for the newest hundred rows of a set: %.2f", nanos / 1e6 / MadeUpJoins.EACH);
    }

    private Object hundredth(ScanSpec spec, List<IndexJoin> joins, Optional<SortKey> sort) {
        LongHeap newest = new LongHeap(100);
        Scanner.Rows sink = new Scanner.Rows() {
            @Override
            public boolean accept(Batch rows) {
                Arrays.stream(((LongVector) rows.column(0)).values()).forEach(newest::insertWithOverflow);
                return true;
            }

            @Override
            public Object bound() {
                return newest.size() < 100 ? null : newest.top();
            }
        };
        try (Morsels morsels = open(spec, joins, cut).orElseThrow()) {
            IntStream.range(0, morsels.count()).forEach(morsel -> morsels.scan(morsel, sort, sink));
        }
        return sink.bound();
    }

    /** An open loop of the workload's mix for ten seconds, beside its writes. {@code latest} and {@code buyer} read no slab. */
    private void mix(int joinsPerSecond, List<Request> requests, Runnable meanwhile) {
        Map<Kind, List<Request>> byKind = requests.stream()
                .collect(Collectors.groupingBy(request -> request.query().kind()));
        double[] shares = {0.25, 0.40, 0.45, 0.469, 0.549, 1};
        Executor tasks = new CpuScheduler(CORES).executor(Priority.NORMAL);
        RandomGenerator random = new SplittableRandom(joinsPerSecond);
        Semaphore admitted = new Semaphore(4 * CORES);
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        CompletableFuture<Void> beside = CompletableFuture.runAsync(meanwhile);
        long start = System.nanoTime();
        double cpuBefore = cpuSeconds();
        for (long due = start;
                due - start < 10e9 || !beside.isDone();
                due += (long) (random.nextExponential() * 1e9 / joinsPerSecond)) {
            Kind kind = List.of(Kind.values()).get(MadeUpData.draw(shares, random.nextDouble()));
            Request request =
                    byKind.get(kind).get(random.nextInt(byKind.get(kind).size()));
            long planned = due;
            IntStream.range(0, MadeUpData.ORDER_WRITES / 600 / joinsPerSecond).forEach(_ -> write());
            LockSupport.parkNanos(due - System.nanoTime());
            if (kind != Kind.EXPORT) {
                admitted.acquireUninterruptibly();
                latencies.add(CompletableFuture.runAsync(() -> answer(request), tasks)
                        .whenComplete((_, _) -> admitted.release())
                        .thenApply(_ -> System.nanoTime() - planned));
            }
        }
        long[] nanos =
                latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
        beside.join();
        print(
                "%d joins a second on %d cores: %.2f busy, p50 %.1f ms, p99 %.1f, most %.1f",
                joinsPerSecond,
                CORES,
                (cpuSeconds() - cpuBefore) * 1e9 / (System.nanoTime() - start),
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6);
    }

    /** The slabs that are due are written afresh too. */
    private void renumber() {
        suppliers.renumber(0);
        learn(demand.learner, suppliers.select(0, (_, _, _) -> NONE, false, IndexJoin.Match.PAIRS));
        timed("a new epoch, and the slabs that are due, beside these joins", () -> {
            demand.keeper.tidy(crew.checkpoint());
            return slabs;
        });
    }

    private void saveAndRead(Path folder) throws IOException {
        try {
            try (Save save = new Save(workshop, folder, Map.of(), crew.checkpoint())) {
                timed("saving", () -> save.write(List.of(demand), List.of(), true));
            }
            projections.close();
            projections = null;
            demand = null;
            slabs = null;
            workshop = newWorkshop();
            System.gc();
            timed("reading back", () -> Restore.read(workshop, INDEX, folder, crew))
                    .close();
        } finally {
            IOUtils.rm(folder);
        }
    }
}
