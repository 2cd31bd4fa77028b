package io.cutline.harness.history;

import io.cutline.harness.workload.QueryKind;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The outcome of replaying answers.
 *
 * @param answers how many there were, checked or not
 * @param wrong a description of each wrong one
 */
public record Verdict(int answers, Map<QueryKind, Long> checkedByKind, List<String> wrong) {
    /** Answering so many takes several times as long as narrowing the history to their cuts. */
    private static final int ANSWERS_AT_A_TIME = 10_000;

    public static Verdict unchecked(List<Answer> answers) {
        return new Verdict(answers.size(), Map.of(), List.of());
    }

    /** Checks answers in random order, the kinds of query taking turns, until all are done or the time is up. */
    public static Verdict of(List<Answer> answers, Oracle oracle, Duration allowed) {
        Queue<Answer> pending = new ConcurrentLinkedQueue<>(inTurns(answers));
        Map<QueryKind, Long> checked = new ConcurrentHashMap<>();
        Queue<String> wrong = new ConcurrentLinkedQueue<>();
        long start = System.nanoTime();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (Answer answer = pending.poll(); answer != null; answer = pending.poll()) {
                        faultOf(answer, oracle).ifPresent(wrong::add);
                        checked.merge(answer.query().kind(), 1L, Long::sum);
                        if (Duration.ofNanos(System.nanoTime() - start).compareTo(allowed) > 0) {
                            break;
                        }
                    }
                });
        return new Verdict(answers.size(), new TreeMap<>(checked), List.copyOf(wrong));
    }

    /** Holds every answer against the {@link Loops}, if this verdict left some unchecked. What it found wrong stays so. */
    public Verdict completed(List<Answer> all, Replay replay) throws IOException {
        if (checked() == answers) {
            return this;
        }
        Verdict second = inStretches(all, replay.loops(all), ANSWERS_AT_A_TIME);
        return new Verdict(
                answers,
                second.checkedByKind,
                Stream.concat(wrong.stream(), second.wrong.stream()).distinct().toList());
    }

    /** Checks all answers, in stretches of those that came at about the same time. */
    static Verdict inStretches(List<Answer> all, Loops loops, int length) {
        List<Answer> byTime =
                all.stream().sorted(Comparator.comparing(Answer::received)).toList();
        Map<QueryKind, Long> checked = new TreeMap<>();
        List<String> wrong = new ArrayList<>();
        for (List<Answer> stretch :
                byTime.stream().gather(Gatherers.windowFixed(length)).toList()) {
            Verdict verdict = of(stretch, loops.narrowedTo(stretch), ChronoUnit.FOREVER.getDuration());
            verdict.checkedByKind.forEach((kind, count) -> checked.merge(kind, count, Long::sum));
            wrong.addAll(verdict.wrong);
        }
        return new Verdict(all.size(), checked, wrong);
    }

    public Verdict withWrong(List<String> more) {
        return new Verdict(
                answers,
                checkedByKind,
                Stream.concat(wrong.stream(), more.stream()).toList());
    }

    public long checked() {
        return checkedByKind.values().stream().mapToLong(Long::longValue).sum();
    }

    /** In random order, with the kinds of query taking turns. */
    public static List<Answer> inTurns(List<Answer> answers) {
        record Turn(int number, Answer answer) {}
        List<Answer> shuffled = new ArrayList<>(answers);
        Collections.shuffle(shuffled);
        Map<QueryKind, Integer> seen = new EnumMap<>(QueryKind.class);
        List<Turn> turns = new ArrayList<>();
        for (Answer answer : shuffled) {
            turns.add(new Turn(seen.merge(answer.query().kind(), 1, Integer::sum), answer));
        }
        return turns.stream()
                .sorted(Comparator.comparingInt(Turn::number))
                .map(Turn::answer)
                .toList();
    }

    private static Optional<String> faultOf(Answer answer, Oracle oracle) {
        String fault;
        try {
            Digest right = oracle.answer(answer.query(), answer.seqNos());
            if (right.equals(answer.digest())) {
                return Optional.empty();
            }
            fault = "got " + answer.digest() + ", expected " + right;
        } catch (SQLException e) {
            fault = "cannot be replayed: " + e.getMessage();
        }
        return Optional.of("%s%n%s%nat %s".formatted(fault, answer.query().inlined(), answer.seqNos()));
    }
}
