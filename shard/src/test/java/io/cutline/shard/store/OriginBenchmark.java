package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import io.cutline.core.wire.Codec;
import io.cutline.shard.CutReaders;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.ClassSelection;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What the suppliers' side of Harborline's joins costs, on shards of the real size, scaled to all 64. The CPU's caches are emptied before
 * each timed query, and each set of numbers is checked by a plain loop over the generator.
 *
 * <p>Arguments: a folder, which is loaded if it is empty, and can be used again; shards; timed queries of each kind.
 */
final class OriginBenchmark {
    private static final int ALL_SHARDS = 64;
    private static final int ROWS = 60_000_000 / ALL_SHARDS;
    private static final int WRITES_A_MINUTE = 60_000 / ALL_SHARDS;
    private static final int BULK = 1000;
    private static final int WORDS = 5000;
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("domain", FieldType.KEYWORD),
            new Mapping.Field("name", FieldType.TEXT),
            new Mapping.Field("country", FieldType.KEYWORD),
            new Mapping.Field("rating", FieldType.DOUBLE),
            new Mapping.Field("category", FieldType.KEYWORD),
            new Mapping.Field("employees", FieldType.INTEGER),
            new Mapping.Field("verified", FieldType.BOOLEAN)));
    private static final List<Column> COLUMNS =
            MAPPING.fields().stream().map(Mapping.Field::column).toList();
    private static final Column DOMAIN = COLUMNS.getFirst();

    /** With how many of a hundred joins are of it. */
    private enum Kind {
        SPEND(25),
        TOP(15),
        THREEWAY(5),
        IDLE(2),
        SEARCH(8),
        EMPLOYEES(0);

        final int percent;

        Kind(int percent) {
            this.percent = percent;
        }
    }

    private record Query(ScanSpec spec, Predicate<Supplier> passes) {}

    /** @param domain negative if it has none */
    private record Supplier(long domain, long words, int country, int rating, int category, int employees) {
        static Supplier draw(RandomGenerator random) {
            return new Supplier(
                    random.nextInt(200) == 0 ? -1 : random.nextLong(1L << 50),
                    random.nextLong((long) WORDS * WORDS * WORDS),
                    zipf(40, 0.6, random.nextDouble()),
                    random.nextInt(10) < 3 ? random.nextInt(40, 51) : random.nextInt(10, 40),
                    random.nextInt(50),
                    1 + (int) Math.exp(3 + 1.5 * random.nextGaussian()));
        }

        String domainText() {
            return domain < 0 ? null : Long.toString(domain, 36) + "-supply.example";
        }

        boolean verified() {
            return Values.mix(words) < 0;
        }

        boolean hasWord(int word) {
            return words % WORDS == word || words / WORDS % WORDS == word || words / WORDS / WORDS == word;
        }

        byte[] source() {
            return ("{" + (domain < 0 ? "" : "\"domain\":\"" + domainText() + "\",") + "\"name\":\"w" + words % WORDS
                            + " w" + words / WORDS % WORDS + " w" + words / WORDS / WORDS + "\",\"country\":\"c"
                            + country
                            + "\",\"rating\":" + rating / 10.0 + ",\"category\":\"category" + category
                            + "\",\"employees\":" + employees + ",\"verified\":" + verified() + "}")
                    .getBytes(StandardCharsets.UTF_8);
        }
    }

    private final ManualBackground background = new ManualBackground();
    private final LuceneShardStore store = TestStores.create(
            new Limits(3L << 30, 1L << 30, 32 << 20, Duration.ofSeconds(60)),
            background::nanoTime,
            background,
            LuceneShardStore::map);
    private final List<Suppliers> shards = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom();
    private final long[] evicting = new long[32 << 20];
    private final int timed;
    private UnaryOperator<List<Column>> ordering = UnaryOperator.identity();
    private boolean renumbers;

    private OriginBenchmark(int timed) {
        this.timed = timed;
    }

    public static void main(String[] args) throws IOException {
        OriginBenchmark origin = new OriginBenchmark(Integer.parseInt(args[2]));
        origin.open(Path.of(args[0]), Integer.parseInt(args[1]));
        origin.renumber("the first numbering");
        origin.measureAfter(1);
        origin.measureAfter(59);
        origin.renumber("a renumbering");
        origin.measureAfter(60);
        origin.ordering = _ -> List.of();
        origin.renumber("a renumbering in no useful order");
        origin.measureAfter(60);
        origin.store.close();
    }

    private void open(Path folder, int count) throws IOException {
        for (int number = 0; number < count; number++) {
            var settings = new ShardStore.Settings(OneShard.INDEX, 0, number, 65_536);
            shards.add(new Suppliers(number, store.open(folder.resolve("shard-" + number), settings, _ -> {})));
        }
        shards.parallelStream().forEach(Suppliers::load);
        store.numberings().proposeThrough((_, number, entry) -> {
            if (renumbers) {
                shards.get(number)
                        .renumber(new Write.Renumber(entry.key(), ordering.apply(entry.order()), entry.replaces()));
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Runs the mix until every shard has asked for a new epoch, and answers in it. */
    private void renumber(String what) {
        shards.forEach(shard -> shard.order = null);
        // An epoch lasts for up to four hours.
        shards.forEach(shard -> shard.write(shard.extent == null ? 0 : 170 * WRITES_A_MINUTE));
        // The store forgets the timed queries, which are not in the shares of the mix.
        for (int second = 0; second < 3100; second++) {
            background.pass(1);
            background.runAll();
        }
        renumbers = true;
        long nanos = 0;
        for (int settled = 0; settled < 12; ) {
            for (Kind kind : Kind.values()) {
                IntStream.range(0, kind.percent).forEach(_ -> select(query(kind, random.nextDouble())));
            }
            long start = cpuNanos();
            background.pass(1);
            background.runAll();
            nanos += cpuNanos() - start;
            renumbers = shards.stream().anyMatch(shard -> shard.order == null);
            settled += renumbers ? 0 : 1;
        }
        System.out.printf(
                "%s, by %s: %.0f CPU-ms a shard%n",
                what, shards.getFirst().order.stream().map(Column::name).toList(), nanos / 1e6 / shards.size());
    }

    private void measureAfter(int minutes) {
        shards.parallelStream().forEach(shard -> shard.write(minutes * WRITES_A_MINUTE));
        background.pass(70);
        background.runAll();
        shards.forEach(shard -> shard.write(WRITES_A_MINUTE / 2));
        long spelling = shards.stream().mapToLong(Suppliers::spell).sum();
        System.out.printf(
                "after %d more minutes of writes: %d MB of heap; spelling takes %.0f CPU-ms a shard%n",
                minutes, (long) scaled(store.numberings().bytes()) >> 20, spelling / 1e6 / shards.size());
        for (Kind kind : Kind.values()) {
            IntStream.range(0, 4000 / shards.size()).forEach(_ -> select(query(kind, random.nextDouble())));
        }
        List.of(Kind.values()).forEach(this::measure);
        List.of(Kind.values()).forEach(this::measureClasses);
        measureFetch("test 16,500 numbers", 16_500, query(Kind.THREEWAY, 0.5).spec());
        ScanSpec names = new ScanSpec(COLUMNS, Expr.TRUE, List.of(), List.of(1, 3));
        measureFetch("fetch 128 rows", 128, names);
        measureFetch("fetch 16,500 rows", 16_500, names);
        measureFetch("fetch 2,000,000 rows", 2_000_000, names);
    }

    private void measure(Kind kind) {
        double[] millis = new double[timed];
        long bytes = 0;
        long keys = 0;
        for (int i = 0; i < timed; i++) {
            Query query = query(kind, (i + 0.5) / timed);
            emptyCaches();
            long start = cpuNanos();
            Selection selection = select(query);
            bytes += Codec.of(Selection.class).encode(selection).length;
            millis[i] = scaled(cpuNanos() - start) / 1e6;
            keys += selection.size();
            assertThat(selection.declined()).isEmpty();
            shards.parallelStream().forEach(shard -> shard.check(query, selection));
        }
        System.out.printf(
                "  %-9s %9.0f keys %6.0f kB, CPU-ms: mean %5.1f, most %5.1f%n",
                kind,
                scaled(keys) / timed,
                scaled(bytes) / timed / 1000,
                Arrays.stream(millis).average().orElseThrow(),
                Arrays.stream(millis).max().orElseThrow());
    }

    /** With the writes of two seconds since the bases. The first query at a cut does what the others share. */
    private void measureClasses(Kind kind) {
        long[] nanos = new long[2];
        long bytes = 0;
        long changed = 0;
        for (int i = -4000; i < timed; i++) {
            for (int second = 0; i >= 0 && second < 3; second++) {
                shards.forEach(shard -> shard.write(WRITES_A_MINUTE / 60));
                background.pass(1);
            }
            Query query = query(kind, i < 0 ? random.nextDouble() : (i + 0.5) / timed);
            List<ShardReader> readers =
                    new CutReaders(shards.stream().map(Suppliers::reader).toList());
            for (int turn = 0; turn < 2; turn++) {
                if (i >= 0) {
                    emptyCaches();
                }
                long start = cpuNanos();
                Optional<ClassSelection> selection = store.numberings()
                        .scanner(OneShard.INDEX, DOMAIN, query.spec())
                        .selectClasses(readers, ALL_SHARDS, _ -> {});
                int encoded = selection
                        .map(some -> Codec.of(ClassSelection.class).encode(some).length)
                        .orElse(0);
                if (i >= 0 && selection.isPresent()) {
                    nanos[turn] += cpuNanos() - start;
                    bytes += (long) turn * encoded;
                    changed += (long) turn * selection.get().changed().tags().length;
                }
            }
            readers.forEach(ShardReader::close);
        }
        if (bytes > 0) {
            System.out.printf(
                    "  %-9s as classes, on these %d shards: %d changed keys, %d bytes, CPU-ms: %.3f first at a cut, then %.3f%n",
                    kind,
                    shards.size(),
                    changed / timed,
                    bytes / timed,
                    nanos[0] / 1e6 / timed,
                    nanos[1] / 1e6 / timed);
        }
    }

    private void measureFetch(String what, int numbers, ScanSpec spec) {
        int rounds = Math.clamp(4_000_000 / numbers, 3, 2000);
        int counted = Math.min(timed, rounds - 1);
        long nanos = 0;
        for (int round = rounds - 1; round >= 0; round--) {
            int[] asked = random.ints(numbers / ALL_SHARDS, 0, ROWS).toArray();
            if (round < counted) {
                emptyCaches();
            }
            long start = cpuNanos();
            NumberScanner scanner = store.numberings().scanner(OneShard.INDEX, DOMAIN, spec);
            for (Suppliers shard : shards) {
                try (ShardReader reader = shard.reader()) {
                    assertThat(scanner.fetch(reader, shard.extent.name(), asked, _ -> {}))
                            .isPresent();
                }
            }
            nanos += round < counted ? cpuNanos() - start : 0;
        }
        System.out.printf("  %s: %.1f CPU-ms%n", what, scaled(nanos) / counted / 1e6);
    }

    private void emptyCaches() {
        for (int i = 0; i < evicting.length; i += 8) {
            evicting[i]++;
        }
    }

    private Selection select(Query query) {
        List<ShardReader> readers = shards.stream().map(Suppliers::reader).toList();
        try {
            return store.numberings()
                    .scanner(OneShard.INDEX, DOMAIN, query.spec())
                    .select(readers, _ -> {});
        } finally {
            readers.forEach(ShardReader::close);
        }
    }

    private Query query(Kind kind, double unit) {
        int country = zipf(40, 1, unit);
        int category = zipf(50, 1, unit);
        int rating = 30 + 5 * ((int) (unit * timed) % 4);
        int word = random.nextInt(WORDS);
        long employees = (long) (100 + 1000 * unit);
        Expr inCountry = compare(Op.EQ, 2, "c" + country);
        Expr rated = Exprs.and(List.of(inCountry, compare(Op.GE, 3, rating / 10.0)));
        return switch (kind) {
            case SPEND -> query(rated, true, one -> one.country() == country && one.rating() >= rating);
            case THREEWAY -> query(rated, false, one -> one.country() == country && one.rating() >= rating);
            case IDLE -> query(inCountry, false, one -> one.country() == country);
            case SEARCH -> query(compare(Op.MATCH, 1, "w" + word), false, one -> one.hasWord(word));
            case EMPLOYEES -> query(compare(Op.GE, 5, employees), true, one -> one.employees() >= employees);
            case TOP ->
                query(
                        Exprs.and(List.of(compare(Op.EQ, 4, "category" + category), new Expr.Ref(6, Type.BOOLEAN))),
                        false,
                        one -> one.category() == category && one.verified());
        };
    }

    private static Query query(Expr filter, boolean withCategory, Predicate<Supplier> passes) {
        return new Query(new ScanSpec(COLUMNS, filter, List.of(), withCategory ? List.of(4) : List.of()), passes);
    }

    private static Expr compare(Op op, int column, Object value) {
        Type type = COLUMNS.get(column).type();
        return Exprs.call(op, Type.BOOLEAN, new Expr.Ref(column, type), new Expr.Literal(type, value));
    }

    private static int zipf(int count, double exponent, double unit) {
        double power = 1.000001 - exponent;
        double low = Math.pow(0.5, power);
        return (int) (Math.pow(low + unit * (Math.pow(count + 0.5, power) - low), 1 / power) - 0.5);
    }

    private double scaled(long amount) {
        return (double) amount * ALL_SHARDS / shards.size();
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private final class Suppliers {
        private final int number;
        private final Shard shard;
        private final RandomGenerator own;

        /** By id. Null once deleted. */
        private final List<Supplier> all = new ArrayList<>();

        private List<Column> order;
        private Extent extent;
        private int[] hashOfNumber;

        Suppliers(int number, Shard shard) {
            this.number = number;
            this.shard = shard;
            own = new SplittableRandom(number);
        }

        void load() {
            IntStream.range(0, ROWS).forEach(_ -> all.add(Supplier.draw(own)));
            for (int from = (int) shard.count(); from < ROWS; from += BULK) {
                apply(IntStream.range(from, Math.min(ROWS, from + BULK))
                        .mapToObj(this::writeOf)
                        .toList());
                background.runAll();
            }
            try {
                shard.commit();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void write(int count) {
            for (int left = count; left > 0; left -= BULK) {
                apply(IntStream.range(0, Math.min(left, BULK))
                        .mapToObj(_ -> change())
                        .toList());
            }
        }

        private Write change() {
            int lot = own.nextInt(50);
            Supplier drawn = Supplier.draw(own);
            if (lot == 0) {
                all.add(drawn);
                return writeOf(all.size() - 1);
            }
            int id = own.nextInt(all.size());
            Supplier old = Objects.requireNonNullElse(all.get(id), drawn);
            Supplier changed = new Supplier(
                    (lot == 2 ? drawn : old).domain(),
                    old.words(),
                    (lot == 3 || lot == 4 ? drawn : old).country(),
                    (lot > 4 ? drawn : old).rating(),
                    old.category(),
                    old.employees());
            all.set(id, lot == 1 ? null : changed);
            return writeOf(id);
        }

        private Write writeOf(int id) {
            return all.get(id) == null
                    ? new Write.Delete("s" + id, Optional.empty())
                    : new Write.Index("s" + id, all.get(id).source(), Optional.empty());
        }

        void renumber(Write.Renumber entry) {
            if (order == null) {
                order = entry.order();
                apply(List.of(entry));
            }
        }

        private void apply(List<Write> writes) {
            try {
                shard.apply(new Shard.Stamp(shard.appliedLogIndex() + 1, 1, 0), MAPPING, writes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        ShardReader reader() {
            return Scans.open(shard, shard.maxSeqNo());
        }

        /** Gives the nanoseconds that the shard took. */
        long spell() {
            try (ShardReader reader = reader()) {
                extent = store.numberings().extent(reader, DOMAIN).orElseThrow();
            }
            hashOfNumber = new int[extent.count()];
            long nanos = 0;
            for (int next = 0; next < extent.count(); ) {
                long start = cpuNanos();
                var spelling = store.numberings().spell(shard, extent.name(), next, extent.count());
                nanos += cpuNanos() - start;
                Vector keys = spelling.orElseThrow().toVector(Type.TEXT);
                for (int row = 0; row < keys.size(); row++) {
                    hashOfNumber[next++] = Objects.hashCode(keys.get(row));
                }
            }
            return nanos;
        }

        void check(Query query, Selection selection) {
            NumberSet set = selection.sets().get(number);
            boolean withCategory = !query.spec().output().isEmpty();
            int[] numbers = set.numbers();
            int[] codes = set.codes();
            long sum = 0;
            for (int i = 0; i < numbers.length; i++) {
                sum += hash(
                        hashOfNumber[numbers[i]],
                        withCategory ? selection.values().column(0).get(codes[i]) : null);
            }
            for (Supplier one : all) {
                if (one != null && query.passes().test(one)) {
                    sum -= hash(Objects.hashCode(one.domainText()), withCategory ? "category" + one.category() : null);
                }
            }
            assertThat(sum).as("%s", query.spec()).isZero();
        }

        private static long hash(int domain, Object category) {
            return Values.mix(Values.mix(domain + 1L) + Objects.hashCode(category));
        }
    }
}
