package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.wire.Codec;
import io.cutline.joinindex.classes.ClassFollower;
import io.cutline.joinindex.slab.ClassChoice;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.CutReaders;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.join.ClassDemand;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.ClassSelection;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.ClassShape;
import io.cutline.shard.numbering.ClassSummary;
import io.cutline.shard.numbering.ClassUnion;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.MergedSummary;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.PassingClasses;
import io.cutline.simulation.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Origins and a worker agree on the members of class sets. Each call goes to any replica, which may lag, have restarted or be in another
 * epoch. The worker may be ahead of a cut or behind it, and so may its layout. It may decline, but what it gives must be exactly the rows
 * that a plain loop finds at the cut.
 */
class ClassAgreementTest {
    private static final int STEPS = 500;

    private enum Event {
        JOINED,
        DECLINED,
        COUNTED,
        WITH_CHANGED_KEYS,
        WORKER_AHEAD,
        WORKER_CAUGHT_UP,
        LAYOUT_BEHIND,
        AFTER_BURST,
        AFTER_LOSS,
        REPEATED_KEY,
        LOADED_AGAIN,
        BY_REPLACED_CLASSES
    }

    private record Condition(Expr expr, Predicate<List<Object>> plain) {}

    @ParameterizedTest(name = "tight {0}, from summaries {1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aSetStandsForExactlyTheRowsThatPassAtItsCut(boolean tight, boolean fromSummaries, @TempDir Path root) {
        Multiset<Event> events = ConcurrentHashMultiset.create();
        Map<String, Integer> knobs = Map.of(
                "origin_classes.most_writes", 30, "class_feed.page_numbers", 40, "table_poller.most_logged", 300);
        try (var _ = Tuning.apply(Tuning.of(tight ? knobs : Map.of(), _ -> false))) {
            Seeds.run(6, 12, seed -> {
                try {
                    new Story(seed, fromSummaries, root.resolve("seed" + seed), events).run();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        assertThat(events.elementSet()).containsExactlyInAnyOrder(Event.values());
        assertThat(events.count(Event.JOINED)).isGreaterThan(events.count(Event.DECLINED));
    }

    private static final class Story implements ClassFollower.Host, ClassSource {
        private final RandomGenerator random;
        private final boolean fromSummaries;
        private final Path root;
        private final Multiset<Event> events;
        private final ClassOrigin origin;
        private final KeyIds ids = new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));
        private final Map<NumberingName, LearntNumbers> learnt = new HashMap<>();
        private final ClassFollower follower = new ClassFollower(ClassOrigin.ORIGIN, this);
        private final List<long[]> cuts = new ArrayList<>();

        /** By shard, the last write that the worker was told of. */
        private final long[] told = new long[ClassOrigin.SHARDS];

        // The layout: the classes that it has read for each key, each at the folded position or later.
        private final Map<Integer, int[]> laidOut = new HashMap<>();
        private KeyClasses attached;
        private long folded;

        private long tick;
        private int lostPercent = 10;
        private boolean afterBurst;

        Story(long seed, boolean fromSummaries, Path root, Multiset<Event> events) throws IOException {
            this.fromSummaries = fromSummaries;
            this.root = root;
            this.events = events;
            random = new SplittableRandom(seed);
            origin = new ClassOrigin(random, root);
        }

        void run() throws IOException {
            try (origin) {
                for (int shard = 0; shard < ClassOrigin.SHARDS; shard++) {
                    origin.write(shard, random.nextInt(150));
                    origin.renumber(shard);
                }
                cut();
                for (int step = 0; step < STEPS; step++) {
                    step(pick(origin.replicas), random.nextInt(ClassOrigin.SHARDS));
                    if (step == STEPS / 2 && random.nextBoolean()) {
                        origin.loseWrites();
                        learnt.clear();
                        cuts.clear();
                        cut();
                    }
                }
                comesToJoin();
                twinComesToHaveClasses();
            }
            IOUtils.rm(root);
        }

        /** Once the faults have stopped, sets alone get the worker whatever it lacks. */
        private void comesToJoin() throws IOException {
            lostPercent = 0;
            for (int second = 0; !join(cut(), false); second++) {
                assertThat(second).as("seconds without classes").isLessThan(300);
                origin.replicas.forEach(replica -> replica.pass(1));
                passSecond();
            }
        }

        /** It hears of no set, but only of what the worker's have asked for. */
        private void twinComesToHaveClasses() {
            ClassFollower twin = new ClassFollower(ClassOrigin.ORIGIN, this);
            twin.prepareFor(sent(ClassDemand.class, follower.takeUntold().orElseThrow()));
            twin.maintain();
            assertThat(twin.classes()).isPresent();
            assertThat(twin.takeUntold()).isEmpty();
        }

        private void step(ClassOrigin.Replica replica, int shard) throws IOException {
            switch (random.nextInt(30)) {
                case 0, 1, 2, 3, 4, 5 -> origin.write(shard, random.nextInt(1 << random.nextInt(6)));
                case 6, 7 -> replica.apply(shard, 1 + random.nextInt(3));
                case 8, 9 -> replica.catchUp();
                case 10, 11, 12 -> replica.pass(1 + random.nextInt(1 << random.nextInt(4)));
                case 13, 14, 15 -> passSecond();
                case 16, 17 -> fold();
                case 18 -> replica.shards[shard].commit();
                case 19 -> upset(replica, shard);
                case 20, 21, 22 -> join(cuts.get(Math.max(0, cuts.size() - 1 - random.nextInt(4))), false);
                default -> join(cut(), random.nextInt(8) == 0);
            }
        }

        private void upset(ClassOrigin.Replica replica, int shard) throws IOException {
            switch (random.nextInt(4)) {
                case 0 -> replica.restart(shard);
                case 1 -> origin.renumber(shard);
                case 2 -> replica.pass(random.nextInt(100));
                default -> {
                    IntStream.range(0, ClassOrigin.SHARDS).forEach(each -> origin.write(each, 400));
                    afterBurst = true;
                }
            }
        }

        private void passSecond() {
            tick++;
            follower.maintain();
        }

        /** The replicas keep the last few. */
        private long[] cut() {
            cuts.add(origin.seqNos());
            long[] kept = cuts.get(Math.max(0, cuts.size() - 6));
            for (ClassOrigin.Replica replica : origin.replicas) {
                for (int shard = 0; shard < kept.length; shard++) {
                    replica.shards[shard].lease("cuts", kept[shard], Duration.ofSeconds(60));
                }
            }
            return cuts.getLast();
        }

        /** Reads anew the keys that the log names, up to some position. */
        private void fold() {
            KeyClasses classes = follower.classes().orElse(null);
            if (classes == null) {
                return;
            }
            if (!classes.equals(attached) || folded < classes.oldestPosition()) {
                events.add(Event.LOADED_AGAIN, attached == null ? 0 : 1);
                attached = classes;
                folded = classes.position();
                laidOut.clear();
                IntStream.range(0, ids.size()).forEach(this::read);
            }
            for (long end = random.nextLong(folded, classes.position() + 1); folded < end; folded++) {
                read(classes.changedKey(folded));
            }
        }

        private void read(int key) {
            int only = attached.classOf(key);
            laidOut.put(
                    key,
                    only == KeyClasses.SEVERAL
                            ? attached.classesOf(key)
                            : only == KeyClasses.NONE ? new int[0] : new int[] {only});
        }

        private boolean join(long[] cut, boolean patient) throws IOException {
            Condition filter = anyFilter(2);
            List<Integer> output = random.ints(random.nextInt(3), 1, ClassOrigin.COLUMNS.size())
                    .boxed()
                    .toList();
            Optional<ClassSet> selected =
                    select(new ScanSpec(ClassOrigin.COLUMNS, filter.expr(), List.of(), output), cut);
            if (selected.isEmpty()) {
                return false;
            }
            ClassSet set = selected.get();
            long[] toldBefore = told.clone();
            follower.notice(set);
            Optional<ClassChoice> choice = follower.choose(set, patient);
            boolean caughtUp = !Arrays.equals(toldBefore, told);
            if (random.nextInt(4) == 0) {
                // The worker moves on between the choice and its use.
                origin.write(random.nextInt(ClassOrigin.SHARDS), 20);
                select(new ScanSpec(ClassOrigin.COLUMNS, Expr.TRUE, List.of(), List.of()), cut())
                        .ifPresent(follower::notice);
                passSecond();
            }
            if (choice.isPresent() && (choice.get().by(attached).isEmpty() || folded < attached.oldestPosition())) {
                fold();
            }
            Optional<ClassChoice.Resolved> resolved =
                    choice.flatMap(some -> some.by(attached)).flatMap(some -> some.resolve(folded));
            if (resolved.isPresent() && !follower.classes().equals(Optional.of(attached))) {
                events.add(Event.BY_REPLACED_CLASSES);
            }
            events.add(resolved.isPresent() ? Event.JOINED : Event.DECLINED);
            resolved.ifPresent(members -> {
                Multiset<List<Object>> expected = origin.rowsAt(cut).stream()
                        .filter(filter.plain().and(row -> row.getFirst() != null))
                        .map(row -> member(row.getFirst(), output, row::get))
                        .collect(Collectors.toCollection(HashMultiset::create));
                assertThat(expand(members, set, output)).as("%s", filter.expr()).isEqualTo(expected);
                assertThat((long) set.expectedSize())
                        .isEqualTo(
                                set.counted()
                                        ? origin.rowsAt(cut).stream()
                                                .filter(filter.plain())
                                                .count()
                                        : 1);
                events.add(Event.COUNTED, set.counted() ? 1 : 0);
                note(set, caughtUp, expected);
            });
            return resolved.isPresent();
        }

        private void note(ClassSet set, boolean caughtUp, Multiset<List<Object>> members) {
            boolean ahead = IntStream.range(0, told.length).anyMatch(shard -> told[shard] > set.cutSeqNos()[shard]);
            events.add(Event.WORKER_AHEAD, ahead ? 1 : 0);
            events.add(Event.WORKER_CAUGHT_UP, caughtUp ? 1 : 0);
            events.add(Event.WITH_CHANGED_KEYS, set.changed().tags().length > 0 ? 1 : 0);
            events.add(Event.LAYOUT_BEHIND, folded < attached.position() ? 1 : 0);
            events.add(Event.AFTER_BURST, afterBurst ? 1 : 0);
            events.add(Event.AFTER_LOSS, set.history());
            events.add(Event.REPEATED_KEY, members.size() > members.elementSet().size() ? 1 : 0);
            afterBurst = false;
        }

        private static List<Object> member(Object key, List<Integer> output, Function<Integer, Object> valueOf) {
            List<Object> member = new ArrayList<>(List.of(key));
            output.forEach(column -> member.add(valueOf.apply(column)));
            return member;
        }

        /** As a layout would: by the classes that it has read, but for the excepted keys. */
        private Multiset<List<Object>> expand(ClassChoice.Resolved resolved, ClassSet set, List<Integer> output) {
            Multiset<List<Object>> members = HashMultiset.create();
            Map<Integer, int[]> byClass = new HashMap<>(laidOut);
            assertThat(resolved.exceptedKeys()).doesNotHaveDuplicates();
            IntStream.of(resolved.exceptedKeys()).forEach(byClass::remove);
            byClass.forEach((key, classes) -> IntStream.of(classes)
                    .filter(resolved.passing()::get)
                    .forEach(id -> members.add(tagged(key, resolved.tagOfClass().applyAsInt(id), set, output))));
            for (int i = 0; i < resolved.memberKeys().length; i++) {
                members.add(tagged(resolved.memberKeys()[i], resolved.memberTags()[i], set, output));
            }
            return members;
        }

        private List<Object> tagged(int key, int tag, ClassSet set, List<Integer> output) {
            PassingClasses classes = set.classes();
            return member(ids.code(key), output, column -> {
                int axis = classes.columns().indexOf(ClassOrigin.COLUMNS.get(column));
                return classes.axes()
                        .get(axis)
                        .codes()
                        .get(classes.placesOf(tag)[axis])
                        .value(ClassOrigin.COLUMNS.get(column).type());
            });
        }

        /** Deals the shards among the replicas. */
        private Optional<ClassSet> select(ScanSpec spec, long[] cut) throws IOException {
            Map<Integer, List<Integer>> byReplica = IntStream.range(0, cut.length)
                    .boxed()
                    .collect(Collectors.groupingBy(_ -> random.nextInt(origin.replicas.size())));
            Optional<List<ClassSelection>> parts = fromSummaries
                    ? selectFromSummaries(spec, byReplica, cut).map(List::of)
                    : askEach(
                            byReplica,
                            cut,
                            ClassSelection.class,
                            (numberings, readers) -> scanner(numberings, spec)
                                    .selectClasses(readers, cut.length, MemoryAccount.small()));
            return parts.map(all -> sent(ClassSet.class, new ClassUnion(all).toSet(origin.history(), cut, 1, 1)));
        }

        /** The summaries are also for a shape of other columns. */
        private Optional<ClassSelection> selectFromSummaries(
                ScanSpec spec, Map<Integer, List<Integer>> byReplica, long[] cut) throws IOException {
            Numberings holder = pick(origin.replicas).store.numberings();
            var other = new ScanSpec(ClassOrigin.COLUMNS, anyFilter(0).expr(), List.of(), List.of());
            List<ClassShape> shapes = Stream.of(other, spec)
                    .flatMap(some -> scanner(holder, some).classShape().stream())
                    .toList();
            return askEach(
                            byReplica,
                            cut,
                            ClassSummary.class,
                            (numberings, readers) ->
                                    numberings.summarize(readers, cut.length, ClassOrigin.ORIGIN.key(), shapes))
                    .flatMap(parts ->
                            scanner(holder, spec).selectClasses(new MergedSummary(parts), MemoryAccount.small()));
        }

        private static NumberScanner scanner(Numberings numberings, ScanSpec spec) {
            return numberings.scanner(OneShard.INDEX, ClassOrigin.ORIGIN.key(), spec);
        }

        /** Empty unless every replica answers. */
        private <T> Optional<List<T>> askEach(
                Map<Integer, List<Integer>> byReplica,
                long[] cut,
                Class<T> type,
                BiFunction<Numberings, CutReaders, Optional<T>> question)
                throws IOException {
            List<T> parts = new ArrayList<>();
            for (var some : byReplica.entrySet()) {
                read(origin.replicas.get(some.getKey()), some.getValue(), cut, question)
                        .ifPresent(part -> parts.add(sent(type, part)));
            }
            return parts.size() < byReplica.size() ? Optional.empty() : Optional.of(parts);
        }

        private static <T> Optional<T> read(
                ClassOrigin.Replica replica,
                List<Integer> shards,
                long[] cut,
                BiFunction<Numberings, CutReaders, Optional<T>> question)
                throws IOException {
            List<ShardReader> readers = new ArrayList<>();
            try {
                for (int shard : shards) {
                    replica.apply(shard, Integer.MAX_VALUE);
                    if (replica.shards[shard].openReader(cut[shard]) instanceof Shard.Opened.Ready(var reader)) {
                        readers.add(reader);
                    }
                }
                replica.background.runAll();
                return readers.size() < shards.size()
                        ? Optional.empty()
                        : question.apply(replica.store.numberings(), new CutReaders(readers));
            } finally {
                readers.forEach(ShardReader::close);
            }
        }

        private Condition anyFilter(int depth) {
            int kind = random.nextInt(depth == 0 ? 4 : 8);
            if (kind >= 4) {
                Condition one = anyFilter(depth - 1);
                Condition other = anyFilter(depth - 1);
                return new Condition(
                        Exprs.call(kind == 4 ? Op.OR : Op.AND, Type.BOOLEAN, one.expr(), other.expr()),
                        kind == 4 ? one.plain().or(other.plain()) : one.plain().and(other.plain()));
            }
            String land = ClassOrigin.land(random.nextInt(origin.lands() + 1));
            double grade = random.nextInt(6) / 2.0;
            int column = 1 + random.nextInt(3);
            return switch (kind) {
                case 0 -> new Condition(compare(Op.EQ, 1, land), row -> land.equals(row.get(1)));
                case 1 -> new Condition(compare(Op.NE, 1, land), row -> row.get(1) != null && !land.equals(row.get(1)));
                case 2 ->
                    new Condition(compare(Op.GE, 2, grade), row -> row.get(2) instanceof Double own && own >= grade);
                default ->
                    new Condition(Exprs.call(Op.IS_NULL, Type.BOOLEAN, ref(column)), row -> row.get(column) == null);
            };
        }

        private static Expr compare(Op op, int column, Object value) {
            return Exprs.call(
                    op, Type.BOOLEAN, ref(column), new Expr.Literal(ref(column).type(), value));
        }

        private static Expr ref(int column) {
            return new Expr.Ref(column, ClassOrigin.COLUMNS.get(column).type());
        }

        private static <T> T sent(Class<T> type, T value) {
            return Codec.of(type).decode(Codec.of(type).encode(value));
        }

        /** Asks the replicas in some order, until one answers. */
        private <T> Optional<T> ask(Subject subject, Function<ClassOrigin.Replica, Optional<T>> question) {
            int first = random.nextInt(origin.replicas.size());
            return IntStream.range(0, origin.replicas.size())
                    .filter(_ -> subject.history() == origin.history() && random.nextInt(100) >= lostPercent)
                    .mapToObj(next -> question.apply(origin.replicas.get((first + next) % origin.replicas.size())))
                    .flatMap(Optional::stream)
                    .findFirst();
        }

        @Override
        public CompletableFuture<List<Optional<ClassPage>>> pages(Subject subject, List<PageWanted> wanted) {
            return CompletableFuture.completedFuture(wanted.stream()
                    .map(page -> ask(
                                    subject,
                                    replica -> replica.store
                                            .numberings()
                                            .classPage(replica.shards[page.shard()], subject, page))
                            .map(answer -> sent(ClassPage.class, answer)))
                    .toList());
        }

        @Override
        public CompletableFuture<List<Optional<ClassChanges>>> changes(Subject subject, List<ChangesWanted> wanted) {
            List<Optional<ClassChanges>> answers = new ArrayList<>();
            for (ChangesWanted some : wanted) {
                int most = 1 + random.nextInt(1 << random.nextInt(12));
                answers.add(ask(
                                subject,
                                replica -> replica.store
                                        .numberings()
                                        .classChanges(replica.shards[some.shard()], subject, some, most)
                                        .filter(answer -> answer.throughSeqNo() > some.afterSeqNo()
                                                || some.throughSeqNo() <= some.afterSeqNo()))
                        .map(answer -> sent(ClassChanges.class, answer)));
                answers.getLast().ifPresent(answer -> told[some.shard()] = answer.throughSeqNo());
            }
            return CompletableFuture.completedFuture(answers);
        }

        @Override
        public Optional<List<LearntNumbers>> learn(List<Extent> extents) {
            List<LearntNumbers> all = new ArrayList<>();
            for (Extent extent : extents) {
                LearntNumbers numbers = learnt.computeIfAbsent(extent.name(), LearntNumbers::new);
                for (ClassOrigin.Replica replica : origin.replicas) {
                    replica.store
                            .numberings()
                            .spell(
                                    replica.shards[extent.name().shard()],
                                    extent.name(),
                                    numbers.count(),
                                    extent.count())
                            .ifPresent(keys -> numbers.add(keys, ids));
                }
                assertThat(numbers.count()).isGreaterThanOrEqualTo(extent.count());
                all.add(numbers);
            }
            return Optional.of(all);
        }

        @Override
        public ClassSource source() {
            return this;
        }

        @Override
        public KeyIds ids() {
            return ids;
        }

        @Override
        public boolean isLearningFirstKeys() {
            return false;
        }

        @Override
        public long tick() {
            return tick;
        }

        @Override
        public Executor background() {
            return Runnable::run;
        }

        private <T> T pick(List<T> values) {
            return values.get(random.nextInt(values.size()));
        }
    }
}
