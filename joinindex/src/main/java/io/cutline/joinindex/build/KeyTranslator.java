package io.cutline.joinindex.build;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.joinindex.classes.ClassFollower;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.joinindex.slab.KeyOrder;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.joinindex.slab.Link;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.KnownNumbers;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns what an origin's numbers spell, as ids of one of this node's columns. Thread-safe. */
public final class KeyTranslator {
    private static final Logger LOG = LoggerFactory.getLogger(KeyTranslator.class);

    /** An answer may stop short of this many. */
    private static final int NUMBERS_AT_ONCE = 1 << 19;

    /** Of the numberings that lack more than {@link #FEW_NUMBERS}, so many are asked for at once. */
    private static final int LARGE_ANSWERS_AT_ONCE = 8;

    private static final int FEW_NUMBERS = 4096;

    /** A join waits to learn this many, which takes less than to run it by its keys. */
    private static final int MOST_AWAITED_NUMBERS = 1 << 20;

    /** So many numbers of a new epoch are learnt from the one before in the time that it takes to learn one key. */
    private static final int PERMUTED_PER_SPELLED = 16;

    private static final Duration MOST_WAIT = Duration.ofSeconds(1);

    /** Replicas change to a new epoch at about the same time, and one that is asked for within so many ticks of the last is in use. */
    private static final int TICKS_IN_USE = 30;

    private static final int TICKS_UNTIL_FORGOTTEN = 120;

    /** Under half of the time for which an epoch is announced before it is used. */
    private static final int TICKS_TO_ASK = 4;

    /** One numbering. Only {@link #numbers} is for use outside the learner's lock. */
    private static final class Lesson {
        final LearntNumbers numbers;
        int wanted;
        long askedAtTick;

        /** When to ask for an epoch that has only been announced. */
        long dueAtTick = Long.MAX_VALUE;

        /** How often it could not be learnt from the epoch before. */
        int failedRenumberings;

        Lesson(LearntNumbers numbers) {
            this.numbers = numbers;
        }

        int lacking() {
            return Math.max(0, wanted - numbers.known().count());
        }
    }

    /** @param previous null unless it is asked for as a renumbering of that */
    private record Question(Lesson lesson, Lesson previous, NumberSource.Range range) {}

    private final Origin origin;
    private final SharedField field;
    private final KeyIds ids;
    private final Supplier<NumberSource> source;
    private final Workshop workshop;
    private final Consumer<KeyTranslator> makeRoom;
    private final List<List<Lesson>> byShard;
    private final LinkKeeper links;
    private final ClassFollower follower;

    /** Ends with the questions that are being asked, or are about to be. Null while there are none. */
    private CompletableFuture<Void> round;

    private long usedAtTick;
    private boolean full;
    private long fullAtTick;
    private long trustedFromTick;

    KeyTranslator(
            Origin origin,
            SharedField field,
            KeyIds ids,
            Supplier<NumberSource> source,
            Workshop workshop,
            Consumer<KeyTranslator> makeRoom) {
        this.origin = origin;
        this.field = field;
        this.ids = ids;
        this.source = source;
        this.workshop = workshop;
        this.makeRoom = makeRoom;
        links = new LinkKeeper(new Stored(field, ids.dictionary()), ids);
        field.stillLearntAt(workshop.tick());
        byShard = Stream.<List<Lesson>>generate(ArrayList::new)
                .limit(origin.shards())
                .toList();
        usedAtTick = workshop.tick();
        follower = new ClassFollower(origin, new ForClasses());
    }

    private final class ForClasses implements ClassFollower.Host {
        @Override
        public ClassSource source() {
            return source.get();
        }

        @Override
        public KeyIds ids() {
            return ids;
        }

        @Override
        public Optional<List<LearntNumbers>> learn(List<Extent> extents) {
            return Optional.of(notice(extents)).filter(learnt -> await(learnt, extents, true));
        }

        @Override
        public boolean isLearningFirstKeys() {
            return KeyTranslator.this.isLearningFirstKeys();
        }

        @Override
        public long tick() {
            return workshop.tick();
        }

        @Override
        public Executor background() {
            return work -> Thread.ofPlatform().daemon().name("classes").start(work);
        }
    }

    /** Its lock is never taken under this one's. */
    ClassFollower follower() {
        return follower;
    }

    /** The classes that rows should lie by. They are another object whenever their columns have changed, or they were loaded anew. */
    Optional<KeyClasses> classes() {
        return follower.classes();
    }

    Origin origin() {
        return origin;
    }

    SharedField field() {
        return field;
    }

    public KeyIds ids() {
        return ids;
    }

