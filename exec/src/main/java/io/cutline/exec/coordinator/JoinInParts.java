package io.cutline.exec.coordinator;

import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PartitionedJoin;
import io.cutline.plan.physical.Pipeline;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An export by numbers that takes a few of its origin's shards at a time, so that it starts at once and holds only their values, and
 * the next few's. It declines if its first part does. A later part that declines goes by its keys.
 */
record JoinInParts(PipelineRunner whole, PartitionedJoin join) implements JoinStrategy {
    static Optional<JoinStrategy> of(PipelineRunner runner, Pipeline pipeline, NumberedJoin numbered) {
        return PartitionedJoin.of(runner.plan(), pipeline, 2 * runner.tasks().rowsEach())
                .filter(divided -> numbered.streams()
                        && divided.isResumable()
                        && divided.table() == numbered.sides().getFirst().table())
                .map(divided -> new JoinInParts(runner, divided));
    }

    @Override
    public Outcome run(Attempt attempt) {
        int shards = whole.scans().shardsOf(join.scan().index());
        int count = (int) Math.min(shards, join.rows() / (double) whole.tasks().rowsEach());
        Sink merge = attempt.context().open(join.merge(), attempt.out());
        Branch results = new Branch(merge);
        List<Part> parts = IntStream.range(0, count)
                .mapToObj(part -> new Pipeline.Shards(shards * part / count, shards * (part + 1) / count))
                .map(some -> new Part(whole.pipelinesOf(join.task(some, Optional.empty()))))
                .toList();
        try {
            for (int part = 0; part < count && results.wanted(); part++) {
                Runnable selectNext = part + 1 < count ? parts.get(part + 1)::selectEarly : () -> {};
                if (parts.get(part).answersByNumbers(selectNext, results)) {
                    continue;
                } else if (part == 0) {
                    return new Outcome.Declined(JoinMethod.Premise.JOIN_INDEX, "An export could not begin by numbers");
                }
                parts.get(part).answerByKeys(results);
            }
        } finally {
            parts.forEach(Part::dropSelection);
        }
        merge.finish();
        return DONE;
    }

    private static final class Part {
        private final PipelineRunner runner;
        private final Pipeline pipeline;
        private final Optional<NumberedJoin> join;
        private Optional<EarlySelection> early = Optional.empty();

        /** A further try needs newer members than those that were declined. */
        private boolean isEarlyTaken;

        Part(PipelineRunner runner) {
            this.runner = runner;
            pipeline = runner.plan().answer();
            join = runner.scans()
                    .numbered(runner.plan(), pipeline)
                    .filter(numbered ->
                            numbered.sides().getFirst().origin().extent().isPresent());
        }

        void selectEarly() {
            early = early.or(() ->
                    join.flatMap(_ -> runOn(new NumberedScans(runner.scans())).selectEarly()));
        }

        /** @param selected is run whenever it has its members */
        boolean answersByNumbers(Runnable selected, Sink out) {
            JoinStrategy strategy = JoinOffers.certain(attempt -> {
                Optional<EarlySelection> unused = early.filter(_ -> !isEarlyTaken);
                isEarlyTaken = true;
                runOn(attempt.numbered()).answerAsPart(unused, selected, attempt.context(), attempt.out());
            });
            boolean answered = join.isPresent()
                    && new JoinDriver(runner.scans()).attempt(JoinMethod.BY_NUMBERS, strategy, runner.context(), out)
                            instanceof Outcome.Done;
            dropSelection();
            runner.freeTablesOf(pipeline.steps());
            return answered;
        }

        void answerByKeys(Sink out) {
            // Those before it would try numbers again, or divide what is a part already.
            runner.run(pipeline, Scans.Reader.PLAIN, method -> method.compareTo(JoinMethod.NO_KEYS) >= 0, out);
        }

        void dropSelection() {
            early.ifPresent(EarlySelection::close);
            early = Optional.empty();
        }

        private NumberedJoinRun runOn(NumberedScans numbered) {
            return new NumberedJoinRun(
                    join.orElseThrow(), pipeline, runner.plan(), numbered, PipelineRunner.Observer.NONE);
        }
    }
}
