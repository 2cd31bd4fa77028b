package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.wire.Codec;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.Epochs;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KnownNumbers.Verdict;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import io.cutline.shard.numbering.Selection;
import io.cutline.simulation.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three replicas apply one log with epochs in it, each at its own pace. At any step one may lose power, come back on an old or
 * damaged disk, run out of space, or be rebuilt from another. Each call of a query goes to any of them. A replica may decline, but
 * every number that it gives must be the model's.
 */
class NumberingSimulationTest {
    private static final int STEPS = 700;
    private static final long ROOMY_BYTES = 2 << 20;
    private static final List<Column> KEYS = named("_id", "key", "long", "in.double");
    private static final List<Column> ORDERS = named("key", "long", "time", "in.int", "in.double", "flag", "_id");

    private enum Event {
        SELECTED,
        /** Though the log had an epoch for it. */
        DECLINED,
        ANNOUNCED,
        REWOUND,
        FETCHED,
        SPELT,
        PERMUTED,
        ANSWERED_AFTER_RESTART
    }

    private record Entry(Shard.Stamp stamp, Mapping mapping, List<Write> writes) {}

    private record Held(NumberedCopy copy, ShardReader reader) {}

    private static List<Column> named(String... names) {
        return Draws.COLUMNS.stream()
                .filter(column -> List.of(names).contains(column.name()))
                .toList();
    }

