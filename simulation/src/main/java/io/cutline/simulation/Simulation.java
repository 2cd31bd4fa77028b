package io.cutline.simulation;

import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** True time, which no node can read, and the events that are due. */
public final class Simulation {
    private final class Event implements Comparable<Event>, Scheduler.Timer {
        final long atNanos;
        final long order = scheduled++;
        /** Null once it has run or was cancelled. */
        Runnable task;

        Event(long atNanos, Runnable task) {
            this.atNanos = atNanos;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            return atNanos != other.atNanos ? Long.compare(atNanos, other.atNanos) : Long.compare(order, other.order);
        }

        /** Most events are the timeouts of calls that were answered, and would otherwise fill the queue. */
        @Override
        public void cancel() {
            if (task != null) {
                task = null;
                if (++cancelled > MANY + events.size() / 2) {
                    events.removeIf(event -> event.task == null);
                    cancelled = 0;
                }
            }
        }

        void run() {
            Runnable due = task;
            task = null;
            if (due == null) {
                cancelled--;
            } else {
                due.run();
            }
        }
    }

    private static final int MANY = 1000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    /** Those that were due when they were made, in order. Most are, and they need no sorting. */
    private final Deque<Event> immediate = new ArrayDeque<>();

    private final Map<String, SimNode> nodes = new HashMap<>();
    private final Map<String, Long> callsByName = new TreeMap<>();
    private final RandomGenerator random;
    private final SimNetwork network;
    private long nowNanos;
    private long scheduled;
    private int cancelled;

    public Simulation(long seed) {
        random = new SplittableRandom(seed);
        network = new SimNetwork(this);
    }

    public RandomGenerator random() {
        return random;
    }

    public SimNetwork network() {
        return network;
    }

    /** How many calls of each kind all nodes have made since the counts were last taken. */
    public Map<String, Long> callCounts() {
        return new TreeMap<>(callsByName);
    }

    public Map<String, Long> takeCallCounts() {
        Map<String, Long> counts = callCounts();
        callsByName.clear();
        return counts;
    }

    void countCall(String name) {
        callsByName.merge(name, 1L, Long::sum);
    }

    public long nowNanos() {
        return nowNanos;
    }

    /** Starts a process, with a new clock. Any earlier process of that name crashes. */
    public SimNode start(String name) {
        SimNode node = new SimNode(this, name);
        SimNode earlier = nodes.put(name, node);
        if (earlier != null) {
            earlier.crash();
        }
        return node;
    }

    /** The newest process of that name, if one was ever started. */
    public Optional<SimNode> node(String name) {
        return Optional.ofNullable(nodes.get(name));
    }

    /** Runs a task that belongs to no node, such as a client's or a fault. */
    public void after(Duration delay, Runnable task) {
        afterNanos(delay.toNanos(), task);
    }

    Scheduler.Timer afterNanos(long delayNanos, Runnable task) {
        Event event = new Event(nowNanos + Math.max(delayNanos, 0), task);
        (delayNanos > 0 ? events : immediate).add(event);
        return event;
    }

    public void run(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs until the condition holds or the time is up, and says whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            Queue<Event> first =
                    immediate.isEmpty() || (!events.isEmpty() && events.peek().compareTo(immediate.peek()) < 0)
                            ? events
                            : immediate;
            if (first.isEmpty() || first.peek().atNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Event next = first.remove();
            nowNanos = next.atNanos;
            next.run();
        }
        return true;
    }
}
