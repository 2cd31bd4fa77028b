package io.cutline.shard.store;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.settings.NodeSettings;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.column.Dictionary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.LongHeap;

/**
 * What one node's store pays for the orders' side of Harborline's joins, at any size. Keys come as codes, in batches of the term cap. Writes
 * lie on top of the load, and the cut is behind the last of them. Each timed answer is checked by a plain loop over the generator.
 * Orders have no description, to save disk.
 *
 * <p>Arguments: a folder, which is loaded if it does not exist, and can be used again; shards; orders a shard; domains; seconds of
 * warm-up; timed queries of each kind. A node of the real size is {@code 8 8333333 60000000}, and one of {@code standard} is
 * {@code 240 8340 60000} with {@code -Dgroups=3}, of which each query then reads one.
 */
final class NodeBenchmark {
    private static final int GROUPS = Integer.getInteger("groups", 1);
    private static final int DOMAINS_PER_BUYER = 3;
    private static final int TERM_CAP = 65_000;
    private static final int BULK = 1000;
    private static final int NEWEST = 5000;
    /** Ten minutes of 19,000 writes a second to 480 shards. */
    private static final int WRITES_PER_SHARD = 24_000;

    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final UUID INDEX = new UUID(1, 1);
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("domain", FieldType.KEYWORD),
            new Mapping.Field("buyer", FieldType.LONG),
            new Mapping.Field("status", FieldType.KEYWORD),
            new Mapping.Field("amount", FieldType.LONG),
            new Mapping.Field("created", FieldType.DATE)));
    private static final List<Column> COLUMNS = Stream.concat(
                    MAPPING.fields().stream().map(Mapping.Field::column), Stream.of(Column.ID))
            .toList();

    /** The mean share of the domains that it lists, and its share of the workload. */
    private enum Kind {
        /** Without a list: the newest orders, of which a join would then keep some. */
        LATEST(0, 0.3),
        SPEND(0.019, 0.25),
        TOP(0.01, 0.15),
        BUYER(0, 0.15),
        SEARCH(0.0005, 0.08),
        THREEWAY(0.019, 0.05),
        IDLE(0.055, 0.019),
        EXPORT(0.033, 0);

        final double listed;
        final double share;

        Kind(double listed, double share) {
            this.listed = listed;
            this.share = share;
        }
    }

    /** An export keeps postings that nothing else needs, so it is left out unless {@code -Dexport=true}. */
    private static final List<Kind> KINDS = Stream.of(Kind.values())
            .filter(kind -> kind != Kind.EXPORT || Boolean.getBoolean("export"))
            .toList();

    private record Query(Kind kind, int group, long seed, long sinceMillis, long buyer) {
        boolean lists(int domain) {
            return unit(domain + seed) < kind.listed;
        }
    }

    private final RandomGenerator random = new SplittableRandom(1);
    private final LuceneShardStore store = new LuceneShardStore(
            ProjectionMode.inForce(),
            TestStores.JOINS,
            MemoryPool.of(NodeSettings.inForce()),
            new CpuScheduler(1),
            System::nanoTime);
    private final List<Orders> shards = new ArrayList<>();
    /** The domains that have had an order. Only they are listed. */
    private final BitSet ordered = new BitSet();

    private final int loaded;

    private final int domainCount;

    private NodeBenchmark(int loaded, int domainCount) {
        this.domainCount = domainCount;
        this.loaded = loaded;
    }

    public static void main(String[] args) throws IOException {
        int[] numbers = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        NodeBenchmark node = new NodeBenchmark(numbers[1], numbers[2]);
        node.open(Path.of(args[0]), numbers[0]);
        node.memory("opened");
        if (numbers[4] > 0) {
            node.noteDomains();
            node.warmUp(Duration.ofSeconds(numbers[3]));
            node.shards.forEach(orders -> orders.write(node.random));
            node.noteDomains();
            node.measure(numbers[4]);
            node.memory("measured");
        }
        node.store.close();
    }

    private void open(Path folder, int count) throws IOException {
        boolean fresh = !Files.exists(folder);
        long start = System.nanoTime();
        for (int i = 0; i < count; i++) {
            Path own = Files.createDirectories(folder.resolve("s" + i));
            shards.add(
                    new Orders(i, store.open(own, new ShardStore.Settings(INDEX, i % GROUPS, i, TERM_CAP), _ -> {})));
        }
        if (fresh) {
            shards.parallelStream().forEach(Orders::load);
        }
        System.out.printf("%d shards of %d orders in %.0f s%n", count, loaded, (System.nanoTime() - start) / 1e9);
    }

    private void warmUp(Duration time) {
        long start = System.nanoTime();
        while (System.nanoTime() - start < time.toNanos()) {
            for (Kind kind : KINDS) {
                run(draw(kind), new long[2]);
            }
        }
        System.out.printf("warm-up: %d scans read a projection%n", store.projectedScans());
    }

    private void measure(int queries) {
        double mixMillis = 0;
        double shares = 0;
        for (Kind kind : KINDS) {
            RandomGenerator same = new SplittableRandom(kind.name().hashCode());
            long nanos = 0;
            long rows = 0;
            for (int i = 0; i < queries; i++) {
                Query query = draw(kind, same);
                long[] answer = new long[2];
                nanos += run(query, answer);
                rows += answer[0];
                check(query, answer);
            }
            double millis = nanos / 1e6 / queries;
            System.out.printf(
                    "%-8s %9.3f CPU-ms a query %8.3f a shard %9d rows, %d answers right%n",
                    kind, millis, millis * GROUPS / shards.size(), rows / queries, queries);
            mixMillis += kind.share * millis;
            shares += kind.share;
        }
        System.out.printf("these, by their shares: %.3f CPU-ms a shard%n", mixMillis / shares * GROUPS / shards.size());
    }

    private void memory(String when) {
        System.gc();
        double rows = (double) loaded * shards.size();
        long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        System.out.printf(
                "%s: bytes a row: heap %.1f (of which dictionaries %.1f, and other cached %.1f), off the heap %.1f%n",
                when,
                heap / rows,
                store.dictionaryBytes() / rows,
                (store.cachedBytes() - store.dictionaryBytes()) / rows,
                store.offHeapBytes() / rows);
    }

    private Query draw(Kind kind) {
        return draw(kind, random);
    }

    private Query draw(Kind kind, RandomGenerator from) {
        long since = NOW_MILLIS - from.nextLong(7 * DAY_MILLIS, 365 * DAY_MILLIS);
        return new Query(
                kind,
                from.nextInt(GROUPS),
                from.nextLong(),
                since,
                zipf(from.nextDouble(), domainCount / DOMAINS_PER_BUYER, 0.7));
    }

    /** Adds up the count of rows and a digest of them, and gives the CPU time that the store took. */
    private long run(Query query, long[] answer) {
        List<ShardReader> readers = shardsOf(query).map(Orders::reader).toList();
        int[] domains = IntStream.range(0, query.kind.listed == 0 ? 0 : domainCount)
                .parallel()
                .filter(domain -> query.lists(domain) && ordered.get(domain))
                .toArray();
        long nanos = 0;
        for (int from = 0; from == 0 || from < domains.length; from += TERM_CAP) {
            int[] batch = Arrays.copyOfRange(domains, from, Math.min(domains.length, from + TERM_CAP));
            ScanSpec spec = spec(query, batch);
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            Scanner scanner = store.scanner(INDEX, spec);
            switch (query.kind) {
                case LATEST -> newest(scanner, readers, answer);
                case EXPORT ->
                    readers.forEach(reader -> scanner.scan(reader, -1, (rows, _) -> digest(rows, batch, answer)));
                default -> scanner.scanAll(readers, Optional.empty(), rows -> digest(rows, batch, answer));
            }
            nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        readers.forEach(ShardReader::close);
        return nanos;
    }

    private Stream<Orders> shardsOf(Query query) {
        return shards.stream().filter(orders -> orders.number % GROUPS == query.group);
    }

    /** The answer is the count and the sum of the newest dates. */
    private static void newest(Scanner scanner, List<ShardReader> readers, long[] answer) {
        LongHeap dates = new LongHeap(NEWEST);
        scanner.scanAll(readers, Optional.of(new SortKey(4, true, true)), new Scanner.Rows() {
            @Override
            public boolean accept(Batch rows) {
                Arrays.stream(((LongVector) rows.column(0)).values()).forEach(dates::insertWithOverflow);
                return true;
            }

            @Override
            public Object bound() {
                return dates.size() < NEWEST ? null : dates.top();
            }
        });
        for (; dates.size() > 0; answer[0]++) {
            answer[1] += dates.pop();
        }
    }

    private Dictionary dictionary() {
        return store.columns().field(INDEX, COLUMNS.getFirst()).dictionary();
    }

    /** A translation would enter the other domains in the dictionary too, with codes that a scan rules out at once. */
    private void noteDomains() {
        for (Orders orders : shards) {
            IntStream.range(0, orders.count)
                    .map(orders::domain)
                    .filter(domain -> !ordered.get(domain))
                    .forEach(domain -> {
                        ordered.set(domain);
                        dictionary().intern(domainName(domain));
                    });
        }
    }

    private ScanSpec spec(Query query, int[] domains) {
        Expr since = Exprs.compare(
                Op.GE, new Expr.Ref(4, Type.TIMESTAMP), new Expr.Literal(Type.TIMESTAMP, 1000 * query.sinceMillis));
        int[] codes = dictionary()
                .findEach(Arrays.stream(domains)
                        .mapToObj(NodeBenchmark::domainName)
                        .toArray());
        var list = List.of(new ScanSpec.Terms(0, new ObjectVector(new CodedText(dictionary(), codes)), true));
        return switch (query.kind) {
            case LATEST -> new ScanSpec(COLUMNS, Expr.TRUE, List.of(), List.of(4, 0, 3, 5));
            case EXPORT -> new ScanSpec(COLUMNS, Expr.TRUE, list, List.of(0, 5, 2));
            case SPEND -> new ScanSpec(COLUMNS, since, list, List.of(0, 3));
            case THREEWAY -> new ScanSpec(COLUMNS, since, list, List.of(0, 3, 1));
            case IDLE -> new ScanSpec(COLUMNS, since, list, List.of(0));
            case TOP -> new ScanSpec(COLUMNS, status(Op.EQ, "open"), list, List.of(0, 3));
            case SEARCH -> new ScanSpec(COLUMNS, status(Op.NE, "cancelled"), list, List.of(0, 3));
            case BUYER -> {
                Expr buyer =
                        Exprs.compare(Op.EQ, new Expr.Ref(1, Type.BIGINT), new Expr.Literal(Type.BIGINT, query.buyer));
                yield new ScanSpec(COLUMNS, Exprs.and(List.of(buyer, since)), List.of(), List.of(0, 5, 2));
            }
        };
    }

    private static Expr status(Op op, String value) {
        return Exprs.compare(op, new Expr.Ref(2, Type.TEXT), new Expr.Literal(Type.TEXT, value));
    }

    private static boolean digest(Batch rows, int[] domains, long[] answer) {
        answer[0] += rows.rows();
        for (int column = 0; column < rows.columns().size(); column++) {
            if (rows.column(column) instanceof LongVector numbers) {
                for (long value : numbers.values()) {
                    answer[1] += column == 0 ? domains[(int) value] : value;
                }
            } else {
                for (int row = 0; row < rows.rows(); row++) {
                    answer[1] += rows.column(column).get(row).hashCode();
                }
            }
        }
        return true;
    }

    private void check(Query query, long[] answer) {
        long[] expected = query.kind == Kind.LATEST
                ? newest(query)
                : shardsOf(query)
                        .parallel()
                        .map(orders -> orders.answer(query))
                        .reduce((one, other) -> new long[] {one[0] + other[0], one[1] + other[1]})
                        .orElseThrow();
        if (!Arrays.equals(answer, expected)) {
            throw new AssertionError(query + " gave " + Arrays.toString(answer) + ", not " + Arrays.toString(expected));
        }
    }

    private long[] newest(Query query) {
        LongHeap dates = new LongHeap(NEWEST);
        shardsOf(query).flatMapToLong(Orders::datesMicros).forEach(dates::insertWithOverflow);
        return new long[] {
            dates.size(),
            IntStream.rangeClosed(1, dates.size()).mapToLong(dates::get).sum()
        };
    }

    /** A number from 0 up to 1 that depends only on the seed. */
    private static double unit(long seed) {
        return (Values.mix(Values.mix(seed)) >>> 11) / (double) (1L << 53);
    }

    private static int zipf(double unit, int values, double skew) {
        return (int) Math.pow(1 + unit * (Math.pow(values, 1 - skew) - 1), 1 / (1 - skew)) - 1;
    }

    private static String domainName(int domain) {
        return "supplier-" + Integer.toHexString(domain * 0x9E3779B1) + ".example";
    }

    /** One shard, and what it must hold at the cut. An order's values follow from its number. */
    private final class Orders {
        private final int number;
        private final Shard shard;
        private final BitSet deleted = new BitSet();
        private final BitSet shipped = new BitSet();
        private int count = loaded;
        private long cut = -1;

        Orders(int number, Shard shard) {
            this.number = number;
            this.shard = shard;
        }

        void load() {
            for (int from = 0; from < loaded; from += BULK) {
                apply(IntStream.range(from, Math.min(loaded, from + BULK))
                        .mapToObj(this::put)
                        .toList());
            }
            try {
                shard.commit();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void write(RandomGenerator from) {
            apply(Stream.generate(() -> change(from))
                    .limit(Math.min(WRITES_PER_SHARD, loaded / 100))
                    .toList());
            cut = shard.maxSeqNo();
            shard.lease("benchmark", cut, Duration.ofHours(1));
            apply(from.ints(BULK / 10, 0, count)
                    .<Write>mapToObj(order -> new Write.Delete(id(order), Optional.empty()))
                    .toList());
            apply(IntStream.range(count, count + BULK / 10).mapToObj(this::put).toList());
        }

        private Write change(RandomGenerator from) {
            int kind = from.nextInt(95);
            int order = kind < 35 ? count++ : from.nextInt(count);
            if (kind >= 60) {
                deleted.set(order);
                return new Write.Delete(id(order), Optional.empty());
            }
            deleted.clear(order);
            shipped.set(order, kind >= 35);
            return put(order);
        }

        private void apply(List<Write> writes) {
            try {
                shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, NOW_MILLIS), MAPPING, writes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        ShardReader reader() {
            return ((Shard.Opened.Ready) shard.openReader(cut < 0 ? shard.maxSeqNo() : cut)).reader();
        }

        LongStream datesMicros() {
            return IntStream.range(0, count)
                    .filter(order -> !deleted.get(order))
                    .mapToLong(order -> 1000 * createdMillis(order));
        }

        long[] answer(Query query) {
            long[] answer = new long[2];
            for (int order = deleted.nextClearBit(0); order < count; order = deleted.nextClearBit(order + 1)) {
                boolean passes = switch (query.kind) {
                    case TOP -> status(order).equals("open");
                    case SEARCH -> !status(order).equals("cancelled");
                    case EXPORT -> true;
                    default -> createdMillis(order) >= query.sinceMillis;
                };
                if (passes && (query.kind == Kind.BUYER ? buyer(order) == query.buyer : query.lists(domain(order)))) {
                    answer[0]++;
                    answer[1] += digest(query.kind, order);
                }
            }
            return answer;
        }

        private long digest(Kind kind, int order) {
            return switch (kind) {
                case SPEND, TOP, SEARCH -> domain(order) + amount(order);
                case THREEWAY -> domain(order) + amount(order) + buyer(order);
                case LATEST, IDLE -> domain(order);
                case EXPORT ->
                    (long) domain(order) + id(order).hashCode() + status(order).hashCode();
                case BUYER ->
                    (long) domainName(domain(order)).hashCode()
                            + id(order).hashCode()
                            + status(order).hashCode();
            };
        }

        private Write put(int order) {
            String source = "{\"domain\":\"" + domainName(domain(order)) + "\",\"buyer\":" + buyer(order)
                    + ",\"status\":\"" + status(order) + "\",\"amount\":" + amount(order) + ",\"created\":\""
                    + Instant.ofEpochMilli(createdMillis(order)) + "\"}";
            return new Write.Index(id(order), source.getBytes(StandardCharsets.UTF_8), Optional.empty());
        }

        private String id(int order) {
            return Long.toString(480L * order + number);
        }

        private double draw(int order, int field) {
            return unit(((long) number << 32 | order) << 3 | field);
        }

        private int domain(int order) {
            return zipf(draw(order, 0), domainCount, 0.9);
        }

        private int buyer(int order) {
            return zipf(draw(order, 1), domainCount / DOMAINS_PER_BUYER, 0.7);
        }

        private String status(int order) {
            double unit = draw(order, 2);
            if (shipped.get(order)) {
                return "shipped";
            }
            return unit < 0.1 ? "open" : unit < 0.25 ? "shipped" : unit < 0.96 ? "delivered" : "cancelled";
        }

        private long amount(int order) {
            return (long) (draw(order, 3) * 10_000_000);
        }

        private long createdMillis(int order) {
            double days = 730.0 * Math.max(0, loaded - order) / loaded + draw(order, 4);
            return NOW_MILLIS - (long) (days * DAY_MILLIS);
        }
    }
}
