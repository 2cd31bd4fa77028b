package io.cutline.view.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Keeps the tallies of every group. The engine computes them at first, and again for a group in which one is no longer sure. */
final class AggregateView implements View {
    private static final int BYTES_PER_TALLY = 80;

    private final Plan.Aggregate aggregate;
    private final List<Measure> measures;
    private final Keys keys;

    /** Its rows are the group's columns and then each measure's value. */
    private final View input;

    /** Its rows are the group's columns and then each measure's seeds. */
    private final Plan seeds;

    private final Memory memory;
    private final Map<Object, Group> groups = new HashMap<>();
    private long bytes;

    AggregateView(Plan.Aggregate aggregate, Views views) {
        this.aggregate = aggregate;
        measures = Measure.of(aggregate);
        int width = aggregate.groupBy().size();
        keys = new Keys(Rewrites.positions(width), Collections.nCopies(width, true));
        List<Expr> columns = new ArrayList<>(Rewrites.refs(aggregate.input().types(), aggregate.groupBy()));
        List<AggregateCall> calls = new ArrayList<>();
        for (Measure measure : measures) {
            measure.seeds()
                    .forEach(seed -> calls.add(
                            new AggregateCall(seed.kind(), seed.type(), List.of(columns.size()), seed.distinct(), -1)));
            columns.add(measure.value());
        }
        Plan measured = new Plan.Project(aggregate.input(), columns);
        input = views.of(measured);
        seeds = new Plan.Aggregate(measured, keys.columns(), calls);
        memory = views.memory().part();
        load(seeds, views.pass());
    }

    private void load(Plan some, Pass pass) {
        for (Batch batch : pass.run(some)) {
            pass.handle(batch.rows());
            for (int row = 0; row < batch.rows(); row++) {
                put(keys.of(batch, row), new Group(batch.row(row)));
            }
        }
        memory.set(bytes);
    }

    @Override
    public List<Changes> advance(Pass pass, Interest interest) {
        Bag difference = new Bag();
        Set<Object> touched = new HashSet<>();
        for (Changes changes : input.advance(pass, Interest.ALL)) {
            pass.handle(changes.size());
            for (int row = 0; row < changes.size(); row++) {
                Object key = keys.of(changes.rows(), row);
                Group group = groups.get(key);
                if (touched.add(key) && group != null) {
                    difference.add(group.row(), -1);
                }
                (group == null ? put(key, newGroup(changes.row(row))) : group).add(changes, row);
            }
        }
        settle(touched, pass);
        touched.stream().map(groups::get).filter(Objects::nonNull).forEach(group -> difference.add(group.row(), 1));
        return List.of(difference.toChanges(aggregate.types()));
    }

    /** Drops the groups that have no rows left, and computes those in doubt again. */
    private void settle(Set<Object> touched, Pass pass) {
        List<List<Object>> doubtful = new ArrayList<>();
        for (Object key : touched) {
            Group group = groups.get(key);
            boolean gone = group.isEmpty() && !keys.columns().isEmpty();
            if (gone || !group.isSure()) {
                bytes -= groups.remove(key).sizeInBytes();
            }
            if (!gone && !group.isSure()) {
                doubtful.add(group.key);
            }
        }
        memory.set(bytes);
        if (!doubtful.isEmpty()) {
            load(Rewrites.withKeys(seeds, keys.columns(), doubtful), pass);
        }
    }

    @Override
    public Optional<Changes> held(Pass pass) {
        Changes.Builder rows = new Changes.Builder(aggregate.types());
        groups.values().forEach(group -> rows.add(group.row(), 1));
        return Optional.of(rows.build());
    }

    private Group put(Object key, Group group) {
        groups.put(key, group);
        bytes += group.sizeInBytes();
        return group;
    }

    private Group newGroup(List<Object> row) {
        List<Object> unseeded = new ArrayList<>(keys.values(row));
        measures.forEach(measure -> measure.seeds().forEach(_ -> unseeded.add(null)));
        return new Group(unseeded);
    }

    private final class Group {
        private final List<Object> key;
        private final RetractableAggregate[] tallies = new RetractableAggregate[measures.size()];

        Group(List<Object> seeded) {
            key = keys.values(seeded);
            int column = key.size();
            for (int i = 0; i < tallies.length; i++) {
                int count = measures.get(i).seeds().size();
                tallies[i] = measures.get(i).start().apply(seeded.subList(column, column + count));
                column += count;
            }
        }

        void add(Changes changes, int row) {
            for (int i = 0; i < tallies.length; i++) {
                Object value = changes.rows().column(key.size() + i).get(row);
                if (value != null) {
                    tallies[i].add(value, changes.weights()[row]);
                }
            }
        }

        boolean isEmpty() {
            return tallies[aggregate.calls().size()].result().equals(0L);
        }

        boolean isSure() {
            return Arrays.stream(tallies).allMatch(RetractableAggregate::isSure);
        }

        List<Object> row() {
            List<Object> row = new ArrayList<>(key);
            for (int call = 0; call < aggregate.calls().size(); call++) {
                row.add(tallies[call].result());
            }
            return row;
        }

        long sizeInBytes() {
            return Bag.sizeInBytes(key) + (long) BYTES_PER_TALLY * tallies.length;
        }
    }
}
