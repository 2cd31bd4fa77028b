package io.cutline.exec.coordinator;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.expr.value.Values;
import io.cutline.core.knob.Knob;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.shard.Shard;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.Renumbering;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Lets workers learn what numbers spell: it asks the origins for this node's join indices, and answers for its shards. Thread-safe. */
final class KeyLookupService implements NumberSource {
    /** @param mostNumbers once the answers have so many in all, each further one has only a few */
    record Question(List<Range> ranges, int mostNumbers) {}

    record Spelled(List<Optional<KeysByNumber>> answers) {}

    record Renumbered(List<Optional<Renumbering>> answers) {}

    private static final Rpc<Question, Spelled> SPELL =
            Rpc.of("join.spell_numbers", Rpc.Lane.QUERY, Question.class, Spelled.class);
    private static final Rpc<Question, Spelled> BULK_SPELL =
            Rpc.of("join.bulk_spell_numbers", Rpc.Lane.BULK, Question.class, Spelled.class);
    private static final Rpc<Question, Renumbered> RENUMBERING =
            Rpc.of("join.renumbering", Rpc.Lane.BULK, Question.class, Renumbered.class);

    /** The most in an answer that shares a connection with light queries. */
    private static final Knob FEW_NUMBERS = new Knob("spellers.few_numbers", 8192, 4);

    private static final Knob MANY_NUMBERS = new Knob("spellers.many_numbers", 1 << 18, 64);
    private static final int LEAST_IN_ANSWER = 256;

    private final Transport transport;
    private final MetadataView catalog;
    private final Questions questions;

    KeyLookupService(Transport transport, MetadataView catalog, Questions questions) {
        this.transport = transport;
        this.catalog = catalog;
        this.questions = questions;
    }

    void serve(LocalShards shards, Numberings numberings, CpuScheduler cpu) {
        Function<Question, Spelled> spell =
                question -> new Spelled(answer(question, shards, numberings::spell, KeysByNumber::to));
        serve(SPELL, spell, cpu.executor(Priority.NORMAL));
        serve(BULK_SPELL, spell, cpu.executor(Priority.HEAVY));
        serve(
                RENUMBERING,
                question -> new Renumbered(answer(question, shards, numberings::renumbering, Renumbering::to)),
                cpu.executor(Priority.HEAVY));
    }

    private <R> void serve(Rpc<Question, R> call, Function<Question, R> answer, Executor executor) {
        transport.serve(call, (_, question) -> CompletableFuture.supplyAsync(() -> answer.apply(question), executor));
    }

    private interface Reading<T> {
        Optional<T> read(Shard shard, NumberingName name, int from, int to);
    }

    private <T> List<Optional<T>> answer(
            Question question, LocalShards shards, Reading<T> reading, ToIntFunction<T> end) {
        List<Optional<T>> answers = new ArrayList<>();
        long room = question.mostNumbers;
        for (Range range : question.ranges) {
            int to = (int) Math.min(range.to(), range.from() + Math.max(room, LEAST_IN_ANSWER));
            Optional<T> answer = indexOf(range)
                    .flatMap(index -> shards.shard(
                            index.uuid(), index.epoch(), range.name().shard()))
                    .flatMap(shard -> reading.read(shard, range.name(), range.from(), to));
            room -= answer.map(end::applyAsInt).orElse(range.from()) - range.from();
            answers.add(answer);
        }
        return answers;
    }

    /** The numbers that follow the sorted ones are as a rule the few that are new. */
    @Override
    public CompletableFuture<List<Optional<KeysByNumber>>> spell(List<Range> ranges) {
        long asked = ranges.stream()
                .mapToLong(range -> Math.max(
                        0, (range.to() == Integer.MAX_VALUE ? range.name().sorted() : range.to()) - range.from()))
                .sum();
        boolean few = asked <= FEW_NUMBERS.value();
        return new Inquiry<>(
                        ranges,
                        few ? SPELL : BULK_SPELL,
                        few ? FEW_NUMBERS.value() : MANY_NUMBERS.value(),
                        Spelled::answers,
                        KeysByNumber::to)
                .start();
    }

