package io.cutline.exec.keys;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Origins;
import io.cutline.core.data.Vector;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.shard.column.Dictionaries;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Spellings;
import io.cutline.shard.column.Translation;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Turns the numbers that reach one node into codes of its own, and spells for others the numbers that it has sent. Thread-safe. */
public final class Translator {
    /** @param ahead how many numbers to spell beyond those that are lacking, in all */
    public record Question(List<Lacking> lacking, int ahead) {}

    /** @param aheadFrom the lowest number of this dictionary that the asker does not know */
    public record Lacking(UUID dictionary, int[] numbers, int aheadFrom) {}

    /** Leaves out a dictionary for which it no longer knows every number. */
    public record Answer(List<Spellings> spellings) {}

    static final Rpc<Question, Answer> SPELL = Rpc.of("join.spell", Rpc.Lane.QUERY, Question.class, Answer.class);
    static final Rpc<Question, Answer> BULK_SPELL =
            Rpc.of("join.bulk_spell", Rpc.Lane.BULK, Question.class, Answer.class);

    /** The most texts in an answer that shares a connection with light queries. */
    private static final int FEW_TEXTS = 8192;

    /** After a list has waited for text, so many more are fetched for each of its keys, and for {@link #FEW_TEXTS} besides. */
    private static final int AHEAD_PER_KEY = 8;

    private static final int MOST_IN_QUESTION = 65_536;
    private static final int QUESTIONS_AT_ONCE = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Well within the time for which a new value travels with its text. */
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(1).toNanos();

    /** Less than this is translated on the thread that brought it, which costs less than waking another. */
    private static final int SMALL_BYTES = 32 << 10;

    private static final int STEPS_PER_RANDOM_DROP = 16;
    private static final int STEPS_PER_RANDOM_REPLACEMENT = 64;

    private final Transport transport;
    private final Scheduler clock;
    private final Dictionaries dictionaries;
    private final Executor executor;
    private final Optional<RandomGenerator> chaos;

    /** Only one list at a time reads ahead for a field, or a cold node would be told the same text by every query. */
    private final Set<KeyField> readingAhead = ConcurrentHashMap.newKeySet();

    private final AtomicLong caughtUpNanos;
    private final LongAdder translated = new LongAdder();
    private final LongAdder fetched = new LongAdder();
    private final LongAdder waits = new LongAdder();
    private final LongAdder failures = new LongAdder();

    /** @param chaos if present, it drops dictionaries and translations at random */
    public Translator(
            Transport transport,
            Scheduler clock,
            Dictionaries dictionaries,
            Executor executor,
            Optional<RandomGenerator> chaos) {
        this.transport = transport;
        this.clock = clock;
        this.dictionaries = dictionaries;
        this.executor = executor;
        this.chaos = chaos;
        caughtUpNanos = new AtomicLong(clock.nanoTime());
    }

    public String self() {
        return transport.self();
    }

    public void serve() {
        Transport.Handler<Question, Answer> handler =
                (_, question) -> CompletableFuture.supplyAsync(() -> answer(question), executor);
        transport.serve(SPELL, handler);
        transport.serve(BULK_SPELL, handler);
    }

    /** For a network thread: starts work on a message of this size, there or on another. */
    public <T> CompletableFuture<T> soon(long bytes, Supplier<CompletableFuture<T>> work) {
        CompletableFuture<Void> now = CompletableFuture.completedFuture(null);
        return bytes < SMALL_BYTES ? now.thenCompose(_ -> work.get()) : now.thenComposeAsync(_ -> work.get(), executor);
    }

