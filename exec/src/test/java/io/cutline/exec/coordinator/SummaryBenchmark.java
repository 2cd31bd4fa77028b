package io.cutline.exec.coordinator;

import com.sun.management.OperatingSystemMXBean;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.core.rpc.Rpc;
import io.cutline.cut.Cut;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.Write;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Sixteen engines in one process, beside 1,000 changes a second to the origin and ten cuts. In alternate turns joins ask the origins and
 * a {@link SummaryHolder}. It checks every answer, and counts the calls and all the process's CPU. Its calls are encoded, but take no
 * time on the way. The arguments are a folder and some rates of joins. See journal/class-summaries.md.
 */
final class SummaryBenchmark {
    private static final int NODES = 16;
    private static final int SELLERS = 160_000;
    private static final int FACTS = 640_000;
    private static final int LANDS = 40;
    private static final int GRADES = 41;
    private static final int KINDS = 50;
    private static final int CHANGES_PER_CUT = 100;
    private static final int CUTS_PER_TURN = 100;
    private static final long CUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final Mapping ORIGIN = new Mapping(List.of(
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("land", FieldType.KEYWORD),
            new Mapping.Field("grade", FieldType.INTEGER),
            new Mapping.Field("kind", FieldType.KEYWORD)));
    private static final Mapping SALES = new Mapping(List.of(new Mapping.Field("seller", FieldType.KEYWORD)));

    private final Random random = new Random();
    private final List<String> nodes =
            IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList();
    private final TestCluster cluster;
    private final int[] grades = random.ints(SELLERS, 0, GRADES).toArray();
    private final int[] lands = random.ints(SELLERS, 0, LANDS).toArray();
    private final int[] sales = new int[SELLERS];

    /** By land and grade, the sales of its sellers now. */
    private final long[][] sums = new long[LANDS][GRADES];

    private final LongAdder calls = new LongAdder();
    private final LongAdder replyBytes = new LongAdder();
    private final LongAdder fromHolders = new LongAdder();
    private final LongAdder shared = new LongAdder();

