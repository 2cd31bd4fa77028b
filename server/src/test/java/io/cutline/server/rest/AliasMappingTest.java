package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class AliasMappingTest {
    private static List<String> changed(String... indices) {
        List<String> changed = new ArrayList<>();
        IndexEndpoints.changeInTurn(
                List.of(indices),
                index -> {
                    switch (index) {
                        case "gone" -> throw new CompletionException(ErrorCode.INDEX_NOT_FOUND.error("no index"));
                        case "going", "silent" ->
                            throw new CompletionException(ErrorCode.UNAVAILABLE.error("no leader"));
                        default -> changed.add(index);
                    }
                },
                "going"::equals);
        return changed;
    }

    @Test
    void anIndexThatIsDeletedMeanwhileIsPassedOver() {
        assertThat(changed("gone", "a", "going", "b", "gone")).containsExactly("a", "b");
    }

    @Test
    void anyOtherFailureIsReported() {
        assertThatThrownBy(() -> changed("a", "silent", "b")).hasMessageContaining("only the indices before [silent]");
        assertThatThrownBy(() -> changed("gone", "going")).hasMessageContaining("were deleted");
    }
}