    @Test
    void everyNumberIsTheModels(@TempDir Path root) {
        Multiset<Event> events = ConcurrentHashMultiset.create();
        Seeds.run(12, 24, seed -> {
            try {
                new Story(seed, root.resolve("seed" + seed), events).run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        assertThat(events.elementSet()).containsExactlyInAnyOrder(Event.values());
        assertThat(events.count(Event.SELECTED)).isGreaterThan(events.count(Event.DECLINED));
    }

    private static final class Story {
        private final RandomGenerator random;
        private final Path root;
        private final Multiset<Event> events;
        private final Draws draws;
        private final List<Column> keys;
        private final int entriesPerField;
        private final Model model = new Model(NumberedCopy.SETTINGS.shard());
        private final List<Entry> log = new ArrayList<>();
        private final List<ModelNumbers> epochs = new ArrayList<>();
        private final List<NumberedCopy> copies = new ArrayList<>();
        private final List<NumberedCopy> roomy = new ArrayList<>();
        private final List<Path> oldDisks = new ArrayList<>();
        private final Deque<Write.Renumber> proposals = new ArrayDeque<>();
        private final Deque<Held> held = new ArrayDeque<>();
        private final Map<Long, NumberingName> names = new HashMap<>();
        private final SequencedMap<NumberingName, LearntKeys> worker = new LinkedHashMap<>();
        private int folders;

        Story(long seed, Path root, Multiset<Event> events) {
            this.root = root;
            this.events = events;
            random = new SplittableRandom(seed);
            draws = new Draws(random, 10 << random.nextInt(9));
            keys = List.of(pick(KEYS), pick(KEYS));
            entriesPerField = 1 + random.nextInt(8);
        }

        void run() throws IOException {
            try {
                for (int i = 0; i < 3; i++) {
                    long memtableBytes = 10_000L << random.nextInt(8);
                    Limits limits = new Limits(
                            64_000L << (2 * random.nextInt(6)), memtableBytes, memtableBytes, Duration.ofSeconds(20));
                    copies.add(new NumberedCopy(newFolder(), limits, proposals));
                    if (limits.pool().child(MemoryUse.COLUMNS).limitBytes() > ROOMY_BYTES) {
                        roomy.add(copies.getLast());
                    }
                }
                for (int step = 0; step < STEPS; step++) {
                    step(pick(copies));
                }
                for (NumberedCopy copy : roomy) {
                    comesToAnswer(copy, pick(keys));
                }
            } finally {
                held.forEach(open -> open.reader().close());
                copies.forEach(NumberedCopy::close);
            }
            copies.forEach(copy -> assertThat(copy.numberings().bytes()).isZero());
            IOUtils.rm(root);
        }

        /** Once the faults have stopped, a replica's own scans get it its numbers, whatever it had lost. */
        private void comesToAnswer(NumberedCopy copy, Column key) throws IOException {
            for (int second = 0; ; second++) {
                catchUp(copy, log.size());
                held.add(new Held(copy, Scans.open(copy.shard, copy.shard.maxSeqNo())));
                if (select(held.getLast(), key)) {
                    return;
                }
                assertThat(second).as("seconds without numbers").isLessThan(300);
                copy.pass(1);
                if (!proposals.isEmpty()) {
                    append();
                }
            }
        }

        private void step(NumberedCopy copy) throws IOException {
            switch (random.nextInt(26)) {
                case 0, 1, 2, 3 -> append();
                case 4, 5, 6, 7 -> catchUp(copy, random.nextInt(3) == 0 ? 1 : log.size());
                case 8 -> copy.background.pass(random.nextInt(30));
                case 9, 10 -> copy.pass(random.nextInt(1 << random.nextInt(7)));
                case 11, 12, 13 -> copy.background.runOne();
                case 14 -> copy.shard.commit();
                case 15 -> copy.shard.lease("cut", anyCut(copy), Duration.ofSeconds(random.nextInt(120)));
                case 16 -> upset(copy);
                case 17 -> learnSomething(copy);
                case 18, 19 -> fetch(anyReader(copy));
                default -> select(anyReader(copy));
            }
        }

        private void append() throws IOException {
            Shard.Stamp stamp = new Shard.Stamp(log.size(), 1 + log.size() / 40, 30_000L * log.size());
            int fields = Math.min(Draws.MAPPING.fields().size(), log.size() / entriesPerField);
            Mapping mapping = new Mapping(Draws.MAPPING.fields().subList(0, fields));
            List<Write> writes = new ArrayList<>();
            for (int part = random.nextInt(3); part >= 0; part--) {
                if (random.nextInt(12) == 0 || !proposals.isEmpty()) {
                    writes.add(renumber());
                }
                List<Write> some = Stream.generate(() -> draws.write(model))
                        .limit(random.nextInt(1 << random.nextInt(8)))
                        .toList();
                model.apply(stamp, mapping, some);
                writes.addAll(some);
            }
            log.add(new Entry(stamp, mapping, writes));
        }

        /** A replica's proposal may be lost, or arrive twice. */
        private Write renumber() {
            Column key = pick(keys);
            List<Column> order =
                    Stream.generate(() -> pick(ORDERS)).limit(random.nextInt(5)).toList();
            Write.Renumber proposed = random.nextInt(4) == 0 ? proposals.peek() : proposals.poll();
            Write.Renumber entry = proposed == null || random.nextInt(8) == 0
                    ? new Write.Renumber(key, order, newestEpoch(key) - random.nextInt(8) / 7)
                    : proposed;
            if (entry.replaces() == newestEpoch(entry.key())) {
                long seqNo = Math.max(entry.asOf().orElse(model.maxSeqNo()), model.maxSeqNo() - Epochs.MOST_WRITES_AGO);
                epochs.add(new ModelNumbers(model, entry.key(), entry.order(), seqNo));
            }
            return Codec.of(Write.class).decode(Codec.of(Write.class).encode(entry));
        }

        private long newestEpoch(Column key) {
            return epochs.stream().map(epoch -> epoch.key).toList().lastIndexOf(key) + 1L;
        }

        private void catchUp(NumberedCopy copy, int mostEntries) throws IOException {
            int from = (int) copy.shard.appliedLogIndex() + 1;
            for (Entry entry : log.subList(from, Math.min(log.size(), from + mostEntries))) {
                copy.shard.apply(entry.stamp(), entry.mapping(), entry.writes());
            }
        }

        private void upset(NumberedCopy copy) throws IOException {
            switch (random.nextInt(6)) {
                case 0 -> oldDisks.add(copy.copyTo(newFolder()));
                case 1 -> copy.restartOn(oldDisks.isEmpty() ? copy.folder : oldDisks.removeLast());
                case 2 -> copy.restartOn(pick(copies).copyTo(newFolder()));
                case 3 -> fillDisk(copy);
                case 4 -> damage(copy);
                default -> copy.restartOn(copy.folder);
            }
            if (select(anyReader(copy))) {
                events.add(Event.ANSWERED_AFTER_RESTART);
            }
        }

        private void fillDisk(NumberedCopy copy) throws IOException {
            copy.writesUntilFailure = random.nextInt(12);
            try {
                catchUp(copy, log.size());
                copy.background.runAll();
                copy.writesUntilFailure = random.nextBoolean() ? Integer.MAX_VALUE : copy.writesUntilFailure;
                copy.shard.commit();
                copy.writesUntilFailure = Integer.MAX_VALUE;
            } catch (IOException _) {
                copy.restartOn(copy.folder);
            }
        }

        private void damage(NumberedCopy copy) throws IOException {
            copy.shard.close();
            for (Path file : copy.epochFiles()) {
                switch (random.nextInt(3)) {
                    case 0 -> Files.delete(file);
                    case 1 -> NumberedCopy.flipBit(file, random.nextDouble());
                    default -> {}
                }
            }
            copy.restartOn(copy.folder);
        }

        private long anyCut(NumberedCopy copy) {
            long newest = copy.shard.maxSeqNo();
            return random.nextBoolean()
                    ? newest
                    : Math.max(copy.floor(), newest - random.nextInt(1 << random.nextInt(10)));
        }

        /** Mostly a new one. An old one may be below the floor by now, or of a shard that has been closed. */
        private Held anyReader(NumberedCopy copy) {
            held.add(new Held(copy, Scans.open(copy.shard, anyCut(copy))));
            if (held.size() > 20) {
                held.remove().reader().close();
            }
            return random.nextInt(5) == 0 ? held.getFirst() : held.getLast();
        }

        private ScanSpec anySpec() {
            ScanSpec all = draws.spec();
            List<Integer> output = random.ints(
                            random.nextInt(4), 0, all.columns().size())
                    .boxed()
                    .toList();
            return random.nextInt(4) == 0
                    ? new ScanSpec(
                            all.columns(), all.filter(), all.terms(), all.bloomPredicates(), output, Optional.empty())
                    : new ScanSpec(all.columns(), all.filter(), List.of(), output);
        }

        private Map<Integer, List<Object>> expected(ModelNumbers numbers, long seqNo, ScanSpec spec) {
            Map<Integer, List<Object>> byNumber = new TreeMap<>();
            for (List<Object> row : Scans.expected(model, seqNo, spec)) {
                int number = numbers.numberOfRow((Long) row.get(spec.columns().indexOf(Column.SEQ_NO)));
                assertThat(byNumber.put(
                                number, spec.output().stream().map(row::get).toList()))
                        .isNull();
            }
            return byNumber;
        }

        private boolean select(Held at) {
            return select(at, pick(keys));
        }

        private boolean select(Held at, Column key) {
            ScanSpec spec = anySpec();
            Selection made = at.copy()
                    .numberings()
                    .scanner(OneShard.INDEX, key, spec)
                    .select(List.of(at.reader()), MemoryAccount.small());
            Selection selection =
                    Codec.of(Selection.class).decode(Codec.of(Selection.class).encode(made));
            if (selection.sets().isEmpty()) {
                assertThat(selection.declined()).containsExactly(at.reader().shard());
                boolean logged = epochs.stream()
                        .anyMatch(epoch -> epoch.key.equals(key)
                                && epoch.seqNo <= at.reader().seqNo());
                events.add(Event.DECLINED, logged ? 1 : 0);
                return false;
            }
            NumberSet set = selection.sets().getFirst();
            ModelNumbers numbers = epochOf(set.extent(), at.reader());
            assertThat(numbers.key).isEqualTo(key);
            Map<Integer, List<Object>> expected = expected(numbers, at.reader().seqNo(), spec);
            assertThat(IntStream.of(set.numbers()).boxed().toList())
                    .as("%s", spec)
                    .isEqualTo(List.copyOf(expected.keySet()));
            assertThat(Scans.boxed(selection.values().gather(set.codes(), set.size())))
                    .as("%s", spec)
                    .isEqualTo(List.copyOf(expected.values()));
            assertThat(IntStream.of(set.numbers()).max().orElse(-1))
                    .isLessThan(set.extent().count());
            confirm(set.extent(), at.copy());
            events.add(Event.SELECTED);
            events.add(Event.REWOUND, at.reader().seqNo() < at.copy().shard.maxSeqNo() ? 1 : 0);
            set.extent().next().ifPresent(next -> {
                events.add(Event.ANNOUNCED);
                learn(next, pick(copies));
            });
            return true;
        }

        private void fetch(Held at) {
            if (worker.isEmpty()) {
                return;
            }
            NumberingName name = recentName();
            ModelNumbers numbers = epochs.get((int) name.epoch() - 1);
            ScanSpec spec = anySpec();
            int[] asked = random.ints(random.nextInt(200), 0, numbers.countAt(model.maxSeqNo()) + 3)
                    .toArray();
            Optional<NumberScanner.Found> answer = at.copy()
                    .numberings()
                    .scanner(OneShard.INDEX, numbers.key, spec)
                    .fetch(at.reader(), name, asked, MemoryAccount.small());
            answer.ifPresent(found -> {
                assertThat(epochOf(found.extent(), at.reader())).isSameAs(numbers);
                assertThat(found.extent().count())
                        .isEqualTo(numbers.countAt(at.reader().seqNo()));
                Map<Integer, List<Object>> expected =
                        expected(numbers, at.reader().seqNo(), spec);
                assertThat(found.places())
                        .isEqualTo(IntStream.range(0, asked.length)
                                .filter(place -> expected.containsKey(asked[place]))
                                .toArray());
                assertThat(Scans.boxed(found.rows()))
                        .isEqualTo(IntStream.of(found.places())
                                .mapToObj(place -> expected.get(asked[place]))
                                .toList());
                confirm(found.extent(), at.copy());
                events.add(Event.FETCHED);
            });
        }

        private ModelNumbers epochOf(Extent extent, ShardReader reader) {
            ModelNumbers numbers = epochs.get((int) extent.name().epoch() - 1);
            assertThat(numbers.seqNo).as("the start of the epoch").isLessThanOrEqualTo(reader.seqNo());
            return numbers;
        }

        /** The replica that gave an extent can spell all of it, though others are asked too. */
        private void confirm(Extent extent, NumberedCopy giver) {
            learn(extent.name(), pick(copies));
            while (worker.get(extent.name()).known().check(extent) == Verdict.BEHIND) {
                assertThat(learn(extent.name(), giver)).isTrue();
                learn(extent.name(), pick(copies));
            }
            assertThat(worker.get(extent.name()).known().check(extent)).isEqualTo(Verdict.KNOWN);
        }

        private void learnSomething(NumberedCopy copy) {
            if (!worker.isEmpty()) {
                NumberingName name = recentName();
                if (random.nextBoolean()) {
                    worker.remove(name);
                }
                learn(name, copy);
            }
        }

        /** Asks for one more page, and says whether it came. */
        private boolean learn(NumberingName name, NumberedCopy from) {
            assertThat(names.computeIfAbsent(name.epoch(), _ -> name)).isEqualTo(name);
            ModelNumbers numbers = epochs.get((int) name.epoch() - 1);
            LearntKeys learnt = worker.computeIfAbsent(name, LearntKeys::new);
            int known = learnt.known().count();
            int first = Math.max(0, known - random.nextInt(3));
            int to = known + 1 + random.nextInt(500);
            Optional<Renumbering> permutation = from.numberings()
                    .renumbering(from.shard, name, first, to)
                    .filter(some -> some.to() > known && knows(some.previous()));
            if (permutation.isPresent()) {
                learnt.add(
                        permutation.get(),
                        worker.get(permutation.get().previous().name()));
                events.add(Event.PERMUTED);
            } else {
                from.numberings().spell(from.shard, name, first, to).ifPresent(spelling -> {
                    learnt.add(spelling, numbers.key.type());
                    events.add(Event.SPELT);
                });
            }
            assertThat(learnt.keys()).isEqualTo(numbers.keys(learnt.keys().size()));
            return learnt.keys().size() > known;
        }

        private boolean knows(Extent extent) {
            Verdict verdict = worker.getOrDefault(extent.name(), new LearntKeys(extent.name()))
                    .known()
                    .check(extent);
            assertThat(verdict).isNotEqualTo(Verdict.DIFFERS);
            return verdict == Verdict.KNOWN && worker.containsKey(extent.name());
        }

        private NumberingName recentName() {
            return pick(worker.sequencedKeySet().reversed().stream().limit(3).toList());
        }

        private Path newFolder() {
            return root.resolve("disk" + folders++);
        }

        private <T> T pick(List<T> values) {
            return values.get(random.nextInt(values.size()));
        }
    }
}
