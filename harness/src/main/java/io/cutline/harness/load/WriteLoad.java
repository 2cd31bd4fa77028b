package io.cutline.harness.load;

import io.cutline.harness.history.History;
import io.cutline.harness.workload.Write;
import io.cutline.harness.workload.WriteMix;
import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Offers bulks of writes in an open loop, and keeps the history. A failed write is not sent again. */
public final class WriteLoad implements AutoCloseable {
    /** Each size in this range is equally likely. */
    public record BulkSizes(int smallest, int largest) {
        public static final BulkSizes USUAL = new BulkSizes(100, 1_000);

        public BulkSizes {
            if (smallest < 1) {
                throw new IllegalArgumentException("a bulk needs at least one write, not " + smallest);
            }
        }

        double mean() {
            return (smallest + largest) / 2.0;
        }
    }

    private static final int MOST_IN_FLIGHT = 1_000;
    private static final int CHANGING_SENDERS = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final long LOOK_UP_SECONDS = 5;

    private final WriteMix mix;
    private final History history;
    private final BulkSizes sizes;
    private final BulkClient bulks;
    private final Doubts doubts;
    private final ScheduledExecutorService lookUps =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

    public WriteLoad(Router router, WriteMix mix, History history) {
        this(router, mix, history, BulkSizes.USUAL);
    }

    public WriteLoad(Router router, WriteMix mix, History history, BulkSizes sizes) {
        this.sizes = sizes;
        this.mix = mix;
        this.history = history;
        bulks = new BulkClient(router, TIMEOUT);
        doubts = new Doubts(router, history);
        lookUps.scheduleWithFixedDelay(
                () -> doubts.lookUpIfDue(System.nanoTime()), LOOK_UP_SECONDS, LOOK_UP_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns when the schedule has ended and every bulk is answered or given up. {@code samples} is called from many threads. */
    public void run(Schedule schedule, Rate writesPerSecond, RandomGenerator random, Consumer<Sample.Bulk> samples) {
        var inFlight = new InFlight(MOST_IN_FLIGHT);
        schedule.poisson(writesPerSecond.dividedBy(sizes.mean()), random, planned -> {
            int size = random.nextInt(sizes.smallest(), sizes.largest() + 1);
            if (!inFlight.offer(() -> samples.accept(send(mix.draw(size), planned, schedule)))) {
                samples.accept(new Sample.Bulk(Sample.Timing.unsent(planned), "too many bulks in flight", size, 0, 0));
            }
        });
        inFlight.drain();
    }

    /** Sends about so many changes to suppliers, as fast as they are taken. */
    public void changeSuppliers(long count, int bulkSize) {
        var left = new AtomicLong(count);
        var clock = new Schedule(Duration.ZERO, Duration.ZERO);
        Threads.runAll(Collections.nCopies(CHANGING_SENDERS, () -> {
            while (left.getAndAdd(-bulkSize) > 0) {
                send(mix.drawSupplierChanges(bulkSize), 0, clock);
            }
        }));
    }

    private Sample.Bulk send(List<Write> writes, long planned, Schedule schedule) {
        int size = writes.size();
        long sent = schedule.now();
        BulkClient.Reply reply = bulks.send(Write.ndjson(writes), writes.size());
        var timing = new Sample.Timing(reply.node(), planned, sent, schedule.now());
        int refused = 0;
        int unknown = 0;
        String error = null;
        for (int i = 0; i < size; i++) {
            Write write = writes.get(i);
            switch (reply.outcomes().get(i)) {
                case Outcome.Applied(int shard, long seqNo) -> {
                    history.acknowledged(write, shard, seqNo, sent, timing.done());
                    mix.settled(write, true);
                }
                case Outcome.Absent() -> mix.settled(write, true);
                case Outcome.Refused(int _, String reason) -> {
                    mix.settled(write, false);
                    refused++;
                    error = reason;
                }
                case Outcome.Unknown(String reason) -> {
                    doubts.add(write);
                    unknown++;
                    error = reason;
                }
            }
        }
        return new Sample.Bulk(timing, error, size, size - refused - unknown, unknown);
    }

    /** Completes the history, so call it after the last query has been answered. */
    @Override
    public void close() {
        lookUps.close();
        doubts.resolve();
    }
}