    /** Sets about learning these numbers, and those of the epochs that are to follow. */
    public synchronized List<LearntNumbers> notice(List<Extent> extents) {
        usedAtTick = workshop.tick();
        if (!full) {
            field.stillLearntAt(usedAtTick);
        }
        List<LearntNumbers> learnt = new ArrayList<>(extents.size());
        for (Extent extent : extents) {
            Lesson lesson = want(extent.name(), extent.count());
            if (lesson.numbers.known().check(extent) == KnownNumbers.Verdict.DIFFERS) {
                // The shard has lost writes, and has given their numbers to other keys.
                byShard.get(extent.name().shard()).remove(lesson);
                lesson = want(extent.name(), extent.count());
            }
            learnt.add(lesson.numbers);
            extent.next().ifPresent(this::expect);
        }
        return learnt;
    }

    /** Every worker hears of an epoch at once. Were they all to ask for a large one then, they would fill its replicas' links. */
    private void expect(NumberingName next) {
        boolean later = next.sorted() >= NUMBERS_AT_ONCE;
        Lesson lesson = want(next, later ? 0 : next.sorted());
        if (later && lesson.wanted == 0 && lesson.dueAtTick == Long.MAX_VALUE) {
            lesson.dueAtTick = usedAtTick + ThreadLocalRandom.current().nextInt(1, TICKS_TO_ASK + 1);
        }
    }

    /** Takes the keys that came with a set, if they follow on from what is known. */
    void overhear(KeysByNumber newest) {
        LearntNumbers numbers = toGoOnWith(newest);
        if (numbers != null) {
            try {
                CpuScheduler.keepingCore(() -> Effort.unstoppable(() -> numbers.add(newest, ids)));
            } catch (NoRoomException _) {
                // They are then asked for, which makes room or gives up.
            }
        }
    }

    private synchronized LearntNumbers toGoOnWith(KeysByNumber newest) {
        for (Lesson lesson : byShard.get(newest.name().shard())) {
            int count = lesson.numbers.count();
            if (!full
                    && count >= newest.from()
                    && count < newest.to()
                    && lesson.numbers.name().equals(newest.name())) {
                return lesson.numbers;
            }
        }
        return null;
    }

    private Lesson want(NumberingName name, int count) {
        List<Lesson> lessons = byShard.get(name.shard());
        Lesson lesson = null;
        for (Lesson other : lessons) {
            lesson = other.numbers.name().equals(name) ? other : lesson;
        }
        if (lesson == null) {
            lesson = new Lesson(new LearntNumbers(name));
            lessons.add(lesson);
        }
        lesson.askedAtTick = usedAtTick;
        lesson.wanted = Math.max(lesson.wanted, count);
        if (round == null && !full && lesson.lacking() > 0) {
            round = new CompletableFuture<>();
            (lesson.lacking() > FEW_NUMBERS ? Thread.ofPlatform().daemon() : Thread.ofVirtual())
                    .name("numbers")
                    .start(this::learnAll);
        }
        return lesson;
    }

    /**
     * Waits without a core for what {@link #notice} gave, unless that would take long, and says whether all is known.
     *
     * @param patient whether to wait however long it takes
     */
    boolean await(List<LearntNumbers> learnt, List<Extent> extents, boolean patient) {
        long deadline = System.nanoTime() + MOST_WAIT.toNanos();
        while (true) {
            CompletableFuture<Void> awaited = roundFor(learnt, extents, patient);
            long nanosLeft = patient ? Long.MAX_VALUE : deadline - System.nanoTime();
            if (awaited == null || nanosLeft <= 0) {
                return IntStream.range(0, extents.size())
                        .allMatch(i -> learnt.get(i).known().check(extents.get(i)) == KnownNumbers.Verdict.KNOWN);
            }
            CpuScheduler.await(
                    patient ? awaited : awaited.copy().completeOnTimeout(null, nanosLeft, TimeUnit.NANOSECONDS));
        }
    }

    /** Null if nothing is lacking, if too much is, or if it has been given up. */
    private synchronized CompletableFuture<Void> roundFor(
            List<LearntNumbers> learnt, List<Extent> extents, boolean patient) {
        long lacking = 0;
        for (int i = 0; round != null && i < extents.size(); i++) {
            int more =
                    Math.max(0, extents.get(i).count() - learnt.get(i).known().count());
            lacking += more > FEW_NUMBERS && followsAKnownEpoch(learnt.get(i)) ? more / PERMUTED_PER_SPELLED : more;
        }
        return lacking > 0 && (patient || lacking <= MOST_AWAITED_NUMBERS) ? round : null;
    }

