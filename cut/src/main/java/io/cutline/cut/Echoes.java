package io.cutline.cut;

import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.CutCalls.Answers;
import io.cutline.cut.CutCalls.Bracket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The answers that this node has for its parents in the tree. The reply to a beat waits a little for them, and any that come later go with
 * the next reply. So a late leader holds up no other, and costs no call. Runs only on the scheduler's thread.
 */
final class Echoes {
    private static final class Outbox {
        /** All that is said of one bracket travels as one, since the assembler goes over every group for each. */
        final Map<Bracket, List<Answers>> answers = new LinkedHashMap<>();

        final List<CompletableFuture<?>> awaited = new ArrayList<>();
        long usedNanos;
    }

    private final Scheduler scheduler;
    private final Map<String, Outbox> byParent = new HashMap<>();

    Echoes(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    private Outbox outbox(String parent) {
        long now = scheduler.nanoTime();
        byParent.values().removeIf(old -> now - old.usedNanos > CutCalls.ROUND_LIMIT.toNanos());
        Outbox outbox = byParent.computeIfAbsent(parent, _ -> new Outbox());
        outbox.usedNanos = now;
        return outbox;
    }

    /** They must hold for any instant within the bracket. */
    void add(String parent, Bracket bracket, Answers answers) {
        if (!answers.groups().isEmpty()) {
            outbox(parent)
                    .answers
                    .computeIfAbsent(bracket, _ -> new ArrayList<>())
                    .add(answers);
        }
    }

    /** Replies to that parent wait for this, as long as they may. */
    void await(String parent, CompletableFuture<?> source) {
        outbox(parent).awaited.add(source);
    }

    /** Gives what there is, once the children have replied and nothing is awaited, or when the time is up. */
    CompletableFuture<List<CutCalls.Answered>> collect(String parent, CompletableFuture<?> children, Duration limit) {
        Outbox outbox = outbox(parent);
        outbox.awaited.removeIf(CompletableFuture::isDone);
        if (outbox.awaited.isEmpty() && children.isDone()) {
            return CompletableFuture.completedFuture(drain(outbox));
        }
        CompletableFuture<Void> due = new CompletableFuture<>();
        Scheduler.Timer timer = scheduler.schedule(limit, () -> due.complete(null));
        CompletableFuture.allOf(children, CompletableFuture.allOf(outbox.awaited.toArray(CompletableFuture<?>[]::new)))
                .whenComplete((_, _) -> due.complete(null));
        return due.thenApplyAsync(
                _ -> {
                    timer.cancel();
                    return drain(outbox);
                },
                scheduler);
    }

    private static List<CutCalls.Answered> drain(Outbox outbox) {
        List<CutCalls.Answered> answered = outbox.answers.entrySet().stream()
                .map(each -> new CutCalls.Answered(each.getKey(), Answers.together(each.getValue())))
                .toList();
        outbox.answers.clear();
        return answered;
    }
}
