package io.cutline.cluster.admin;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** How long the operator's overrides, of an index or of the metadata, go on looking before they act or give up. */
final class Overrides {
    /** Time for replicas to open, or for a node that has just gone to be listed as down. */
    private static final Duration DECISION_LIMIT = Duration.ofSeconds(15);

    private static final Duration SURVEY_EVERY = Duration.ofMillis(100);

    private Overrides() {}

    /** An override deletes the replicas that it goes on without, so it acts only on a survey that leaves no doubt about any. */
    static Survey awaitDecided(BlockingTask<Survey> look, Function<ClusterState, List<GroupInfo>> groups)
            throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        while (true) {
            Survey survey = look.run();
            Set<String> undecided = new TreeSet<>();
            groups.apply(survey.state()).forEach(group -> undecided.addAll(survey.undecided(group)));
            if (undecided.isEmpty()) {
                return survey;
            }
            if (System.nanoTime() - start > DECISION_LIMIT.toNanos()) {
                throw ErrorCode.UNAVAILABLE.error(
                        "nothing was changed, since nodes ",
                        undecided,
                        " may still have intact replicas, which are not open. See the cluster's health, and try again. ",
                        "To go on without those nodes, stop them first");
            }
            Thread.sleep(SURVEY_EVERY);
        }
    }

    static void lookAgainOnConflict(long startNanos, BlockingAction action)
            throws InterruptedException, ExecutionException {
        while (true) {
            try {
                action.run();
                return;
            } catch (ExecutionException | CutlineException e) {
                if (CutlineException.of(e).code() != ErrorCode.VERSION_CONFLICT
                        || BootClock.nanoTime() - startNanos > DECISION_LIMIT.toNanos()) {
                    throw e;
                }
            }
            Thread.sleep(SURVEY_EVERY);
        }
    }
}