    private boolean followsAKnownEpoch(LearntNumbers numbers) {
        List<Lesson> ofShard = byShard.get(numbers.name().shard());
        return ofShard.stream()
                .anyMatch(lesson -> lesson.numbers.equals(numbers)
                        && question(lesson, ofShard).previous() != null);
    }

    private void learnAll() {
        List<Question> questions = nextQuestions();
        while (!questions.isEmpty()) {
            try {
                ask(questions);
            } catch (RuntimeException | Error e) {
                LOG.debug("Could not learn the numbers of {}", origin, e);
                giveUp(questions, e instanceof NoRoomException);
            }
            questions = nextQuestions();
        }
    }

    /** Ends a round, and starts the next if there is more to ask. */
    private synchronized List<Question> nextQuestions() {
        List<Question> questions = new ArrayList<>();
        int large = 0;
        for (List<Lesson> lessons : byShard) {
            for (Lesson lesson : lessons) {
                if (!full
                        && lesson.lacking() > 0
                        && (lesson.lacking() <= FEW_NUMBERS || large++ < LARGE_ANSWERS_AT_ONCE)) {
                    questions.add(question(lesson, lessons));
                }
            }
        }
        round.complete(null);
        round = questions.isEmpty() ? null : new CompletableFuture<>();
        return questions;
    }

    private static Question question(Lesson lesson, List<Lesson> ofShard) {
        NumberingName name = lesson.numbers.name();
        int from = lesson.numbers.count();
        Lesson previous = lesson.numbers.isWhole() || lesson.failedRenumberings > 1
                ? null
                : ofShard.stream()
                        .filter(other ->
                                other.numbers.isWhole() && other.numbers.name().epoch() < name.epoch())
                        .max(Comparator.comparingLong(
                                other -> other.numbers.name().epoch()))
                        .orElse(null);
        int to = (int) Math.min(previous == null ? Integer.MAX_VALUE : name.sorted(), (long) from + NUMBERS_AT_ONCE);
        return new Question(lesson, previous, new NumberSource.Range(name, from, to));
    }

    /** Spellings come first, since a renumbering may need the last numbers of the epoch before. */
    private void ask(List<Question> questions) {
        Map<Boolean, List<Question>> spelled =
                questions.stream().collect(Collectors.partitioningBy(question -> question.previous() == null));
        ask(spelled.get(true), source.get()::spell, (question, answer) -> {
            if (answer.isPresent() && answer.get().lengths().length > 0) {
                makeRoom.accept(this);
                if (ids.dictionary() != null) {
                    ids.dictionary()
                            .expect((long) origin.shards()
                                    * question.range().name().sorted());
                }
                question.lesson().numbers.add(answer.get(), ids);
            } else {
                giveUp(List.of(question), false);
            }
        });
        ask(spelled.get(false), source.get()::renumbering, this::renumber);
    }

    private static <T> void ask(
            List<Question> questions,
            Function<List<NumberSource.Range>, CompletableFuture<List<Optional<T>>>> call,
            BiConsumer<Question, Optional<T>> take) {
        if (!questions.isEmpty()) {
            List<Optional<T>> answers =
                    call.apply(questions.stream().map(Question::range).toList()).join();
            for (int i = 0; i < questions.size(); i++) {
                take.accept(questions.get(i), answers.get(i));
            }
        }
    }

    private void renumber(Question question, Optional<Renumbering> answer) {
        Lesson previous = question.previous();
        KnownNumbers.Verdict verdict = answer.filter(given -> given.previousNumbers().length > 0)
                .map(given -> previous.numbers.known().check(given.previous()))
                .orElse(KnownNumbers.Verdict.DIFFERS);
        if (verdict == KnownNumbers.Verdict.KNOWN) {
            question.lesson().numbers.add(answer.orElseThrow(), previous.numbers);
            return;
        }
        synchronized (this) {
            question.lesson().failedRenumberings += verdict == KnownNumbers.Verdict.BEHIND ? 1 : 2;
            if (verdict == KnownNumbers.Verdict.BEHIND) {
                previous.wanted = Math.max(
                        previous.wanted, answer.orElseThrow().previous().count());
            }
        }
    }

    /** The next join that needs them has them asked for again, unless there is no room. */
    private synchronized void giveUp(List<Question> questions, boolean noRoom) {
        questions.forEach(question -> question.lesson().wanted = 0);
        if (noRoom) {
            LOG.warn(
                    "Joins of {} with {} go by their keys, for lack of heap: dictionaries take {} MB, and all columns {} of {} MB",
                    field.column().name(),
                    origin.key().name(),
                    workshop.cache().dictionaryBytes() >> 20,
                    workshop.cache().bytes() >> 20,
                    workshop.cache().budgetBytes() >> 20);
        }
        full |= noRoom;
        trustedFromTick = workshop.tick() + TICKS_IN_USE;
        fullAtTick = workshop.tick();
    }

