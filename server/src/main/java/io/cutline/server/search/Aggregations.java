package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.ObjectVector;
import io.cutline.plan.algebra.Lists;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A search's aggregations, a level in each round. So a level groups only the documents of the buckets that are shown above it. */
final class Aggregations implements Job {
    /** OpenSearch's {@code search.max_buckets}. */
    static final int MAX_BUCKETS = 65_535;

    private static final int BYTES_PER_BUCKET = 256;

    /** A level whose statements have been made, and its buckets by their keys from the top down. */
    private record Begun(LevelSql sql, Map<List<Object>, Bucket> above, Map<List<Object>, Bucket> buckets) {}

    private final Reading reading;
    private final LevelSql top;
    private final Bucket all = new Bucket(null, 0, List.of());
    private List<Begun> begun = List.of();
    private boolean started;
    private int buckets;

    Aggregations(Reading reading, Targets targets, List<Sql> conditions, JsonNode search) {
        this.reading = reading;
        top = new LevelSql(Level.top(search, targets, reading.now()), targets, conditions, List.of());
    }

    @Override
    public List<Step> nextRound() {
        List<Step> steps = new ArrayList<>();
        List<Begun> next = new ArrayList<>();
        if (!started) {
            started = true;
            if (!top.level().metrics().isEmpty()) {
                steps.add(new Step(top.buckets(), row -> all.figures = row.subList(1, row.size())));
            }
            next.addAll(below(top.level(), Map.of(List.of(), all), List.of()));
        }
        for (Begun done : begun) {
            finish(done).ifPresent(steps::add);
            next.addAll(below(done.sql().level(), done.buckets(), shownKeys(done)));
        }
        begun = next;
        next.forEach(level -> steps.add(new Step(level.sql().buckets(), row -> add(level, row))));
        return steps;
    }

    private List<Begun> below(Level level, Map<List<Object>, Bucket> its, List<Optional<Sql>> shownKeys) {
        return Lists.map(
                level.below(),
                each -> new Begun(
                        new LevelSql(each, top.targets(), top.conditions(), shownKeys), its, new HashMap<>()));
    }

    private static List<Optional<Sql>> shownKeys(Begun done) {
        Level level = done.sql().level();
        Optional<Sql> own = Optional.of(level.path().getLast())
                .filter(bucketing ->
                        bucketing.size().isPresent() && !level.below().isEmpty())
                .map(terms -> Sql.array(
                        terms.input().field().type(),
                        done.buckets().values().stream()
                                .map(bucket -> bucket.key)
                                .distinct()
                                .toList()));
        return Lists.concat(done.sql().shownKeys(), List.of(own));
    }

    private void add(Begun begunLevel, List<Object> row) {
        Level level = begunLevel.sql().level();
        int depth = level.path().size();
        // Each of its keys is shown somewhere, but perhaps not below the others.
        Bucket above = begunLevel.above().get(pathOf(row.subList(0, depth - 1)));
        if (above != null) {
            Bucket bucket = new Bucket(row.get(depth - 1), (Long) row.get(depth), row.subList(depth + 1, row.size()));
            count(row);
            begunLevel.buckets().put(pathOf(row.subList(0, depth)), bucket);
            above.group(level.name()).buckets.add(bucket);
            above.group(level.name()).total += bucket.count;
        }
    }

    /** Keys that are equal in SQL, such as 0 and 0.00, give equal paths. Two statements may show either. */
    private static List<Object> pathOf(List<Object> keys) {
        return Lists.map(keys, key -> switch (key) {
            case BigDecimal exact -> exact.stripTrailingZeros();
            case Double number when number == 0 -> 0.0;
            default -> key;
        });
    }

    private void count(List<Object> row) {
        if (++buckets > MAX_BUCKETS) {
            throw ErrorCode.TOO_COMPLEX.error("too many buckets: a search may have ", MAX_BUCKETS);
        }
        reading.charge(
                BYTES_PER_BUCKET + row.stream().mapToLong(ObjectVector::widthOf).sum());
    }

    /** Adds its empty buckets. If any may have been left out, it gives the statement that counts their documents. */
    private Optional<Step> finish(Begun done) {
        Level level = done.sql().level();
        Bucketing own = level.path().getLast();
        done.above().forEach((keys, above) -> {
            Bucket.Group group = above.group(level.name());
            group.buckets = own.complete(group.buckets, key -> {
                List<Object> path = Lists.concat(keys, List.of(key));
                count(path);
                return done.buckets().computeIfAbsent(path, _ -> new Bucket(key, 0, List.of()));
            });
        });
        boolean showsAll = own.size().isEmpty()
                || done.above().values().stream()
                        .allMatch(above -> above.group(level.name()).buckets.size()
                                < own.size().getAsLong());
        return showsAll
                ? Optional.empty()
                : Optional.of(new Step(done.sql().totals(), row -> {
                    long total = (Long) row.removeLast();
                    Optional.ofNullable(done.above().get(pathOf(row)))
                            .ifPresent(above -> above.group(level.name()).total = total);
                }));
    }

    void write(JsonGenerator json, boolean typedKeys) throws IOException {
        if (!top.level().metrics().isEmpty() || !top.level().below().isEmpty()) {
            json.writeObjectFieldStart("aggregations");
            top.level().write(json, all, typedKeys);
            json.writeEndObject();
        }
    }
}