    @Override
    public CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges) {
        return new Inquiry<>(ranges, RENUMBERING, MANY_NUMBERS.value(), Renumbered::answers, Renumbering::to).start();
    }

    /** A node that has yet to hear of any index knows of no deletion. */
    @Override
    public boolean isDeleted(Origin origin) {
        return !catalog.state().indices().isEmpty() && indexOf(origin.index()).isEmpty();
    }

    private Optional<IndexInfo> indexOf(Range range) {
        return indexOf(range.name().index());
    }

    private Optional<IndexInfo> indexOf(UUID uuid) {
        return catalog.state().indices().values().stream()
                .filter(index -> index.uuid().equals(uuid))
                .findAny();
    }

    /** Some ranges, asked for in one call to each set of replicas. What one replica lacks is asked of the next. */
    private final class Inquiry<R, T> {
        private final List<Range> ranges;
        private final Rpc<Question, R> call;
        private final int mostNumbers;
        private final Function<R, List<Optional<T>>> open;
        private final ToIntFunction<T> end;
        private final List<Optional<T>> answers;

        Inquiry(
                List<Range> ranges,
                Rpc<Question, R> call,
                int mostNumbers,
                Function<R, List<Optional<T>>> open,
                ToIntFunction<T> end) {
            this.ranges = ranges;
            this.call = call;
            this.mostNumbers = mostNumbers;
            this.open = open;
            this.end = end;
            answers =
                    Collections.synchronizedList(new ArrayList<>(Collections.nCopies(ranges.size(), Optional.empty())));
        }

        CompletableFuture<List<Optional<T>>> start() {
            Map<List<String>, List<Integer>> byReplicas = IntStream.range(0, ranges.size())
                    .boxed()
                    .collect(Collectors.groupingBy(at -> replicasOf(ranges.get(at))));
            return CompletableFuture.allOf(byReplicas.entrySet().stream()
                            .map(some -> ask(some.getKey(), some.getValue()))
                            .toArray(CompletableFuture[]::new))
                    .thenApply(_ -> List.copyOf(answers));
        }

        /** This node first, and the others in an order of its own, so that workers share out their questions. */
        private List<String> replicasOf(Range range) {
            String self = transport.self();
            return indexOf(range).stream()
                    .flatMap(index -> index.groupOf(range.name().shard()).readers().stream())
                    .sorted(Comparator.comparingLong(
                            node -> node.equals(self) ? Long.MIN_VALUE : Values.mix(Objects.hash(self, node))))
                    .toList();
        }

        private CompletableFuture<Void> ask(List<String> nodes, List<Integer> positions) {
            if (nodes.isEmpty() || positions.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            Question question = new Question(positions.stream().map(ranges::get).toList(), mostNumbers);
            return (mostNumbers == MANY_NUMBERS.value()
                            ? questions.askPatiently(nodes, call, question)
                            : questions.ask(nodes, call, question))
                    .thenCompose(given -> given.map(answer -> ask(
                                    nodes.stream()
                                            .filter(node -> !node.equals(answer.node()))
                                            .toList(),
                                    take(positions, open.apply(answer.reply()))))
                            .orElseGet(() -> CompletableFuture.completedFuture(null)));
        }

        /** Gives the positions for which the replica had nothing, as it may if it lags. */
        private List<Integer> take(List<Integer> positions, List<Optional<T>> given) {
            List<Integer> lacking = new ArrayList<>();
            for (int i = 0; i < positions.size(); i++) {
                Range range = ranges.get(positions.get(i));
                Optional<T> answer = given.get(i);
                if (answer.isPresent()) {
                    answers.set(positions.get(i), answer);
                }
                if (answer.isEmpty()
                        || (end.applyAsInt(answer.get()) == range.from() && range.to() < Integer.MAX_VALUE)) {
                    lacking.add(positions.get(i));
                }
            }
            return lacking;
        }
    }
}
