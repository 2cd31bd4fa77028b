package io.cutline.exec.coordinator;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Vector;
import io.cutline.exec.exchange.RemoteWork;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Sink;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.Pipeline;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Numberings;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A scan of a numbered index for the keys of a few rows of a larger one. That one's join index knows their numbers. So each shard
 * only reads its own few, where otherwise every shard would look up every key.
 *
 * @param joined the larger index
 */
record LocatedScan(
        Pipeline pipeline,
        KeyFilter key,
        Vector values,
        IndexInfo joined,
        Scans scans,
        Locator locator,
        QueryControl control) {

    static Optional<LocatedScan> of(
            Pipeline pipeline, Context context, Scans scans, Locator locator, QueryControl control) {

        var scan = (Pipeline.Scan) pipeline.source();
        if (scan.keys().isEmpty() || !NumberedJoin.mayLocate(scan, scans)) {
            return Optional.empty();
        }
        return scans.largestBeside(scan)
                .flatMap(joined -> scan.keys().stream()
                        .filter(key ->
                                Numberings.canNumber(scan.spec().columns().get(key.column())))
                        .flatMap(key -> DynamicFilterChoice.worthSending(scan, key, context.tables()).stream()
                                .map(values -> new LocatedScan(pipeline, key, values, joined, scans, locator, control)))
                        .min(Comparator.comparingInt(located -> located.values.size()))
                        .filter(located -> scans.canSend(context.tables().apply(located.key.table()))));
    }

    /** Whether a join index is known that would locate the scan's keys. */
    static boolean isLikely(Pipeline.Scan scan, Scans scans) {
        return NumberedJoin.mayLocate(scan, scans)
                && scans.largestBeside(scan).isPresent()
                && scan.keys().stream()
                        .map(key -> scan.spec().columns().get(key.column()))
                        .anyMatch(key -> scans.coordinator().locator().knows(scans.originOf(scan, key)));
    }

    /** Asks for the keys' numbers. Empty if no join index has them. */
    Optional<JoinStrategy> locate() {
        var scan = (Pipeline.Scan) pipeline.source();
        Origin origin = scans.originOf(scan, scan.spec().columns().get(key.column()));
        return locate(new Locator.Question(origin, values))
                .map(located -> JoinOffers.certain(attempt -> {
                    Members found =
                            fetch(attempt.numbered(), origin, located.reply().sets(), attempt.context());
                    locator.notice(origin, located, Lists.map(found.sets(), NumberSet::extent));
                    Sink sink = attempt.context().open(pipeline.steps(), attempt.out());
                    attempt.context().emit(found.values(), sink);
                    sink.finish();
                }));
    }

    private Optional<RemoteWork.Answer<Locator.Answer>> locate(Locator.Question question) {
        while (true) {
            var located = control.await(locator.locate(question, joined));
            if (located.isPresent()
                    || !locator.isWorthAwaiting(question.origin())
                    || control.patienceMillis() < Readiness.LOOK_MILLIS) {
                if (located.isEmpty()) {
                    endIfReplayedTooEarly(question.origin());
                }
                return located;
            }
            control.await(Readiness.nextLook());
        }
    }

    /** A replay on a new edition comes before its numbers. To look its keys up would build their dictionary, which is soon of no use. */
    private void endIfReplayedTooEarly(Origin origin) {
        if (CpuScheduler.inheritedPriority() == Priority.BACKGROUND && locator.knowsAnotherEditionOf(origin)) {
            throw ErrorCode.CANCELLED.error("no join index knows the keys of this edition yet");
        }
    }

    /** The shards add the rows of any newer numbers. Those that have other keys are dropped by the join. */
    private Members fetch(NumberedScans numbered, Origin origin, List<NumberSet> sets, Context context) {
        var scan = (Pipeline.Scan) pipeline.source();
        long bytes = sets.stream().mapToLong(NumberSet::sizeInBytes).sum();
        return numbered.fetchLocated(
                scan.withKeys(Lists.filter(scan.keys(), other -> !other.equals(key))),
                origin.key(),
                values,
                sets,
                new KeySet.Located(key.table(), values.size(), bytes),
                pipeline,
                context);
    }
}
