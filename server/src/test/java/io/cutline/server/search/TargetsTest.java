package io.cutline.server.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.access.Caller;
import io.cutline.core.data.Mapping;
import io.cutline.cut.Cut;
import io.cutline.net.state.AliasWrites;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.FormerNames;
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

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "logs-*; false",
                "logs-1; false",
                "logs-*,-logs-1; true",
                "logs-2; true",
                "logs-2*; true",
                "logs-2*,-old; false",
                "ol*; false",
                "other-*; true"
            })
    void namesHoldAtACutUnlessAChangeSinceGivesOtherIndices(String names, boolean holds) {
        IndexInfo second =
                new IndexInfo("logs-2", new UUID(2, 2), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of());
        ClusterState before =
                ClusterState.EMPTY.withIndex(NEW).withIndex(second).withVersion(1);
        ClusterState after = ClusterState.EMPTY
                .withIndex(second.withAliases(Map.of("old", AliasWrites.NEVER), 2))
                .withVersion(2);
        FormerNames former = new FormerNames();
        former.note(ClusterState.EMPTY, before);
        former.note(before, after);
        Targets targets = new Targets(names, true, Caller.UNRESTRICTED, after);

        assertThat(targets.wereNamedSoAt(new Cut(1, Map.of(), 1), former)).isEqualTo(holds);
        assertThat(targets.wereNamedSoAt(new Cut(2, Map.of(), 2), former)).isTrue();
    }
}
