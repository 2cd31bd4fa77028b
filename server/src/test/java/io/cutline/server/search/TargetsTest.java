package io.cutline.server.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.cutline.core.access.Caller;
import io.cutline.core.data.Mapping;
import io.cutline.cut.Cut;
import io.cutline.cut.named.NamedLease;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TargetsTest {
    private static final IndexInfo NEW =
            new IndexInfo("logs-1", new UUID(1, 1), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of());

    private static final class Lagging implements MetadataView {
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

    @Test
    void anAliasPassesOverAMemberUntilItHasOpened() {
        IndexInfo opened = index("logs-2", "logs");
        IndexInfo opening = new IndexInfo(
                        opened.name(), opened.uuid(), 0, false, IndexSettings.DEFAULT, Mapping.EMPTY, List.of())
                .withAliases(opened.aliases(), 1);
        ClusterState state =
                ClusterState.EMPTY.withIndex(index("logs-1", "logs")).withIndex(opening);
        Cut cut = new Cut(1, Map.of(), 1);

        Targets targets = new Targets("logs", false, Caller.UNRESTRICTED, state);

        assertThat(targets.indices()).extracting(IndexInfo::name).containsExactly("logs-1");
        assertThat(targets.holdAt(cut, state)).isTrue();
        assertThat(targets.holdAt(cut, state.withIndex(opened))).isFalse();
    }

    private static IndexInfo index(String name, String... aliases) {
        return new IndexInfo(
                        name, new UUID(3, name.hashCode()), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of())
                .withAliases(Maps.toMap(List.of(aliases), _ -> AliasWrites.NEVER), 1);
    }

    /** The cut has the first two logs. {@code hold} is also on {@code mail}, and the third log is younger. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            logs-*       ; true  ; [logs-1, logs-2]
            logs-*,-hold ; true  ; [logs-2]
            hold,-mail   ; true  ; [logs-1]
            *            ; true  ; does not cover
            ho*          ; true  ; does not cover
            logs-1,-hold ; false ; has not kept
            logs-1,-gone ; false ; has not kept
            logs-1,logs-2,-logs-2 ; false ; [logs-1]
            """)
    void namesMeanAtANamedCutWhatTheyDidThen(String names, boolean keptNames, String outcome) {
        List<IndexInfo> logs = List.of(index("logs-1", "hold"), index("logs-2"));
        ClusterState then = ClusterState.EMPTY
                .withIndex(logs.getFirst())
                .withIndex(logs.getLast())
                .withIndex(index("mail", "hold"));
        var cut = new NamedCut(
                "then",
                new UUID(4, 4),
                NamedCut.Status.READY,
                1,
                1,
                0,
                logs.stream().map(log -> new NamedCut.Covered(log, List.of())).toList());
        ClusterState now = then.withIndex(index("logs-3"))
                .withNamedCuts(List.of(
                        keptNames
                                ? cut.withEveryIndex(
                                        Map.of("logs-1", List.of("hold"), "logs-2", List.of(), "mail", List.of("hold")))
                                : cut));
        Supplier<Targets> targets = () -> new Targets(names, false, Caller.UNRESTRICTED, now, "then");

        if (outcome.startsWith("[")) {
            assertThat(targets.get().indices().stream().map(IndexInfo::name).toList())
                    .hasToString(outcome);
        } else {
            assertThatThrownBy(targets::get).hasMessageContaining(outcome);
        }
    }

    /** The index may have shared the alias {@code hold} then. The cut would be the same if it had not. */
    @ParameterizedTest
    @CsvSource({"ho*", "hold"})
    void anEarlierBuildsCutRefusesWhatMayHaveMatchedASharedAliasThatIsGone(String name) {
        IndexInfo log = index("logs-1");
        var cut = new NamedCut(
                "then", new UUID(4, 4), NamedCut.Status.READY, 1, 1, 0, List.of(new NamedCut.Covered(log, List.of())));
        ClusterState now = ClusterState.EMPTY.withIndex(log).withNamedCuts(List.of(cut));

        assertThatThrownBy(() -> new Targets(name, true, Caller.UNRESTRICTED, now, "then"))
                .hasMessageContaining("has not kept");
    }

    @ParameterizedTest
    @CsvSource({"logs-*, true", "mail*, false"})
    void aRestartedNodeJudgesAnEarlierCutByAPeersMemory(String names, boolean holds) {
        ClusterState after = ClusterState.EMPTY.withIndex(NEW).withVersion(2);
        ClusterState before = after.withIndex(index("mail")).withVersion(1);
        FormerNames peer = new FormerNames();
        peer.note(ClusterState.EMPTY, before);
        peer.note(before, after);
        FormerNames restarted = new FormerNames();
        restarted.note(ClusterState.EMPTY, after);

        restarted.inherit(peer.memory());

        assertThat(new Targets(names, true, Caller.UNRESTRICTED, after)
                        .wereNamedSoAt(new Cut(1, Map.of(), 1), restarted))
                .isEqualTo(holds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatCameAndWentUnseenIsNotTakenForNothing(boolean wasAnAlias) {
        ClusterState before = ClusterState.EMPTY.withIndex(NEW).withVersion(1);
        ClusterState after =
                before.withIndex(NEW.withAliases(Map.of(), wasAnAlias ? 2 : 0)).withVersion(5);
        FormerNames former = new FormerNames();
        former.note(ClusterState.EMPTY, before);
        former.note(before, after);
        var numbers = new Cut.Numbers(0, new long[1]);
        Cut between = new Cut(1, Map.of(wasAnAlias ? NEW.uuid() : new UUID(2, 2), numbers), 3);

        assertThat(new Targets("logs-*,-hold", true, Caller.UNRESTRICTED, after).wereNamedSoAt(between, former))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"live, true", "other, false"})
    void aNamedCutVouchesForNamesAtItsId(String aliasThen, boolean holds) {
        IndexInfo log = index("logs-1", "live");
        var named = new NamedCut(
                        "then",
                        new UUID(4, 4),
                        NamedCut.Status.READY,
                        1,
                        1,
                        0,
                        List.of(new NamedCut.Covered(log, List.of(aliasThen))))
                .withEveryIndex(Map.of("logs-1", List.of(aliasThen)));
        ClusterState now = ClusterState.EMPTY.withIndex(log).withNamedCuts(List.of(named));
        Cut cut = NamedLease.on(named, now, InstantSource.system()).cut();

        assertThat(new Targets("live", false, Caller.UNRESTRICTED, now).areNamedSoIn(cut, now))
                .isEqualTo(holds);
    }
}
