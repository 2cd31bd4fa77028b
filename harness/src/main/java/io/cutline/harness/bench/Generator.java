package io.cutline.harness.bench;

import io.cutline.harness.history.Answer;
import io.cutline.harness.history.WriteLog;
import io.cutline.harness.load.Loader;
import io.cutline.harness.load.QueryLoad;
import io.cutline.harness.load.Sample;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.load.WriteLoad;
import io.cutline.harness.report.Outage;
import io.cutline.harness.report.Recording;
import io.cutline.harness.report.Setup;
import io.cutline.harness.report.Usage;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.WriteMix;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;

/** One load generator: its connections and its stream of writes, which last through any number of runs. */
final class Generator implements AutoCloseable {
    private static final Duration BURST_EVERY = Duration.ofSeconds(30);
    private static final int BURST_PART = 10;

    private final Target target;
    private final int suppliers;
    private final TrafficOptions traffic;
    private final FaultOptions fault;
    private final SplittableRandom random;
    private final QueryMix queryMix;
    private final QueryLoad queries;
    private final WriteLog log;
    private final WriteLoad writes;

    /** @param seed of the traffic; several generators may be given the same */
    Generator(Target target, Router router, Records records, TrafficOptions traffic, FaultOptions fault, long seed)
            throws IOException {
        this.target = target;
        this.traffic = traffic;
        this.fault = fault;
        random = new SplittableRandom(new SplittableRandom(seed).nextLong() + traffic.share.index()).split();
        Dataset data = records.dataset();
        queryMix = traffic.mix(data, seed);
        var writeMix = new WriteMix(data, traffic.share, random.split(), traffic.unkind);
        WriteLog.forEachOrder(records.writeLogs(), writeMix::recall);
        new Loader(router, data).nameCutFor(queryMix);
        queries = new QueryLoad(router, traffic.settings());
        log = new WriteLog(records.writeLogs());
        writes = new WriteLoad(router, writeMix, log, traffic.bulkSizes());
        suppliers = data.profile().suppliers() / traffic.share.of();
        changeSuppliers(traffic.supplierChanges);
    }

    /** No supplier is in two bulks at once, so the bulks must leave most of them free. */
    private void changeSuppliers(long count) {
        writes.changeSuppliers(count, Math.clamp(suppliers / 100, 1, 5000));
    }

    /** A burst that outlasts the gap is followed by the next at once. */
    private void changeSuppliersInBursts(Schedule schedule) {
        long gap = BURST_EVERY.toNanos();
        for (long at = Math.min(gap, schedule.end()) / 2; Math.max(at, schedule.now()) < schedule.end(); at += gap) {
            schedule.sleepUntil(at);
            changeSuppliers(suppliers / BURST_PART);
        }
    }

    /** Offers this generator's share of the set-up's rates, through a warm-up and the timed part. */
    Recording run(Setup setup) {
        var schedule = new Schedule(
                awaitWarmUp(), Duration.ofSeconds(traffic.rampSeconds), Duration.ofSeconds(setup.seconds()));
        Queue<Sample.Join> joins = new ConcurrentLinkedQueue<>();
        Queue<Sample.Bulk> bulks = new ConcurrentLinkedQueue<>();
        Queue<Answer> answers = new ConcurrentLinkedQueue<>();
        List<Usage> usage = new ArrayList<>();
        List<Outage> outages = new ArrayList<>();
        RandomGenerator forJoins = random.split();
        RandomGenerator forWrites = random.split();
        Meter meter = new Meter(target::nodes);
        Threads.runAll(List.of(
                () -> queries.run(
                        schedule,
                        setup.joinRate().dividedBy(traffic.share.of()),
                        queryMix,
                        forJoins,
                        new QueryLoad.Listener(joins::add, answers::add)),
                () -> writes.run(schedule, setup.writeRate().dividedBy(traffic.share.of()), forWrites, bulks::add),
                () -> {
                    if (traffic.progress) {
                        Progress.print(schedule, joins, bulks);
                    }
                },
                () -> {
                    if (traffic.unkind) {
                        changeSuppliersInBursts(schedule);
                    }
                },
                () -> usage.addAll(meter.watch(schedule, setup.seconds())),
                () -> outages.addAll(fault.inject(target, schedule, random))));
        meter.leadsLost().ifPresent(count -> System.out.printf("Leads that running nodes have lost: %d%n", count));
        return new Recording(setup, List.copyOf(joins), List.copyOf(bulks), List.copyOf(answers), usage, outages);
    }

    /** Gives the length of the warm-up. A generator that is late has a shorter one, so that the timed part begins on time. */
    private Duration awaitWarmUp() {
        Duration planned = Duration.ofSeconds(traffic.warmUpSeconds);
        if (traffic.startAt.isEmpty()) {
            return planned;
        }
        Duration early = Duration.between(Instant.now(), traffic.startAt.get());
        if (!early.isNegative()) {
            new Schedule(early, Duration.ZERO).sleepUntil(0);
            return planned;
        }
        if (planned.plus(early).isNegative()) {
            throw new IllegalStateException(
                    "not ready by the end of the warm-up that began at " + traffic.startAt.get());
        }
        System.out.printf("Ready %d s after --start-at, so the warm-up is that much shorter%n", -early.toSeconds());
        return planned.plus(early);
    }

    /** Completes the write log, or leaves it unfinished and throws. */
    @Override
    public void close() throws IOException {
        queries.close();
        writes.close();
        log.close();
    }
}