    /**
     * The keys, coded by this node's dictionary of the field. Empty if they must be sent as text: this node has no room for them, or
     * the node that they came from does not spell them.
     */
    public CompletableFuture<Optional<Vector>> translate(KeyNumbers keys, KeyField field, String from) {
        Job job = new Job(keys, field, from);
        boolean anyNews = job.learnNews();
        int unknown = job.lookUp();
        if (unknown == 0) {
            if (anyNews && isTimeToCatchUp()) {
                job.readAhead();
            }
            return CompletableFuture.completedFuture(job.result(true));
        }
        if (!job.target.hasRoomForForeign(unknown)) {
            return CompletableFuture.completedFuture(job.result(false));
        }
        waits.increment();
        boolean missedBefore = job.translations.values().stream().anyMatch(translation -> !translation.isEmpty());
        List<List<Lacking>> questions = job.questions();
        return CompletableFuture.allOf(IntStream.range(0, QUESTIONS_AT_ONCE)
                        .mapToObj(first -> job.ask(questions, first, QUESTIONS_AT_ONCE))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> {
                    // The same list may be all that is ever asked for. Once a second one differs, others will too.
                    if (missedBefore) {
                        job.readAhead();
                    }
                    return job.result(job.lookUp() == 0);
                });
    }

    /** Values keep coming, and soon travel without their text. To fetch them all before then spares a later query the wait. */
    private boolean isTimeToCatchUp() {
        long last = caughtUpNanos.get();
        long now = clock.nanoTime();
        return now - last > CATCH_UP_NANOS && caughtUpNanos.compareAndSet(last, now);
    }

    private Answer answer(Question question) {

        List<Spellings> all = new ArrayList<>();
        int ahead = question.ahead;
        for (Lacking lacking : question.lacking) {
            if (happens(STEPS_PER_RANDOM_REPLACEMENT)) {
                dictionaries.replace(lacking.dictionary);
            }
            Optional<Spellings> spelled =
                    dictionaries.spell(lacking.dictionary, lacking.numbers, lacking.aheadFrom, ahead);
            if (spelled.isPresent() && spelled.get().numbers().length > 0) {
                all.add(spelled.get());
                ahead -= spelled.get().numbers().length - lacking.numbers.length;
            }
        }
        return new Answer(all);
    }

    private Dictionary dictionaryOf(KeyField field) {
        Dictionary dictionary = dictionaries.of(field.index(), field.column());
        if (happens(STEPS_PER_RANDOM_DROP)) {
            dictionary.dropTranslations();
        }
        if (happens(STEPS_PER_RANDOM_REPLACEMENT)) {
            dictionaries.replace(dictionary.name());
        }
        return dictionary;
    }

    private boolean happens(int onceIn) {
        return chaos.isPresent() && chaos.get().nextInt(onceIn) == 0;
    }

    public void report(MeterRegistry meters) {
        FunctionCounter.builder("cutline.keys.translated", translated, LongAdder::sum)
                .register(meters);
        FunctionCounter.builder("cutline.keys.fetched", fetched, LongAdder::sum).register(meters);
        FunctionCounter.builder("cutline.key_lists.delayed", waits, LongAdder::sum)
                .register(meters);
        FunctionCounter.builder("cutline.key_lists.untranslated", failures, LongAdder::sum)
                .register(meters);
    }

    /** One list. It holds on to its dictionary and translations, so it does not matter if the node drops them meanwhile. */
    private final class Job {
        private final KeyNumbers keys;
        private final KeyField field;
        private final String from;
        private final Dictionary target;
        private final Map<UUID, Translation> translations = new LinkedHashMap<>();
        private final int[] codes;

        Job(KeyNumbers keys, KeyField field, String from) {
            this.keys = keys;
            this.field = field;
            this.from = from;
            target = dictionaryOf(field);
            keys.runs().forEach(run -> translations.computeIfAbsent(run.dictionary(), target::translationFrom));
            codes = new int[keys.numbers().length];
        }

        /** Says whether any was news here. */
        boolean learnNews() {
            boolean any = false;
            for (Spellings news : keys.news()) {
                int[] numbers = news.numbers();
                if (translations.get(news.dictionary()).translate(numbers, 0, numbers.length, new int[numbers.length])
                        > 0) {
                    any |= learn(news);
                }
            }
            return any;
        }

