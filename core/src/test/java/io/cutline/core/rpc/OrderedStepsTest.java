package io.cutline.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OrderedStepsTest {
    private final OrderedSteps steps = new OrderedSteps(Runnable::run);
    private final List<String> begun = new ArrayList<>();

    private CompletableFuture<Void> neverEnding(String name) {
        begun.add(name);
        return new CompletableFuture<>();
    }

    @Test
    void aStepWaitsUntilTheOneBeforeItHasBegun() {
        CompletableFuture<String> slow = new CompletableFuture<>();
        var _ = steps.after(slow, this::neverEnding);
        var _ = steps.after(CompletableFuture.completedFuture("second"), this::neverEnding);
        assertThat(begun).isEmpty();
        slow.complete("first");
        assertThat(begun).containsExactly("first", "second");
    }

    @Test
    void aFailureHoldsUpNoOtherStep() {
        assertThat(steps.after(CompletableFuture.failedFuture(new IllegalStateException()), this::neverEnding))
                .isCompletedExceptionally();
        CompletableFuture<Void> thrown = steps.after(CompletableFuture.completedFuture("second"), _ -> {
            throw new IllegalStateException();
        });
        assertThat(thrown).isCompletedExceptionally();
        var _ = steps.after(CompletableFuture.completedFuture("third"), this::neverEnding);
        assertThat(begun).containsExactly("third");
    }
}
