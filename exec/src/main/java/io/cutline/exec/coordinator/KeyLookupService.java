package io.cutline.exec.coordinator;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.expr.value.Values;
import io.cutline.core.knob.Knob;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.exec.exchange.RemoteWork;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.Shard;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.Renumbering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Lets workers learn what numbers spell and which classes keys are in: it asks the origins for this node's join indices, and answers for its shards. Thread-safe. */
final class KeyLookupService implements NumberSource {
    /** @param mostNumbers once the answers have so many in all, each further one has only a few */
    record Question(List<Range> ranges, int mostNumbers) {}

    record Spelled(List<Optional<KeysByNumber>> answers) {}

    record Renumbered(List<Optional<Renumbering>> answers) {}

    /** @param insists as in {@link ShardInquiry.Call#ask} */
    @Since(9)
    record PagesQuestion(
            Subject subject,
            List<PageWanted> wanted,

            @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
            boolean insists) {}

    @Since(9)
    record Pages(List<Optional<ClassPage>> answers) {}

    /** @param insists as in {@link ShardInquiry.Call#ask} */
    @Since(9)
    record ChangesQuestion(
            Subject subject,
            List<ChangesWanted> wanted,

            @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
            boolean insists) {}

    @Since(9)
    record Changes(List<Optional<ClassChanges>> answers) {}

    static final Rpc<PagesQuestion, Pages> CLASS_PAGES =
            Rpc.of("join.class_pages", Rpc.Lane.BULK, PagesQuestion.class, Pages.class);
    private static final Rpc<ChangesQuestion, Changes> CLASS_CHANGES =
            Rpc.of("join.class_changes", Rpc.Lane.QUERY, ChangesQuestion.class, Changes.class);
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

    /** An answer of changes may be so many times as long. Each costs its replica a look at every shard, and joins wait for them all. */
    private static final int WRITES_PER_NUMBER = 4;

    private final Transport transport;
    private final MetadataView catalog;
    private final Questions questions;
    private final Function<IndexInfo, Optional<long[]>> newestCut;

    KeyLookupService(
            Transport transport,
            MetadataView catalog,
            Questions questions,
            Function<IndexInfo, Optional<long[]>> newestCut) {
        this.transport = transport;
        this.catalog = catalog;
        this.questions = questions;
        this.newestCut = newestCut;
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
        serve(
                CLASS_PAGES,
                question -> new Pages(Lists.map(
                        question.wanted,
                        wanted -> shardOf(question.subject, wanted.shard(), shards)
                                .filter(shard -> question.insists || !numberings.warmIfCold(shard, question.subject))
                                .flatMap(shard -> numberings.classPage(shard, question.subject, wanted)))),
                cpu.executor(Priority.HEAVY));
        serve(CLASS_CHANGES, question -> answer(question, shards, numberings), cpu.executor(Priority.NORMAL));
    }

    private static Optional<Shard> shardOf(Subject subject, int shard, LocalShards shards) {
        return shards.shard(subject.origin().index(), subject.history(), shard);
    }

    /** The shards share a limit on their writes, since the answer has one connection with light queries. */
    private static Changes answer(ChangesQuestion question, LocalShards shards, Numberings numberings) {
        int mostWrites = Math.ceilDiv(WRITES_PER_NUMBER * FEW_NUMBERS.value(), Math.max(1, question.wanted.size()));
        var answers = new AtomicReferenceArray<Optional<ClassChanges>>(question.wanted.size());
        IntConsumer answer = at -> answers.set(
                at,
                shardOf(question.subject, question.wanted.get(at).shard(), shards)
                        .filter(shard -> question.insists || !numberings.warmIfCold(shard, question.subject))
                        .flatMap(shard ->
                                numberings.classChanges(shard, question.subject, question.wanted.get(at), mostWrites)));
        // In a burst each shard must first follow thousands of writes, and joins wait for all of them.
        if (areMany(question.wanted)) {
            CpuScheduler.forEach(answers.length(), answer);
        } else {
            IntStream.range(0, answers.length()).forEach(answer);
        }
        return new Changes(
                IntStream.range(0, answers.length()).mapToObj(answers::get).toList());
    }

    private static boolean areMany(List<ChangesWanted> wanted) {
        return wanted.stream()
                        .mapToLong(some -> Math.max(0, some.throughSeqNo() - some.afterSeqNo()))
                        .sum()
                > FEW_NUMBERS.value();
    }

