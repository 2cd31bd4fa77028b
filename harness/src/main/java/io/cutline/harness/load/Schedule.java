package io.cutline.harness.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** The clock of one run. The warm-up has negative times, and the timed part runs from 0 to {@link #end}. */
public final class Schedule {
    private static final double FOOT_OF_RAMP = 0.05;

    private final long rampNanos;
    private final long origin;
    private final long start;
    private volatile long end;

    /** A run whose warm-up begins now. */
    public Schedule(Duration warmUp, Duration timed) {
        this(warmUp, Duration.ZERO, timed);
    }

    /** @param ramp how much of the warm-up the rates take to rise to their full height */
    public Schedule(Duration warmUp, Duration ramp, Duration timed) {
        rampNanos = Math.min(ramp.toNanos(), warmUp.toNanos());
        start = -warmUp.toNanos();
        origin = System.nanoTime() - start;
        end = timed.toNanos();
    }

    /** A run that goes on until {@link #stop}. */
    public static Schedule endless() {
        return new Schedule(Duration.ZERO, Duration.ofNanos(Long.MAX_VALUE));
    }

    public long now() {
        return System.nanoTime() - origin;
    }

    public long end() {
        return end;
    }

    public void stop() {
        end = now();
    }

    public void sleepUntil(long time) {
        for (long left = time - now(); left > 0; left = time - now()) {
            LockSupport.parkNanos(left);
        }
    }

    /**
     * Calls {@code arrival} with each planned time of a Poisson process, when that time has come. The plan takes no
     * notice of how late the calls are, which is what makes the loop open.
     */
    public void poisson(Rate rate, RandomGenerator random, LongConsumer arrival) {
        for (double planned = next((double) start, rate, random);
                planned < (double) end;
                planned = next(planned, rate, random)) {
            sleepUntil((long) planned);
            arrival.accept((long) planned);
        }
    }

    private double next(double last, Rate rate, RandomGenerator random) {
        double share = rampNanos == 0 ? 1 : Math.clamp((last - (double) start) / (double) rampNanos, FOOT_OF_RAMP, 1);
        return last + TimeUnit.SECONDS.toNanos(1) / (share * rate.at(last)) * random.nextExponential();
    }
}