    /** Takes numbers that were saved. */
    synchronized void remember(LearntNumbers numbers) {
        Lesson lesson = new Lesson(numbers);
        lesson.askedAtTick = usedAtTick;
        byShard.get(numbers.name().shard())
                .removeIf(other -> other.numbers.name().equals(numbers.name()));
        byShard.get(numbers.name().shard()).add(lesson);
    }

    /** For each shard that it knows an epoch of, the newest that is in use. Rows are best laid out by those. */
    synchronized List<LearntNumbers> current() {
        return byShard.stream()
                .flatMap(lessons -> current(lessons).stream())
                .map(lesson -> lesson.numbers)
                .toList();
    }

    private static Optional<Lesson> current(List<Lesson> lessons) {
        List<Lesson> whole =
                lessons.stream().filter(lesson -> lesson.numbers.isWhole()).toList();
        long last = whole.stream().mapToLong(lesson -> lesson.askedAtTick).max().orElse(0);
        return whole.stream()
                .filter(lesson -> last - lesson.askedAtTick <= TICKS_IN_USE)
                .max(Comparator.comparingLong(lesson -> lesson.numbers.name().epoch()));
    }

    /** Whether its first keys or classes are still to come. */
    boolean isStarting() {
        return isLearningFirstKeys() || follower.isStarting();
    }

    /** Whether it has yet to finish an epoch that no earlier one of the same shard stands in for. */
    synchronized boolean isLearningFirstKeys() {
        return byShard.stream()
                .anyMatch(lessons ->
                        !lessons.isEmpty() && lessons.stream().noneMatch(lesson -> lesson.numbers.isWhole()));
    }

    /** Whether it has had no room for some keys. It then learns no more. */
    synchronized boolean isFull() {
        return full;
    }

    KeyOrder order() {
        return new KeyOrder(current(), classes());
    }

    /** Homes for a further join by this column. */
    public Link link() {
        return links.link();
    }

    Optional<Link> filledLink() {
        return links.filledLink();
    }

    boolean isLinkDue() {
        return !isStarting() && links.isDue(order());
    }

    void renewLink() {
        if (isLinkDue()) {
            links.renew(order());
        }
    }

    /** It changes as it learns. */
    long progress() {
        return current().stream()
                .mapToLong(numbers -> numbers.name().digest() + numbers.count())
                .sum();
    }

    long numbersInUse() {
        return isFull()
                ? 0
                : lessons()
                        .mapToLong(numbers ->
                                Math.max(numbers.count(), numbers.name().sorted()))
                        .sum();
    }

    private synchronized Stream<LearntNumbers> lessons() {
        return byShard.stream().flatMap(List::stream).map(lesson -> lesson.numbers).toList().stream();
    }

    /** Forgets the epochs that are over, and says whether it is still worth keeping. */
    synchronized boolean maintain(boolean needed) {
        for (List<Lesson> lessons : byShard) {
            for (Lesson lesson : lessons) {
                if (lesson.dueAtTick <= workshop.tick()) {
                    lesson.dueAtTick = Long.MAX_VALUE;
                    want(lesson.numbers.name(), lesson.numbers.name().sorted());
                }
            }
            Lesson kept = current(lessons).orElse(null);
            lessons.removeIf(
                    lesson -> !lesson.equals(kept) && workshop.tick() - lesson.askedAtTick > TICKS_UNTIL_FORGOTTEN);
        }
        return (needed || workshop.tick() - usedAtTick <= TICKS_IN_USE)
                && !(full && workshop.tick() - fullAtTick > ProjectionDemand.TICKS_UNTIL_IDLE)
                && Objects.equals(ids.dictionary(), field.dictionary());
    }

    /** Without its ids, which the learners of one field may share. */
    synchronized long heapBytes() {
        return follower.bytes()
                + link().homes().heapBytes()
                + lessons().mapToLong(LearntNumbers::bytes).sum();
    }

    long heapBytesWithKeys() {
        return heapBytes()
                + ids.heapBytes()
                + (ids.dictionary() == null ? 0 : ids.dictionary().bytes());
    }

    /** Whether it is asking for numbers, and has lately had all that it asked for. */
    synchronized boolean isCatchingUp() {
        return round != null && workshop.tick() >= trustedFromTick;
    }
}
