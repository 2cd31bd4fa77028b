package io.cutline.cluster.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.LogLineage;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptTestimonyTest {
    private static final UUID GROUP = new UUID(0, 1);
    private static final WitnessedEntry ENTRY = new WitnessedEntry(0, new LogLineage.Mark(2, -5, 7));

    private final Simulation sim = new Simulation(1);
    private final Witness witness = new Witness();

    @TempDir
    Path folder;

    private KeptTestimony start(Witness own) {
        return new KeptTestimony(own, folder.resolve("witnessed"), sim.start("node"));
    }

    private Testimony afterRestart() {
        Witness next = new Witness();
        start(next);
        return next.testify();
    }

    @Test
    void aCleanStopKeepsAllThatWasSeen() {
        KeptTestimony kept = start(witness);
        witness.saw(GROUP, ENTRY);
        kept.close();
        assertThat(afterRestart().about(GROUP)).containsExactly(ENTRY);
    }

    @Test
    void aKillKeepsWhatIsHalfASecondOldEvenIfTheMetadataHasIt() {
        start(witness);
        sim.run(Duration.ofMillis(1));
        witness.saw(GROUP, ENTRY);
        witness.noteStored(witness.testify());
        sim.run(Duration.ofMillis(600));
        assertThat(afterRestart().about(GROUP)).containsExactly(ENTRY);
    }

    @Test
    void aDamagedFileAccusesNobody() throws IOException {
        Files.writeString(folder.resolve("witnessed"), "rot");
        assertThat(afterRestart()).isEqualTo(Testimony.NONE);
    }

    @Test
    void anOnlyVotersEntryOutlastsAKillAsSoonAsItIsConfirmed() {
        KeptTestimony kept = start(witness);
        sim.run(Duration.ofMillis(1));
        CompletableFuture<?> confirmed = kept.keep(GROUP, ENTRY);
        sim.runUntil(confirmed::isDone, Duration.ofMillis(1));

        assertThat(confirmed).isCompleted();
        assertThat(afterRestart().about(GROUP)).containsExactly(ENTRY);
    }

    @Test
    void aDiskThatFailsConfirmsNothing() throws IOException {
        Files.createDirectories(folder.resolve("witnessed-lately/in the way"));
        CompletableFuture<?> confirmed = start(witness).keep(GROUP, ENTRY);
        sim.run(Duration.ofMillis(1));

        assertThat(confirmed).isCompletedExceptionally();
    }
}