        private boolean learn(Spellings spellings) {
            return target.hasRoomForForeign(spellings.numbers().length)
                    && translations.get(spellings.dictionary()).learn(spellings);
        }

        /** Gives how many numbers are unknown. */
        int lookUp() {
            int unknown = 0;
            for (Origins.Run run : keys.runs()) {
                unknown += translations.get(run.dictionary()).translate(keys.numbers(), run.from(), run.to(), codes);
            }
            return unknown;
        }

        List<List<Lacking>> questions() {
            List<List<Lacking>> questions = new ArrayList<>(List.of(new ArrayList<>()));

            int room = MOST_IN_QUESTION;
            for (Origins.Run run : keys.runs()) {
                int[] unknown = IntStream.range(run.from(), run.to())
                        .filter(row -> codes[row] == Dictionary.NONE && keys.numbers()[row] >= 0)
                        .map(row -> keys.numbers()[row])
                        .toArray();
                for (int at = 0; at < unknown.length; ) {
                    if (room == 0) {
                        questions.add(new ArrayList<>());
                        room = MOST_IN_QUESTION;
                    }
                    int[] some = Arrays.copyOfRange(unknown, at, Math.min(unknown.length, at + room));
                    questions.getLast().add(new Lacking(run.dictionary(), some, 0));
                    at += some.length;
                    room -= some.length;
                }
            }
            return questions;
        }

        /** Asks one question after another, and stops at one that is not answered. */
        CompletableFuture<Void> ask(List<List<Lacking>> questions, int next, int step) {
            if (next >= questions.size()) {
                return CompletableFuture.completedFuture(null);
            }
            return fetch(new Question(questions.get(next), 0))
                    .thenCompose(learned -> ask(questions, learned > 0 ? next + step : questions.size(), step));
        }

        /** Fetches the texts that follow those that it knows, with nobody waiting, so that later lists find them there. */
        void readAhead() {
            if (readingAhead.add(field)) {
                // As many again as it has read in order, or the last numbers would wait for the rare lists that name
                // them.
                long known = translations.values().stream()
                        .mapToLong(Translation::firstUnknown)
                        .sum();
                readAhead(AHEAD_PER_KEY * ((long) codes.length + FEW_TEXTS) + known)
                        .whenComplete((_, _) -> readingAhead.remove(field));
            }
        }

        private CompletableFuture<Void> readAhead(long most) {
            int count = (int) Math.min(most, codes.length > FEW_TEXTS ? MOST_IN_QUESTION : FEW_TEXTS);
            if (count <= 0 || !target.hasRoomToSpare()) {
                return CompletableFuture.completedFuture(null);
            }
            List<Lacking> tails = new ArrayList<>();
            translations.forEach((name, known) -> tails.add(new Lacking(name, new int[0], known.firstUnknown())));
            return fetch(new Question(tails, count))
                    .thenCompose(learned -> readAhead(learned < count ? 0 : most - count));
        }

        /** Gives how many texts it has learned. With no answer, or no room for it, that is 0. */
        private CompletableFuture<Integer> fetch(Question question) {
            int most = question.ahead
                    + question.lacking.stream()
                            .mapToInt(some -> some.numbers.length)
                            .sum();
            return transport
                    .call(from, most > FEW_TEXTS ? BULK_SPELL : SPELL, question, TIMEOUT)
                    .handleAsync((answer, _) -> answer == null ? 0 : learnAll(answer), executor);
        }

        private int learnAll(Answer answer) {
            int count = answer.spellings.stream()
                    .mapToInt(some -> some.numbers().length)
                    .sum();
            fetched.add(count);
            return answer.spellings.stream().allMatch(this::learn) ? count : 0;
        }

        Optional<Vector> result(boolean whole) {
            if (!whole) {
                failures.increment();
                return Optional.empty();
            }
            translated.add(codes.length);
            return Optional.of(new ObjectVector(new CodedText(target, codes, Optional.of(keys.origins()))));
        }
    }
}
