package io.cutline.harness.check;

import io.cutline.harness.check.faults.Fault;
import io.cutline.harness.check.faults.Nemesis;
import io.cutline.harness.check.faults.Step;
import io.cutline.harness.check.judge.Findings;
import io.cutline.harness.check.probe.Extra;
import io.cutline.harness.check.probe.Reshapes;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.local.Rig;
import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks the promises under faults. Exits with 1 if any is broken. */
@Command(
        name = "check",
        description =
                "Deals faults under load, and judges what clients see against each promise. See docs/promises.md.")
public final class CheckCommand implements Callable<Integer> {
    @Option(
            names = "--seed",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "Decides the data, the traffic and the faults' order and aim (default: a new one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "NAME[:MS][@AIM]",
            showDefaultValue = Visibility.NEVER,
            completionCandidates = Step.Names.class,
            description =
                    "Deals these, in this order (default: all but the last five, shuffled): ${COMPLETION-CANDIDATES}.")
    List<String> faults = new ArrayList<>();

    @Option(names = "--rounds", paramLabel = "N", description = "How often to go through the faults.")
    int rounds = 1;

    @Option(
            names = "--fault-seconds",
            paramLabel = "SECONDS",
            description = "How long each fault is in force (default: 8, and 40 for the long ones).",
            showDefaultValue = Visibility.NEVER)
    Optional<Integer> faultSeconds;

    @Mixin
    LoadOptions load;

    @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start, 3 or more.")
    int nodes = 3;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Each node's heap.")
    String heap = "1g";

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the nodes' ports (default: a free range).")
    Optional<Integer> basePort;

    @Option(
            names = "-D",
            paramLabel = "NAME=VALUE",
            description = "A system property for the nodes, such as cutline.task_rows.")
    Map<String, String> properties = new LinkedHashMap<>();

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "A new folder for data and logs (default: a temporary one, kept only if a promise is broken).")
    Optional<Path> dir;

    @Mixin
    OutsideOptions outside;

    @Override
    public Integer call() throws IOException, SQLException {
        Findings findings = check();
        System.out.printf(
                "%n%s%n%nSeed %d: %s%n", findings, seed, findings.broken().isEmpty() ? "no violation" : "BROKEN");
        return findings.broken().isEmpty() ? 0 : 1;
    }

    private Findings check() throws IOException, SQLException {
        Path folder = dir.isPresent() ? Files.createDirectory(dir.get().toAbsolutePath()) : Folders.temporary();
        System.out.printf("Seed %d; files are in %s%n", seed, folder);
        Findings findings = outside.nodes().isEmpty()
                ? checkOwnCluster(folder)
                : new Run(outside.nodes(), load, seed, folder)
                        .under((notebook, awaitRecovery, _) -> outside.await(notebook, awaitRecovery));
        if (dir.isEmpty() && findings.broken().isEmpty()) {
            Folders.delete(folder);
        }
        return findings;
    }

    private Findings checkOwnCluster(Path folder) throws IOException, SQLException {
        if (nodes < 3) {
            throw new IllegalStateException("the promises are for three copies, so --nodes must be 3 or more");
        }
        var random = new Random(seed);
        List<Step> plan = plan(random);
        Set<Rig.Part> parts =
                plan.stream().flatMap(step -> step.fault().needs().stream()).collect(Collectors.toSet());
        if (load.extras.contains(Extra.SNAPSHOTS)) {
            properties.putIfAbsent("cutline.snapshot_root", folder.toString());
        }
        try (var rig = new Rig(new Rig.Settings(nodes, folder, basePort, heap, Optional.empty(), properties, parts))) {
            return new Run(rig.cluster().nodes(), load, seed, folder)
                    .under((notebook, awaitRecovery, readAllThrough) -> new Nemesis(
                                    rig, notebook, faultSeconds.map(Duration::ofSeconds), random, readAllThrough)
                            .deal(plan, () -> awaitMoment(rig, notebook), awaitRecovery));
        }
    }

    private void awaitMoment(Rig rig, Notebook notebook) {
        if (load.extras.contains(Extra.RESHAPES)) {
            Reshapes.awaitSeal(rig.cluster().rest(0), notebook);
        }
    }

    private List<Step> plan(RandomGenerator random) {
        List<String> names =
                faults.isEmpty() ? Fault.usual().stream().map(Fault::toString).toList() : faults;
        List<Step> round = new ArrayList<>(names.stream()
                .flatMap(Step::parse)
                .filter(step -> canDeal(step.fault()))
                .toList());
        List<Step> plan = new ArrayList<>();
        for (int i = 0; i < rounds; i++) {
            if (faults.isEmpty()) {
                Collections.shuffle(round, random);
            }
            plan.addAll(round);
        }
        if (plan.reversed().stream().skip(1).anyMatch(step -> step.fault() == Fault.ADD_NODE)) {
            throw new IllegalStateException(Fault.ADD_NODE + " can only be the last fault of a run");
        }
        return plan;
    }

    private boolean canDeal(Fault fault) {
        Optional<String> lack = nodes < fault.fewestNodes()
                ? Optional.of("--nodes " + fault.fewestNodes())
                : fault.needs().filter(part -> !part.available()).map(Rig.Part::needs);
        lack.ifPresent(what -> System.out.printf("Skipping %s, which needs %s%n", fault, what));
        return lack.isEmpty();
    }
}
