package io.cutline.harness.peers;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.harness.workload.WriteMix;
import io.cutline.tools.util.Threads;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes one contender through the steps that are the same for all. Each figure is of a fixed list of queries, which clients take in turn
 * from all the cores, so every engine answers the very same ones.
 */
final class Race {
    private static final int WRITES_A_SECOND = 20_000;
    private static final Pattern DECIMAL = Pattern.compile("-?\\d+\\.\\d+(E\\d+)?");

    /**
     * @param queries how many of each kind are compared, and timed
     * @param writeSeconds how many seconds' writes come before the last check. They go on for longer if the timing does, unchecked
     */
    record Settings(int cores, int queries, Duration warmUp, int writeSeconds, boolean alsoStill) {}

    private final Contender contender;
    private final Settings settings;
    private final Dataset data;
    private final QueryMix mix;
    private final BiConsumer<String, String> notes;
    private final Map<QueryKind, List<Query>> queries = new EnumMap<>(QueryKind.class);

    /** @param notes takes the name and the value of each result, from any thread */
    Race(Contender contender, Settings settings, Dataset data, QueryMix mix, BiConsumer<String, String> notes) {
        this.contender = contender;
        this.settings = settings;
        this.data = data;
        this.mix = mix;
        this.notes = notes;
        for (QueryKind kind : mix.kinds()) {
            if (kind == QueryKind.THREEWAY && !data.profile().tables().contains(Table.BUYERS)) {
                continue;
            }
            var random = new SplittableRandom(data.seed() + kind.name().hashCode());
            queries.put(
                    kind,
                    Stream.generate(() -> mix.draw(kind, random))
                            .limit(kind.isHeavy() ? 1 : settings.queries)
                            .toList());
        }
    }

    void run() {
        var random = new SplittableRandom(~data.seed());
        List<Query> others =
                Stream.generate(() -> mix.draw(random)).limit(1 << 14).toList();
        if (settings.alsoStill) {
            contender.tune(others);
            warm(others);
            check("loaded");
            time("still");
        }
        contender.goLive();
        var writes = new WriteMix(data, Share.ALL, new SplittableRandom(data.seed()));
        write(writes, settings.writeSeconds, () -> true, () -> {
            contender.tune(others);
            warm(others);
        });
        contender.settle();
        check("written");
        var timing = new AtomicBoolean(true);
        long start = System.nanoTime();
        int seconds = write(writes, Integer.MAX_VALUE, timing::get, () -> {
            try {
                time("live");
            } finally {
                timing.set(false);
            }
        });
        note(
                "live.writes_a_second",
                seconds * 1e9 * WRITES_A_SECOND / Math.max(seconds * 1e9, (double) (System.nanoTime() - start)));
    }

    /** Runs the work beside at most so many seconds' writes, and says how many there were. A writer that falls behind catches up. */
    private int write(WriteMix source, int mostSeconds, BooleanSupplier goesOn, Runnable work) {
        long start = System.nanoTime();
        CompletableFuture<Integer> writer = CompletableFuture.supplyAsync(
                () -> {
                    int second = 0;
                    for (; second < mostSeconds && goesOn.getAsBoolean(); second++) {
                        List<Write> writes = source.draw(WRITES_A_SECOND);
                        writes.forEach(write -> source.settled(write, true));
                        LockSupport.parkNanos(start + Duration.ofSeconds(second).toNanos() - System.nanoTime());
                        contender.write(writes);
                    }
                    return second;
                },
                task -> Thread.ofPlatform().daemon().start(task));
        work.run();
        return writer.join();
    }

    private void warm(List<Query> others) {
        long end = System.nanoTime() + settings.warmUp.toNanos();
        askEach(_ -> System.nanoTime() < end, (client, i) -> client.ask(others.get(i % others.size()), null));
    }

    /** Each kind by itself, and then as many queries as they had together, drawn from the mix. The CPU of writes is included. */
    private void time(String phase) {
        queries.forEach((kind, list) -> time(phase + "." + kind, list));
        var random = new SplittableRandom(data.seed());
        time(
                phase + ".mix",
                Stream.generate(() -> mix.draw(random))
                        .limit((long) settings.queries * queries.size())
                        .toList());
    }

    private void time(String name, List<Query> list) {
        double cpu = askEach(i -> i < list.size(), (client, i) -> client.ask(list.get(i), null));
        note(name, 1000 * cpu / list.size());
    }

    /** Gives the contender's CPU-seconds, less those of connecting. */
    private double askEach(IntPredicate goesOn, BiConsumer<Contender.Client, Integer> ask) {
        List<Contender.Client> clients = Stream.generate(contender::connect)
                .limit(contender.clientsFor(settings.cores))
                .toList();
        var next = new AtomicInteger();
        double before = cpuSeconds(contender.process());
        Threads.runAll(clients.stream()
                .<Runnable>map(client -> () -> onOwnThread(() -> {
                    for (int i = next.getAndIncrement(); goesOn.test(i); i = next.getAndIncrement()) {
                        ask.accept(client, i);
                    }
                }))
                .toList());
        double used = cpuSeconds(contender.process()) - before;
        clients.forEach(Contender.Client::close);
        return used;
    }

    /** An engine in this process works on its caller's thread, and needs a deep stack. */
    static void onOwnThread(Runnable work) {
        CompletableFuture.runAsync(
                        work,
                        task -> Thread.ofPlatform().stackSize(16 << 20).daemon().start(task))
                .join();
    }

    static double cpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    private void check(String phase) {
        List<Query> checked = queries.values().stream().flatMap(List::stream).toList();
        askEach(i -> i < checked.size(), (client, i) -> {
            List<List<String>> rows = new ArrayList<>();
            QueryKind kind = checked.get(i).kind();
            client.ask(checked.get(i), rows);
            notes.accept("%s.%s.%s.%d".formatted(Results.ANSWER, phase, kind, i), digest(kind, rows));
        });
    }

    /** Peers have numbers for ids, where Cutline has text, so they break ties otherwise. Then only what is sorted by counts. */
    static String digest(QueryKind kind, List<List<String>> rows) {
        List<String> lines = new ArrayList<>();
        for (List<String> row : rows) {
            List<String> cells = switch (kind) {
                case LARGEST -> row.subList(1, 2);
                case LATEST -> row.subList(2, 3);
                default -> row;
            };
            lines.add(cells.stream().map(Race::plain).collect(Collectors.joining("\t")));
        }
        Collections.sort(lines);
        return rows.size() + "/" + Integer.toHexString(lines.hashCode());
    }

    private static String plain(String cell) {
        return DECIMAL.matcher(cell).matches()
                ? new BigDecimal(cell).stripTrailingZeros().toPlainString()
                : cell;
    }

    private void note(String name, double value) {
        notes.accept(name, Results.spell(value));
    }
}
