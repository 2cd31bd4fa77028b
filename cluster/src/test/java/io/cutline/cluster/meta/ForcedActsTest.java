package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Access;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.Author;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Fences;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LastServed;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.Role;
import io.cutline.metadata.User;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The entries of the acts that wait for leases, in the orders in which a log may come to hold them. */
class ForcedActsTest {
    private static final List<String> HOSTS = List.of("a", "b", "c");
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, HOSTS, HOSTS);
    private static final IndexInfo INDEX =
            new IndexInfo("t", new UUID(0, 2), 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(GROUP));
    private static final List<String> ABSENT = List.of("b", "c");
    private static final Command.AcceptLoss LOSS =
            new Command.AcceptLoss("t", List.of(new GroupChange(GROUP, GROUP.rescuedOn(List.of("a")))), ABSENT);
    private static final Fences.Freeze FREEZE = new Fences.Freeze(new UUID(0, 3), "t", List.of(GROUP.id()), ABSENT);
    private static final long BEFORE_THE_LAPSE = NodeConfig.WRITE_LEASE.toNanos();
    private static final long AFTER_THE_LAPSE = Duration.ofSeconds(64).toNanos();

    private final Grants grants = new Grants(NodeConfig.WRITE_LEASE, 0, nanos -> nanos, OtherClocks.NONE);
    private ClusterState state =
            new ClusterState(1, Map.of("a", up("a"), "b", up("b"), "c", up("c")), Map.of("t", INDEX));

    @Test
    void aLossEndsItsFreeze() {
        freeze();
        assertThat(state.fences().isFrozen(GROUP.id())).isTrue();
        assertThat(state.requireIndex("t")).isEqualTo(INDEX);

        apply(LOSS.under(FREEZE));
        assertThat(state.fences().isFrozen(GROUP.id())).isFalse();
        assertThat(state.requireIndex("t").groupOf(0).members()).containsExactly("a");
    }

    @Test
    void aLossIsVoidIfANodeHasComeAndGoneSinceItsFreeze() {
        freeze();
        see(up("b"));
        assertThat(state.fences().isFrozen(GROUP.id())).isFalse();
        see(up("b").asDown());
        assertThatThrownBy(() -> apply(LOSS.under(FREEZE))).hasMessageContaining("may have taken writes");
    }

    @Test
    void aFreezeThatComesAfterANodesReturnIsRefused() {
        assertThatThrownBy(() -> apply(new Command.Freeze(FREEZE, LOSS))).hasMessageContaining("has returned");
    }

    @Test
    void theLeaderEndsAFreezeWhoseCommandHasDied() {
        freeze();
        assertThat(grants.due(state, 0)).isEmpty();
        apply(grants.due(state, AFTER_THE_LAPSE).orElseThrow());
        assertThat(state.fences()).isEqualTo(Fences.NONE.with(FREEZE));

        apply(grants.due(state, 2 * AFTER_THE_LAPSE).orElseThrow());
        assertThat(state.fences()).isEqualTo(Fences.NONE);
        assertThatThrownBy(() -> apply(LOSS.under(FREEZE))).hasMessageContaining("may have taken writes");
    }

    @Test
    void aVoterWhoseLeaseHasLapsedStillMakesAQuorumWithOneWhoseLeaseHasNot() {
        see(up("c").asDown());
        apply(new Command.EndLeases(state.fences().lapsing()));
        apply(new Command.DeleteIndex("t"));
        apply(new Command.ForgetNode("c"));
        hasClosed(up("a"));
        assertThatTheDeletionWaitsForTheLapse();
    }

    @Test
    void replacementsDoNotSpeakForPredecessorsThatAreAQuorumByThemselves() {
        List<NodeInfo> present = List.of(up("a"), at("b", "elsewhere"), at("c", "elsewhere"));
        apply(new Command.SeeNodes(present));
        apply(new Command.DeleteIndex("t"));
        present.forEach(this::hasClosed);
        assertThatTheDeletionWaitsForTheLapse();
    }

    /** It was sent while all was well, so it changes no group. But the next epoch would let the copy open. */
    @Test
    void aLateLossWithoutAFreezeIsRefusedWhileTheOriginalOfAnOnlyReplicaMayServe() {
        state = state.withIndex(INDEX.withGroups(List.of(GROUP.settledOn(List.of("a")))));
        ClusterState before = state;
        see(at("a", "elsewhere"));
        state = state.withLastServed(LastServed.between(before, state));
        var late = new Command.AcceptLoss("t", List.of(), List.of());
        assertThatThrownBy(() -> apply(late)).hasMessageContaining("may have taken writes");

        var freeze = new Fences.Freeze(FREEZE.id(), "t", FREEZE.groups(), List.of());
        apply(new Command.Freeze(freeze, late));
        apply(late.under(freeze));
        assertThat(state.requireIndex("t").epoch()).isEqualTo(1);
    }

    /** No later leader would know that it had one. */
    @Test
    void aProcessThatIsNotListedAsUpGetsNoLease() {
        see(up("b").asDown());
        assertThat(grants.grant(Holder.of(up("a")), 0, true, state).writes()).isEqualTo(NodeConfig.WRITE_LEASE);
        assertThat(List.of(up("b"), at("c", "elsewhere"), up("unlisted")))
                .allMatch(node -> grants.grant(Holder.of(node), 0, true, state).equals(Grants.Grant.NONE));
    }

    /** A voter that replays them must agree with one that has checkpointed them. */
    @Test
    void storedEntriesFromBeforeWriteLeasesRecordNone() {
        apply(new Command.SeeNodes(List.of(up("b").asDown()), false));
        apply(new Command.DeleteIndex("t"));
        apply(new Command.MarkForced(INDEX.uuid()));
        assertThat(state.fencing()).isEmpty();
        assertThat(state.deletions().get("t").forced()).isTrue();
        assertThat(state.deleted()).isEmpty();
    }

    @Test
    void afterALossOfMetadataAnyProcessMayHaveALease() {
        state = state.afterLossOfMetadata();
        state.nodes().values().forEach(this::hasClosed);
        var news = new MetadataCalls.News(state.version(), Optional.of(List.of("a")));
        assertThat(grants.writesGoBy(news, state, BEFORE_THE_LAPSE)).isFalse();
        assertThat(grants.writesGoBy(news, state, AFTER_THE_LAPSE)).isTrue();
    }

    @Test
    void afterALossOfMetadataAUserReturnsOnlyWhenAnAdministratorNamesIt() {
        User admin = new User("secret", Rights.ALL);
        Optional<Author> ana = Optional.of(new Author("ana", "secret"));
        state = state.withUsers(Map.of("ana", admin, "bob", admin)).afterLossOfMetadata();
        assertThatThrownBy(() -> apply(resume("ana", ana))).hasMessageContaining("suspended");

        apply(new Command.PutUser("bob", Optional.of("new"), Optional.of(Rights.NONE), Optional.empty()));
        apply(resume("ana", Optional.empty()));
        assertThat(state.users().get("ana")).isEqualTo(admin);
        assertThat(state.users().get("bob").suspended()).isTrue();

        apply(resume("bob", ana));
        assertThat(state.users().get("bob")).isEqualTo(new User("new", Rights.NONE));
    }

    /** The lost part may have revoked its rights, and one who is made a member later would get them back. */
    @Test
    void soDoTheRightsOfARole() {
        state = state.withRoles(Map.of("ops", new Role(Rights.ALL, Map.of()))).afterLossOfMetadata();
        User member = new User("secret", Rights.NONE, Set.of("ops"), false);
        state = new AccessChange.Grant("ops", Rights.ALL, false).applyTo(state);
        state = new AccessChange.PutRole("ops", AccessChange.Expect.EXISTING, Optional.empty(), Map.of())
                .applyTo(state);
        assertThat(Access.of(member, state.roles()).rights()).isEqualTo(Rights.NONE);

        apply(resume("ops", Optional.empty()));
        assertThat(Access.of(member, state.roles()).rights()).isEqualTo(Rights.ALL);
    }

    private static Command resume(String name, Optional<Author> by) {
        return new Command.ChangeAccess(List.of(new AccessChange.Resume(name)), by);
    }

    private void assertThatTheDeletionWaitsForTheLapse() {
        assertThat(grants.due(state, 0)).isEmpty();
        assertThat(grants.due(state, BEFORE_THE_LAPSE)).isEmpty();
        assertThat(grants.due(state, AFTER_THE_LAPSE)).contains(new Command.FinishDeletion(INDEX.uuid()));
    }

    private void hasClosed(NodeInfo node) {
        grants.asked(Holder.of(node), state.version(), Set.of(INDEX.uuid()));
    }

    private void freeze() {
        ABSENT.forEach(node -> see(up(node).asDown()));
        apply(new Command.Freeze(FREEZE, LOSS));
    }

    private void see(NodeInfo node) {
        apply(new Command.SeeNodes(List.of(node)));
    }

    private void apply(Command command) {
        state = command.applyTo(state).withVersion(state.version() + 1);
    }

    private static NodeInfo up(String name) {
        return at(name, "home");
    }

    private static NodeInfo at(String name, String site) {
        return new NodeInfo(name, name + "." + site + ":9300", "", "", "", true, false);
    }

    @Test
    void aLeaderWhoseClockStoodStillGrantsNothingUntilItIsConfirmedAgain() {
        long lostNanos = NodeConfig.WRITE_LEASE.toNanos();
        Grants woken = new Grants(NodeConfig.WRITE_LEASE, 0, nanos -> nanos, since -> since <= 5 ? lostNanos : 0);
        Holder holder = Holder.of(state.nodes().get("a"));
        woken.confirmed(1);

        assertThat(woken.grant(holder, 10, false, state)).isEqualTo(Grants.Grant.NONE);
        assertThat(woken.wasLatelyConfirmed(10)).isFalse();
        woken.confirmed(20);
        assertThat(woken.grant(holder, 20, true, state).queries()).isEqualTo(Lease.LENGTH);
    }
}
