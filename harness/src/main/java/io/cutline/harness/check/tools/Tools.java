package io.cutline.harness.check.tools;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.local.Processes;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Runs the real commands, each as a process, and judges the documents that they move. Not thread-safe: each client has its own. */
public final class Tools {
    static final Duration PATIENCE = Duration.ofMinutes(5);
    static final Duration BACK_OFF = Duration.ofMillis(300);

    private static final int FAILED = 4;
    private static final int ONE_IN_KILLED = 4;
    private static final int KILLED_WITHIN_MILLIS = 4_000;

    enum Outcome {
        COMPLETED,
        FAILED,
        KILLED
    }

    interface Client {
        void run() throws IOException;
    }

    private final List<Node> nodes;
    private final Notebook notebook;
    private final Path dir;
    private final RandomGenerator random;

    private Tools(List<Node> nodes, Notebook notebook, Path dir, RandomGenerator random) {
        this.nodes = nodes;
        this.notebook = notebook;
        this.dir = dir;
        this.random = random;
    }

    /** Makes the indices that they need. Each client runs until the notebook's clock is stopped, and then ends what it has begun. */
    public static List<Runnable> clients(List<Node> nodes, Notebook notebook, Path dir, SplittableRandom seeds) {
        var live = new LiveCopies(nodes.getFirst().rest());
        var loading = new Transfers(new Tools(nodes, notebook, dir, seeds.split()));
        var importing = new Transfers(new Tools(nodes, notebook, dir, seeds.split()));
        var writing = new Tools(nodes, notebook, dir, seeds.split());
        var copying = new Tools(nodes, notebook, dir, seeds.split());
        var backingUp = new Tools(nodes, notebook, dir, seeds.split());
        return List.of(
                repeat(notebook, loading::loadAndRestore),
                repeat(notebook, importing::importIndex),
                repeat(notebook, () -> live.write(writing)),
                repeat(notebook, () -> live.copy(copying)),
                repeat(notebook, () -> live.backUp(backingUp)));
    }

    private static Runnable repeat(Notebook notebook, Client client) {
        return () -> {
            try {
                while (!notebook.isOver()) {
                    client.run();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** The document with this number. Its escapes must survive every format on the way. */
    static String source(long number) {
        return "{\"token\":%d,\"pad\":\"%s\"}".formatted(number, ("é\\t\\\\\\\"," + number).repeat(10));
    }

    /** Says how these sources differ from one of each document from {@code from} up to, but not including, {@code to}. */
    static Optional<String> differences(List<String> sources, int from, int to) {
        BitSet seen = new BitSet();
        for (String source : sources) {
            int number = Json.parse(source).path("token").asInt(-1);
            if (number < from
                    || number >= to
                    || seen.get(number)
                    || !Json.parse(source).equals(Json.parse(source(number)))) {
                return Optional.of("%s does not belong among documents %d to %d, or is there twice"
                        .formatted(source, from, to - 1));
            }
            seen.set(number);
        }
        int missing = seen.nextClearBit(from);
        return missing < to ? Optional.of("document %d of %d is missing".formatted(missing, to)) : Optional.empty();
    }

    Node anyNode() {
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** The option that names one node, or as often two. */
    String someNodes() {
        return "--http=" + anyNode().http()
                + (random.nextBoolean() ? "," + anyNode().http() : "");
    }

    Path newPath(String prefix) {
        return dir.resolve(prefix + random.nextLong(Long.MAX_VALUE));
    }

    Notebook notebook() {
        return notebook;
    }

    /** Runs a command, and now and then kills it. Otherwise it must end in time, and if it fails, with a reason and not a stack trace. */
    Outcome run(String... arguments) throws IOException {
        Path log = newPath("tool-");
        var command = new ProcessBuilder(Processes.cutline(arguments));
        command.environment().put("CUTLINE_NO_BUILD", "1");
        command.environment().put("CUTLINE_TOOL_OPTS", "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1");
        Process process =
                command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        boolean toKill = random.nextInt(ONE_IN_KILLED) == 0;
        boolean ended = await(process, toKill ? Duration.ofMillis(random.nextInt(KILLED_WITHIN_MILLIS)) : PATIENCE);
        await(process.destroyForcibly(), PATIENCE);
        String output = Files.readString(log);
        Files.delete(log);
        if (ended && process.exitValue() == 0) {
            return Outcome.COMPLETED;
        } else if (toKill && !ended) {
            note("tools killed", Optional.empty());
            return Outcome.KILLED;
        }
        boolean explained = ended && process.exitValue() == FAILED && output.contains("cutline: ");
        note(
                "failures of " + arguments[0],
                Optional.of((ended ? "it ended with " + process.exitValue() : "it did not end") + ": " + output)
                        .filter(_ -> !explained));
        notebook.sleep(BACK_OFF);
        return Outcome.FAILED;
    }

    private static boolean await(Process process, Duration limit) {
        try {
            return process.waitFor(limit);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    /** Backs up through any node, and gives the folder if there is one. A backup that fails must leave nothing. */
    Optional<Path> backUp(String... indices) throws IOException {
        Path parent = Files.createDirectory(newPath("backups-"));
        Path folder = parent.resolve("backup");
        Node node = anyNode();
        List<String> arguments =
                new ArrayList<>(List.of("backup", "--http=" + node.http(), "--sql=" + node.sql(), folder.toString()));
        arguments.addAll(List.of(indices));
        Outcome outcome = run(arguments.toArray(String[]::new));
        if (outcome == Outcome.FAILED) {
            try (var left = Files.list(parent)) {
                note("folders of failed backups", left.findAny().map(path -> path + " was left"));
            }
        } else if (outcome == Outcome.COMPLETED || Files.exists(folder)) {
            return Optional.of(folder);
        }
        Folders.delete(parent);
        return Optional.empty();
    }

    void note(String unit, Optional<String> violation) {
        notebook.add(new Event.Trial(
                Promise.TOOLS,
                unit,
                1,
                violation.map(text -> "%s, at %s: %s".formatted(unit, Span.seconds(notebook.now()), text)).stream()
                        .toList()));
    }
}