    private SummaryBenchmark(Path folder) throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON), nodes);
        cluster.create("sellers", ORIGIN, NODES, 65_000, group -> List.of(nodes.get(group)));
        cluster.create("sales", SALES, NODES, 65_000, group -> List.of(nodes.get(group)));
        cluster.write("sellers", IntStream.range(0, SELLERS).mapToObj(this::put).toList());
        int[] sold = random.ints(FACTS, 0, SELLERS).toArray();
        cluster.load(
                "sales",
                IntStream.of(sold)
                        .mapToObj(seller -> List.<Object>of(keyOf(seller)))
                        .toList());
        for (int seller : sold) {
            sales[seller]++;
            sums[lands[seller]][grades[seller]]++;
        }
        for (String node : nodes) {
            cluster.commit(node);
        }
        cluster.network.watchCalls(call -> {
            calls.add(
                    call.request() instanceof Rpc.Empty
                                    || call.request().getClass().getName().contains("health")
                            ? 0
                            : 1);
            replyBytes.add(call.replyBytes());
            if (call.reply() instanceof SummaryHolder.Answer answer
                    && answer.classes().isPresent()) {
                fromHolders.increment();
                shared.add(answer.shared() ? 1 : 0);
            }
        });
    }

    static void main(String[] args) throws IOException {
        var benchmark = new SummaryBenchmark(Path.of(args[0]));
        for (int rate :
                Arrays.stream(args, 1, args.length).mapToInt(Integer::parseInt).toArray()) {
            benchmark.turn(rate, false);
            benchmark.turn(rate, true);
        }
        benchmark.cluster.close();
        System.exit(0);
    }

    private static String keyOf(int seller) {
        return "seller-" + seller + ".example.com";
    }

    private Write put(int seller) {
        return cluster.put(
                "sellers",
                "s" + seller,
                List.of(keyOf(seller), "l" + lands[seller], grades[seller], "k" + seller % KINDS));
    }

    private void turn(int rate, boolean byHolder) throws IOException {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        List.of(calls, replyBytes, fromHolders, shared).forEach(LongAdder::reset);
        long byClasses = cluster.count("cutline.joins.by_classes");
        long cpuNanos = system.getProcessCpuTime();
        List<CompletableFuture<Long>> joins = new ArrayList<>();
        try (var _ = Tuning.apply(Tuning.of(Map.of("summary_client.least_sets", byHolder ? 4 : 1000), _ -> false))) {
            long start = System.nanoTime();
            double next = start;
            for (int cuts = 1; cuts <= CUTS_PER_TURN; cuts++) {
                Cut cut = change();
                for (; next < start + cuts * CUT_NANOS; next += random.nextExponential() * 1e9 / Math.max(1e-9, rate)) {
                    LockSupport.parkNanos((long) next - System.nanoTime());
                    joins.add(join(cut));
                }
                LockSupport.parkNanos(start + cuts * CUT_NANOS - System.nanoTime());
            }
            long[] nanos =
                    joins.stream().mapToLong(CompletableFuture::join).sorted().toArray();
            double count = nanos.length;
            System.out.printf(
                    "%3d/s %-7s joins %4.0f, by classes %4d, from a holder %4d, shared %4d | calls a join %5.1f, reply kB %5.1f"
                            + " | cores %.2f | p50 %.1f p99 %.1f ms%n",
                    rate,
                    byHolder ? "holder" : "origins",
                    count,
                    cluster.count("cutline.joins.by_classes") - byClasses,
                    fromHolders.sum(),
                    shared.sum(),
                    calls.sum() / count,
                    replyBytes.sum() / count / 1e3,
                    (double) (system.getProcessCpuTime() - cpuNanos) / (System.nanoTime() - start),
                    nanos[nanos.length / 2] / 1e6,
                    nanos[nanos.length * 99 / 100] / 1e6);
        }
    }

    private Cut change() throws IOException {
        List<Write> writes = new ArrayList<>();
        random.ints(0, SELLERS).distinct().limit(CHANGES_PER_CUT).forEach(seller -> {
            sums[lands[seller]][grades[seller]] -= sales[seller];
            grades[seller] = random.nextInt(GRADES);
            sums[lands[seller]][grades[seller]] += sales[seller];
            writes.add(put(seller));
        });
        cluster.write("sellers", writes);
        return cluster.cut();
    }

    /** Counts the sales of one land's sellers from some grade, by their kinds. It ends with how long that took. */
    private CompletableFuture<Long> join(Cut cut) {
        int land = random.nextInt(LANDS);
        int grade = random.nextInt(GRADES / 2, GRADES - 5);
        long expected = Arrays.stream(sums[land], grade, GRADES).sum();
        Expr filter = Exprs.call(
                Op.AND,
                Type.BOOLEAN,
                Exprs.compare(Op.EQ, new Expr.Ref(1, Type.TEXT), new Expr.Literal(Type.TEXT, "l" + land)),
                Exprs.compare(Op.GE, new Expr.Ref(2, Type.INTEGER), new Expr.Literal(Type.INTEGER, (long) grade)));
        Plan joined = Plans.join(
                Plan.Join.Kind.INNER,
                new Plan.Scan("sales", columnsOf(SALES), Expr.TRUE, List.of(0)),
                new Plan.Scan("sellers", columnsOf(ORIGIN), filter, List.of(0, 3)));
        var query = cluster.query(new Plan.Aggregate(joined, List.of(2), List.of(Plans.COUNT)), cut);
        QueryEngine engine = cluster.engine(nodes.get(random.nextInt(NODES)));
        long start = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Execution execution = engine.start(query)) {
                        long given = TestCluster.rows(execution).stream()
                                .mapToLong(row -> (Long) row.get(1))
                                .sum();
                        if (given != expected) {
                            throw new AssertionError(given + " sales in place of " + expected);
                        }
                    }
                    return System.nanoTime() - start;
                },
                Thread::startVirtualThread);
    }

    private static List<Column> columnsOf(Mapping mapping) {
        return mapping.fields().stream().map(Mapping.Field::column).toList();
    }
}
