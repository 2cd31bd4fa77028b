package io.cutline.exec.coordinator;

import com.google.common.math.Quantiles;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.exchange.Relay;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * Runs so many of the standard joins, one at a time, on real engines that are laid out as among a thousand nodes. It prints what each
 * sent and what that cost, for {@link io.cutline.exec.scale.StandIn} to replay. See journal/thousand-replayed.md.
 */
final class JoinRecorder {
    private static final int ORDERS = 4_000_000;
    private static final int SUPPLIERS = 60_000;
    private static final int BUYERS = 20_000;
    private static final int DAYS = 730;
    private static final int DAY = 86_400;
    private static final String COORDINATOR = "coordinator";

    /** How many nodes hold each index. A node's name begins with its index. */
    private static final Map<String, Integer> WORKERS = Map.of("orders", 240, "suppliers", 64, "buyers", 8);

    private static final Map<String, Double> SHARES = new LinkedHashMap<>();

    static {
        List<String> kinds = List.of("latest", "spend", "top", "buyer", "search", "threeway", "idle");
        double[] shares = {30, 25, 15, 15, 8, 5, 1.9};
        kinds.forEach(kind -> SHARES.put(kind, shares[SHARES.size()]));
    }

    /** One scan of one join. */
    private static final class Scan {
        final Map<String, Long> cpuNanosByWorker = new HashMap<>();
        String index = "";
        long beganNanos = Long.MAX_VALUE;
        long endedNanos;
        int workersCalls;
        long requestBytes;
        long workersBytes;
        long relaysBytes;
        long coordinatorsBytes;
    }

    private final TestCluster cluster;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<UUID, Scan> scans = new HashMap<>();

