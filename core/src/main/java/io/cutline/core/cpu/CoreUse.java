package io.cutline.core.cpu;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells how much queries must contend for this node's cores. Writes run outside the {@link CpuScheduler}, so only the operating system
 * knows. It measures when it is asked, over the time since it last did. Thread-safe.
 */
public final class CoreUse implements DoubleSupplier {
    private static final Logger LOG = LoggerFactory.getLogger(CoreUse.class);

    /** The system counts in hundredths of a second. */
    private static final long LEAST_PERIOD_NANOS = Duration.ofMillis(150).toNanos();

    private static final double MEAN_OVER_NANOS = Duration.ofMillis(800).toNanos();

    /** Less of the cores than this is a stray query, for which nothing should be held back. */
    private static final double FEW_QUERIES = 0.01;

    private static final long QUERIES_COUNT_FOR_NANOS = Duration.ofSeconds(2).toNanos();

    /** A node that uses less of its cores than this is not what keeps a shared machine busy. */
    private static final double MINOR_USE = 0.3;

    private static final String ALLOWED = "Cpus_allowed_list:";

    /** Of the processors that this process may run on. */
    private record Ticks(long all, long idle) {}

    private record Reading(long nanos, long processNanos, long queryNanos, Ticks ticks) {}

    private final CpuScheduler cpu;
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final BitSet allowed = allowedProcessors();
    private Reading last;
    private long queriedNanos;
    private double busy;

    public CoreUse(CpuScheduler cpu) {
        this.cpu = cpu;
        last = read();
        queriedNanos = last.nanos - QUERIES_COUNT_FOR_NANOS;
    }

    /** The part of its cores that has lately been busy, up to 1. It is 0 if it has lately run hardly any query. */
    @Override
    public synchronized double getAsDouble() {
        if (System.nanoTime() - last.nanos >= LEAST_PERIOD_NANOS) {
            Reading now = read();
            double coreNanos = (double) (now.nanos - last.nanos) * cpu.cores();
            if (now.queryNanos - last.queryNanos >= FEW_QUERIES * coreNanos) {
                queriedNanos = now.nanos;
            }
            double own = (now.processNanos - last.processNanos) / coreNanos;
            long ticks = now.ticks.all - last.ticks.all;
            double machine =
                    own < MINOR_USE || ticks <= 0 ? 0 : 1 - (double) (now.ticks.idle - last.ticks.idle) / ticks;
            // Bulks come in lumps, and the worst of several nodes' moments would nearly always be a busy one.
            double weight = 1 - Math.exp((last.nanos - now.nanos) / MEAN_OVER_NANOS);
            busy += weight * (Math.max(own, machine) - busy);
            last = now;
        }
        return last.nanos - queriedNanos < QUERIES_COUNT_FOR_NANOS ? Math.clamp(busy, FEW_QUERIES, 1) : 0;
    }

    private Reading read() {
        long all = 0;
        long idle = 0;
        for (String line : allowed.isEmpty() ? List.<String>of() : linesOf("/proc/stat")) {
            String[] words = line.startsWith("cpu") ? line.split(" ", -1) : new String[] {"cpu"};
            if (words[0].length() > 3 && allowed.get(Integer.parseInt(words[0].substring(3)))) {
                // User, nice, system, idle, waiting for a disk, two kinds of interrupt, and stolen.
                for (int column = 1; column <= 8 && column < words.length; column++) {
                    long ticks = Long.parseLong(words[column]);
                    all += ticks;
                    idle += column == 4 || column == 5 ? ticks : 0;
                }
            }
        }
        return new Reading(System.nanoTime(), system.getProcessCpuTime(), cpu.queryNanos(), new Ticks(all, idle));
    }

    private static BitSet allowedProcessors() {
        BitSet allowed = new BitSet();
        for (String line : linesOf("/proc/self/status")) {
            if (line.startsWith(ALLOWED)) {
                for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return allowed;
    }

    /** None where the system has no such file. Only the process's own time counts there. */
    private static List<String> linesOf(String path) {
        try {
            return Files.readAllLines(Path.of(path));
        } catch (IOException e) {
            LOG.debug("{} cannot be read", path, e);
            return List.of();
        }
    }
}