    private <Q, R> void serve(Rpc<Q, R> call, Function<Q, R> answer, Executor executor) {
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
            Optional<T> answer = indexOf(range.name().index())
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
        return few
                ? ask(ranges, SPELL, FEW_NUMBERS.value(), Spelled::answers, KeysByNumber::to)
                : ask(ranges, BULK_SPELL, MANY_NUMBERS.value(), Spelled::answers, KeysByNumber::to);
    }

    @Override
    public CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges) {
        return ask(ranges, RENUMBERING, MANY_NUMBERS.value(), Renumbered::answers, Renumbering::to);
    }

    private <R, T> CompletableFuture<List<Optional<T>>> ask(
            List<Range> ranges,
            Rpc<Question, R> call,
            int mostNumbers,
            Function<R, List<Optional<T>>> open,
            ToIntFunction<T> end) {
        return new ShardInquiry<>(
                        ranges,
                        (nodes, some, _) -> ask(nodes, call, new Question(some, mostNumbers), open),
                        false,
                        (Range range, T answer) ->
                                end.applyAsInt(answer) == range.from() && range.to() < Integer.MAX_VALUE)
                .start(range -> replicasOf(range.name().index(), range.name().shard()));
    }

    @Override
    public CompletableFuture<List<Optional<ClassPage>>> pages(Subject subject, List<PageWanted> wanted) {
        return new ShardInquiry<>(
                        wanted,
                        (nodes, some, insists) ->
                                ask(nodes, CLASS_PAGES, new PagesQuestion(subject, some, insists), Pages::answers),
                        true,
                        (PageWanted _, ClassPage _) -> false)
                .start(page -> replicasOf(subject.origin().index(), page.shard()));
    }

    @Override
    public CompletableFuture<List<Optional<ClassChanges>>> changes(Subject subject, List<ChangesWanted> wanted) {
        return new ShardInquiry<>(
                        wanted,
                        (nodes, some, insists) -> ask(
                                nodes,
                                CLASS_CHANGES,
                                new ChangesQuestion(subject, some, insists),
                                insists || areMany(some),
                                Changes::answers),
                        true,
                        (ChangesWanted asked, ClassChanges answer) -> answer.throughSeqNo() == asked.afterSeqNo()
                                && asked.throughSeqNo() > asked.afterSeqNo())
                .start(changes -> replicasOf(subject.origin().index(), changes.shard()));
    }

    @Override
    public Optional<long[]> newestCut(Subject subject) {
        return indexOf(subject.origin().index())
                .filter(index -> index.epoch() == subject.history())
                .flatMap(newestCut);
    }

    private <Q, R, T> CompletableFuture<Optional<RemoteWork.Answer<List<Optional<T>>>>> ask(
            List<String> nodes, Rpc<Q, R> call, Q question, Function<R, List<Optional<T>>> open) {
        return ask(nodes, call, question, call.lane() == Rpc.Lane.BULK, open);
    }

    /** @param slow whether the answer takes so long that every replica would otherwise come to be asked */
    private <Q, R, T> CompletableFuture<Optional<RemoteWork.Answer<List<Optional<T>>>>> ask(
            List<String> nodes, Rpc<Q, R> call, Q question, boolean slow, Function<R, List<Optional<T>>> open) {
        return (slow ? questions.askPatiently(nodes, call, question) : questions.ask(nodes, call, question))
                .thenApply(given ->
                        given.map(answer -> new RemoteWork.Answer<>(answer.node(), open.apply(answer.reply()))));
    }

    /** This node first, and the others in an order of its own, so that workers share out their questions. */
    private List<String> replicasOf(UUID index, int shard) {
        String self = transport.self();
        return indexOf(index).stream()
                .flatMap(known -> known.groupOf(shard).readers().stream())
                .sorted(Comparator.comparingLong(
                        node -> node.equals(self) ? Long.MIN_VALUE : Values.mix(Objects.hash(self, node))))
                .toList();
    }

    /** A node that has yet to hear of any index knows of no deletion. */
    @Override
    public boolean isDeleted(Origin origin) {
        return !catalog.state().indices().isEmpty() && indexOf(origin.index()).isEmpty();
    }

    private Optional<IndexInfo> indexOf(UUID uuid) {
        return catalog.state().indices().values().stream()
                .filter(index -> index.uuid().equals(uuid))
                .findAny();
    }
}