    private JoinRecorder(Path folder) {
        Stream<String> workers = WORKERS.entrySet().stream()
                .flatMap(each -> IntStream.range(0, each.getValue()).mapToObj(node -> each.getKey() + "-" + node));
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(new Branching(48, 8)),
                Stream.concat(Stream.of(COORDINATOR), workers).toList());
        cluster.network.watchCalls(this::note);
    }

    /** The arguments say how many joins warm it up, and how many are printed. */
    static void main(String[] arguments) throws IOException {
        // A replay knows only scans, so each join asks its origins itself.
        var _ = Tuning.apply(Tuning.of(Map.of("summary_client.least_sets", Integer.MAX_VALUE), _ -> false));
        Path folder = Files.createTempDirectory("joins");
        JoinRecorder recorder = new JoinRecorder(folder);
        recorder.load();
        System.out.println(
                "# kind, the coordinator's own microseconds; then for each scan: index, whether it waits for those before,");
        System.out.println(
                "# pages, a request's bytes, all replies' bytes from workers, from inner relays and to the coordinator,");
        System.out.println("# and the median worker's microseconds");
        IntStream.range(0, Integer.parseInt(arguments[0])).forEach(_ -> recorder.record());
        IntStream.range(0, Integer.parseInt(arguments[1])).forEach(_ -> System.out.println(recorder.record()));
        recorder.cluster.close();
        IOUtils.rm(folder);
    }

    private void load() throws IOException {
        double[] countries = zipf(40, 0.6);
        countries[0] = Arrays.stream(countries).skip(1).sum() * 11 / 89;
        double[] statuses = {70, 15, 10, 4, 1};
        index(
                "suppliers",
                SUPPLIERS,
                List.of("domain", "name", "country", "#rating", "category", "#verified", "word"),
                supplier -> Arrays.asList(
                        supplier % 200 == 7 ? null : domain(supplier % 50 == 1 ? supplier - 1 : supplier),
                        letters(supplier, random.nextInt(10, 26)),
                        "c" + draw(countries),
                        random.nextDouble() < 0.3 ? random.nextLong(40, 51) : random.nextLong(10, 40),
                        "cat" + random.nextInt(50),
                        random.nextLong(2),
                        "w" + random.nextInt(2000)));
        index(
                "buyers",
                BUYERS,
                List.of("#buyer", "region", "tier"),
                buyer -> List.of(buyer, "region" + random.nextInt(8), "t" + random.nextInt(3)));
        index(
                "orders",
                ORDERS,
                List.of("domain", "#buyer", "status", "#amount", "#created"),
                order -> Arrays.asList(
                        order % 200 == 0 ? null : domain(rank(SUPPLIERS, 0.9) * 7919 % SUPPLIERS),
                        rank(BUYERS, 0.7),
                        "s" + draw(statuses),
                        1 + (long) Math.exp(random.nextGaussian(9, 1.3)),
                        order * DAYS * DAY / ORDERS + random.nextLong(DAY)));
    }

    /** @param fields those that begin with # are numbers */
    private void index(String name, int size, List<String> fields, LongFunction<List<Object>> row) throws IOException {
        Mapping mapping = new Mapping(fields.stream()
                .map(field -> new Mapping.Field(
                        field.replace("#", ""), field.startsWith("#") ? FieldType.LONG : FieldType.KEYWORD))
                .toList());
        cluster.create(name, mapping, WORKERS.get(name), 65_000, group -> List.of(name + "-" + group));
        for (long from = 0; from < size; from += 250_000) {
            cluster.write(
                    name,
                    LongStream.range(from, Math.min(size, from + 250_000))
                            .mapToObj(id -> cluster.put(name, "" + id, row.apply(id)))
                            .toList());
        }
        for (int node = 0; node < WORKERS.get(name); node++) {
            cluster.commit(name + "-" + node);
        }
    }

    private static String domain(long number) {
        return letters(number, 8 + (int) (number % 29)) + ".com";
    }

    private static String letters(long seed, int count) {
        return new SplittableRandom(seed)
                .ints(count, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }

    private long rank(int among, double exponent) {
        return (long) Math.pow(1 + random.nextDouble() * (Math.pow(among, 1 - exponent) - 1), 1 / (1 - exponent));
    }

    private static double[] zipf(int among, double exponent) {
        return IntStream.rangeClosed(1, among)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .toArray();
    }

    private int draw(double[] weights) {
        double left = random.nextDouble(Arrays.stream(weights).sum());
        int drawn = 0;
        while (drawn < weights.length - 1 && left >= weights[drawn]) {
            left -= weights[drawn++];
        }
        return drawn;
    }

    private record Condition(String field, Op op, Object value) {}

    private Plan plan(String kind) {
        var country = new Condition("country", Op.EQ, "c" + draw(zipf(40, 1)));
        var some = List.of(country, new Condition("rating", Op.GE, 30 + 5 * random.nextLong(4)));
        var since = new Condition("created", Op.GE, (long) DAYS * DAY - random.nextLong(7 * DAY, 365 * DAY));
        return switch (kind) {
            case "latest" ->
                first(
                        join(
                                scan("orders", List.of(), "domain", "_id", "amount", "created"),
                                scan("suppliers", some, "domain", "name", "_id")),
                        100,
                        3,
                        1,
                        6);
            case "spend" ->
                totals(
                        join(
                                scan("orders", List.of(since), "domain", "amount"),
                                scan("suppliers", some, "domain", "category")),
                        3);
            case "top" -> {
                var verified = List.of(
                        new Condition("category", Op.EQ, "cat" + draw(zipf(50, 1))),
                        new Condition("verified", Op.EQ, 1L));
                Plan open = scan("orders", List.of(new Condition("status", Op.EQ, "s2")), "domain", "amount");
                yield first(totals(join(open, scan("suppliers", verified, "domain")), 2), 20, 2, 0);
            }
            case "buyer" ->
                join(
                        Plan.Join.Kind.LEFT,
                        scan(
                                "orders",
                                List.of(new Condition("buyer", Op.EQ, rank(BUYERS, 0.7)), since),
                                "domain",
                                "_id",
                                "status"),
                        0,
                        scan("suppliers", List.of(), "domain", "name", "rating"));
            case "search" ->
                totals(join(
                        scan("orders", List.of(new Condition("status", Op.NE, "s3")), "domain", "amount"),
                        scan(
                                "suppliers",
                                List.of(new Condition("word", Op.EQ, "w" + random.nextInt(2000))),
                                "domain")));
            case "threeway" ->
                totals(
                        join(
                                Plan.Join.Kind.INNER,
                                join(
                                        scan("orders", List.of(since), "domain", "amount", "buyer"),
                                        scan("suppliers", some, "domain")),
                                2,
                                scan(
                                        "buyers",
                                        List.of(new Condition("tier", Op.EQ, "t" + random.nextInt(3))),
                                        "buyer",
                                        "region")),
                        5);
            default ->
                new Plan.Aggregate(
                        join(
                                Plan.Join.Kind.ANTI,
                                scan("suppliers", List.of(country), "domain"),
                                0,
                                scan("orders", List.of(since), "domain")),
                        List.of(),
                        List.of(Plans.COUNT));
        };
    }

    private Plan scan(String index, List<Condition> conditions, String... output) {
        List<String> names = Stream.concat(
                        Stream.of(output), conditions.stream().map(Condition::field))
                .distinct()
                .toList();
        Map<String, Column> known = new HashMap<>(Map.of("_id", Column.ID));
        cluster.indices().get(index).mapping().fields().forEach(field -> known.put(field.name(), field.column()));
        Expr filter = Exprs.and(conditions.stream()
                .map(each -> Exprs.compare(
                        each.op(),
                        new Expr.Ref(
                                names.indexOf(each.field()),
                                known.get(each.field()).type()),
                        new Expr.Literal(known.get(each.field()).type(), each.value())))
                .toList());
        return new Plan.Scan(
                index,
                names.stream().map(known::get).toList(),
                filter,
                IntStream.range(0, output.length).boxed().toList());
    }

    private static Plan join(Plan orders, Plan suppliers) {
        return join(Plan.Join.Kind.INNER, orders, 0, suppliers);
    }

    private static Plan join(Plan.Join.Kind kind, Plan left, int key, Plan right) {
        return new Plan.Join(kind, left, right, List.of(new Plan.Join.Key(key, 0, false)), Expr.TRUE);
    }

    /** A count, and the sum of the second column. */
    private static Plan totals(Plan input, Integer... groups) {
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), false, -1);
        return new Plan.Aggregate(input, List.of(groups), List.of(Plans.COUNT, sum));
    }

    private static Plan first(Plan input, long count, int highest, Integer... ties) {
        List<SortKey> keys = Stream.concat(
                        Stream.of(new SortKey(highest, true, true)),
                        Stream.of(ties).map(column -> new SortKey(column, false, false)))
                .toList();
        return new Plan.Sort(input, keys, new Expr.Literal(Type.BIGINT, 0L), new Expr.Literal(Type.BIGINT, count));
    }

    private synchronized void note(TestNetwork.Call call) {
        boolean relayed = call.request() instanceof Relay.Request;
        Object asked = call.request() instanceof Relay.Request request ? request.scan() : call.request();
        if (!(asked instanceof ScanRequest request)) {
            return;
        }
        Scan scan = scans.computeIfAbsent(request.scan(), _ -> new Scan());
        scan.index = call.to().substring(0, call.to().indexOf('-'));
        scan.beganNanos = Math.min(scan.beganNanos, call.sentNanos());
        scan.endedNanos = System.nanoTime();
        scan.requestBytes = Math.max(
                scan.requestBytes,
                request.fragment().map(packed -> packed.size()).orElse(0));
        if (!relayed && call.reply() instanceof ScanReply.Page page) {
            scan.workersCalls++;
            scan.workersBytes += call.replyBytes();
            scan.cpuNanosByWorker.merge(call.to(), page.work().cpuNanos(), Long::sum);
        }
        if (call.from().equals(COORDINATOR)) {
            scan.coordinatorsBytes += call.replyBytes();
        } else if (relayed) {
            scan.relaysBytes += call.replyBytes();
        }
    }

    /** The best of three runs, since a collection or the compiler may come into any. */
    private String record() {
        String kind = List.copyOf(SHARES.keySet())
                .get(draw(SHARES.values().stream().mapToDouble(share -> share).toArray()));
        Plan plan = plan(kind);
        return Stream.generate(() -> run(kind, plan))
                .limit(3)
                .min(Comparator.comparingLong(Recording::ownNanos))
                .orElseThrow()
                .line();
    }

    private record Recording(long ownNanos, String line) {}

    private Recording run(String kind, Plan plan) {
        var query = cluster.query(plan, cluster.cut());
        long beganNanos = System.nanoTime();
        try (Execution execution = cluster.engine(COORDINATOR).start(query)) {
            while (execution.next().isPresent()) {}
        }
        return describe(kind, beganNanos, System.nanoTime());
    }

    /** The coordinator's own time is that in which no scan was under way. */
    private synchronized Recording describe(String kind, long beganNanos, long endedNanos) {
        List<Scan> inOrder = new ArrayList<>(scans.values());
        scans.clear();
        inOrder.removeIf(scan -> scan.workersCalls == 0 || scan.beganNanos < beganNanos);
        inOrder.sort((a, b) -> Long.compare(a.beganNanos, b.beganNanos));
        StringBuilder line = new StringBuilder();
        long ownNanos = 0;
        long lastEndNanos = beganNanos;
        for (Scan scan : inOrder) {
            ownNanos += Math.max(0, scan.beganNanos - lastEndNanos);
            int workers = scan.cpuNanosByWorker.size();
            line.append(" | %s %b %d %d %d %d %d %.0f"
                    .formatted(
                            workers == 1 ? "sample-of-" + scan.index : scan.index,
                            scan.beganNanos >= lastEndNanos,
                            Math.max(1, Math.round((double) scan.workersCalls / workers)),
                            scan.requestBytes,
                            scan.workersBytes,
                            scan.relaysBytes,
                            scan.coordinatorsBytes,
                            Quantiles.median().compute(scan.cpuNanosByWorker.values()) / 1000));
            lastEndNanos = Math.max(lastEndNanos, scan.endedNanos);
        }
        ownNanos += Math.max(0, endedNanos - lastEndNanos);
        return new Recording(ownNanos, kind + " " + ownNanos / 1000 + line);
    }
}
