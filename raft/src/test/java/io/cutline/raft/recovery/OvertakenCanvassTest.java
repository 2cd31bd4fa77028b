package io.cutline.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Replica c hears a and b, whose logs are empty, and itself only once its own has changed. So that seems the best. */
class OvertakenCanvassTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    private final Simulation sim = new Simulation(1);
    private Machine.Position last = Machine.Position.NONE;
    private List<String> voters = MEMBERS;
    private Optional<String> leader = Optional.empty();

    private final LogView log = (LogView) Proxy.newProxyInstance(
            LogView.class.getClassLoader(),
            new Class<?>[] {LogView.class},
            (_, method, _) -> switch (method.getName()) {
                case "last" -> last;
                case "leader" -> leader;
                case "voters" -> new Voters(voters, List.of());
                case "wasEverTrusted" -> false;
                default -> 0L;
            });

    private final RecoveryGate gate = new RecoveryGate("c", false, log, sim.random()::nextLong);

    /** Gives what lets c's own report through. */
    private CompletableFuture<Void> beginCanvass() {
        RecoveryGate.Report empty = gate.report();
        for (String name : List.of("a", "b")) {
            sim.start(name).serve(RecoveryElection.REPORT, (_, _) -> CompletableFuture.completedFuture(empty));
        }

        SimNode c = sim.start("c");
        var election = new RecoveryElection(new UUID(0, 0), c, c, log, gate, new Admissions(log, gate));
        var appended = new CompletableFuture<Void>();
        c.serve(RecoveryElection.REPORT, (_, _) -> appended.thenApply(_ -> election.report()));
        c.serve(RecoveryElection.PROMISE, (_, _) -> new CompletableFuture<>());
        election.expect(new Roll(MEMBERS, MEMBERS, List.of()));
        election.start();
        sim.run(Duration.ofMillis(100));
        return appended;
    }

    /** Its promise would end its trust, and as the only voter it would have a leader, itself, and never hold another election. */
    @Test
    void aReplicaThatWasMeanwhileForcedToGoOnAloneDoesNotClaimAmongItsFormerVoters() {
        CompletableFuture<Void> forced = beginCanvass();
        last = new Machine.Position(1, 0);
        voters = List.of("c");
        gate.reset();
        forced.complete(null);
        sim.run(Duration.ofSeconds(1));

        assertThat(sim.takeCallCounts()).doesNotContainKey(RecoveryElection.PROMISE.name());
    }

    /** Its claim would take both followers from the leader, and leave the group without one for seconds. */
    @Test
    void aReplicaThatHasMeanwhileFoundALeaderClaimsOnlyOnceThatIsGone() {
        CompletableFuture<Void> appended = beginCanvass();
        last = new Machine.Position(1, 0);
        leader = Optional.of("a");
        appended.complete(null);
        sim.run(Duration.ofSeconds(1));

        assertThat(sim.takeCallCounts()).doesNotContainKey(RecoveryElection.PROMISE.name());

        leader = Optional.empty();
        sim.run(Duration.ofSeconds(1));

        assertThat(sim.takeCallCounts()).containsKey(RecoveryElection.PROMISE.name());
    }
}
