package io.cutline.server.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.access.Caller;
import io.cutline.core.data.Mapping;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetsTest {
    private static final IndexInfo NEW =
            new IndexInfo("logs-1", new UUID(1, 1), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of());

    private static final class Lagging implements Catalog {
        @Override
        public ClusterState state() {
            return new ClusterState(1, Map.of(), Map.of());
        }

        @Override
        public CompletableFuture<ClusterState> leased() {
            return CompletableFuture.completedFuture(state());
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(new ClusterState(2, Map.of(), Map.of(NEW.name(), NEW)));
        }
    }

    @ParameterizedTest
    @CsvSource({"logs-1, false", "logs-1, true", "logs-*, false"})
    void aNodeThatHasNotHeardOfTheOnlyIndexFindsIt(String names, boolean mayBeMissing) {
        Targets found =
                Targets.in(new Lagging(), state -> new Targets(names, mayBeMissing, Caller.UNRESTRICTED, state));
        assertThat(found.indices()).containsExactly(NEW);
    }
}
