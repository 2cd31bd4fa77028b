package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What a node's recent scans by one key of one index have been like, and so which order suits them. Thread-safe. */
final class SortOrderDemand {
    private static final int MOST_SHAPES = 32;
    private static final double HALF_LIFE_TICKS = 300;
    private static final int SAMPLED_ROWS = 4096;
    private static final int TICKS_BETWEEN_SAMPLES = 600;
    private static final int TICKS_BETWEEN_CHOICES = 5;

    private final Room room;
    private final Map<Shape, Double> scans = new LinkedHashMap<>();
    private final Map<Column, Sampled> sampled = new ConcurrentHashMap<>();

    /** An index's shards are alike, so one choice does for all. */
    private final Map<Question, List<Column>> choices = new ConcurrentHashMap<>();

    private volatile long askedAtTick;

    private record Question(List<Column> current, boolean sortsAnyway) {}

    private record Sampled(double distinct, long rows, long tick) {}

    SortOrderDemand(Room room) {
        this.room = room;
        askedAtTick = room.tick();
    }

    synchronized void add(Shape shape) {
        askedAtTick = room.tick();
        if (!scans.containsKey(shape)) {
            choices.clear();
            if (scans.size() == MOST_SHAPES) {
                scans.values().remove(Collections.min(scans.values()));
            }
        }
        scans.merge(shape, 1.0, Double::sum);
    }

    /** Lets a tick pass, and says whether anything is left of it. */
    synchronized boolean advance() {
        scans.replaceAll((_, count) -> count * Math.pow(0.5, 1 / HALF_LIFE_TICKS));
        if (room.tick() % TICKS_BETWEEN_CHOICES == 0) {
            choices.clear();
        }
        return room.tick() - askedAtTick < 10 * HALF_LIFE_TICKS;
    }

    private synchronized Map<Shape, Double> scans() {
        return new LinkedHashMap<>(scans);
    }

    /** Those that scans have used. */
    List<Column> columns() {
        return columnsOf(scans()).distinct().toList();
    }

    private static Stream<Column> columnsOf(Map<Shape, Double> scans) {
        return scans.keySet().stream().flatMap(shape -> shape.uses().keySet().stream());
    }

    /** The order for a shard's next epoch. */
    List<Column> orderAfter(List<Column> current, boolean sortsAnyway, PartsReader shard) throws IOException {
        Question question = new Question(current, sortsAnyway);
        List<Column> chosen = choices.get(question);
        if (chosen == null) {
            chosen = choice(current, shard).after(current, sortsAnyway);
            choices.put(question, chosen);
        }
        return chosen;
    }

    private OrderChoice choice(List<Column> current, PartsReader shard) throws IOException {
        Map<Shape, Double> recent = scans();
        long rows = shard.source().count();
        Map<Column, Double> distinct = new HashMap<>();
        for (Column column : Stream.concat(columnsOf(recent), current.stream()).toList()) {
            Sampled known = sampled.get(column);
            if (known == null || room.tick() - known.tick() > TICKS_BETWEEN_SAMPLES || rows > 2 * known.rows()) {
                known = new Sampled(distinctIn(shard, column), rows, room.tick());
                sampled.put(column, known);
            }
            distinct.put(column, known.distinct());
        }
        return new OrderChoice(recent, (double) rows, distinct::get);
    }

    /** Chao's estimate: values that a sample has once, against those that it has twice, tell how many it has missed. */
    private double distinctIn(PartsReader shard, Column column) throws IOException {
        Map<Integer, Integer> counts = new HashMap<>();
        StoredRows.sample(SAMPLED_ROWS, room.cache(), shard)
                .forEachValue(column, value -> counts.merge(value == null ? 0 : value.hashCode(), 1, Integer::sum));
        double once = Collections.frequency(counts.values(), 1);
        double twice = Collections.frequency(counts.values(), 2);
        return Math.max(1, counts.size() + once * (once - 1) / (2 * (twice + 1)));
    }
}
