package io.cutline.harness.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Runs commands, and remembers every process that they leave running, so that all can be ended. Thread-safe. */
public final class Processes {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Duration DEATH = Duration.ofSeconds(20);

    private final Set<ProcessHandle> started = ConcurrentHashMap.newKeySet();

    /** The command line of {@code bin/cutline} in the checkout that the {@code cutline.home} property names. */
    public static List<String> cutline(String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("cutline.home", "."), "bin", "cutline")
                .toAbsolutePath()
                .toString());
        command.addAll(List.of(arguments));
        return command;
    }

    /** Makes a command run on some cores only. */
    static void pin(List<String> command, String cores) {
        command.addAll(0, List.of("taskset", "-c", cores));
    }

    /** Confines this JVM to some cores, such as {@code 24-31}. Needs {@code taskset}. */
    public static void pinSelf(String cores) {
        new Processes()
                .run(
                        "taskset",
                        "-a",
                        "-c",
                        "-p",
                        cores,
                        String.valueOf(ProcessHandle.current().pid()));
    }

    /** The cores that this process may use, as {@link #pinSelf} takes them. Only on Linux. */
    public static String ownCores() throws IOException {
        String field = "Cpus_allowed_list:";
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(field))
                .map(line -> line.substring(field.length()).strip())
                .findFirst()
                .orElseThrow();
    }

    /** False if there is no such process, or no {@code /proc}. The JDK reads only the first 4 kB of a command line. */
    static boolean hasArgument(long pid, String argument) {
        try {
            return Files.readString(Path.of("/proc/" + pid + "/cmdline")).contains('\0' + argument + '\0');
        } catch (IOException _) {
            return false;
        }
    }

    void run(String... command) {
        run(new ProcessBuilder(command));
    }

    /** Waits for a command, and throws with its output if it fails. */
    void run(ProcessBuilder command) {
        try {
            // A file and not a pipe, which the command's children would hold open.
            Path output = Files.createTempFile("cutline-", ".out");
            try {
                Process process = command.redirectErrorStream(true)
                        .redirectOutput(output.toFile())
                        .start();
                if (!succeeds(process)) {
                    throw new IllegalStateException(
                            String.join(" ", command.command()) + " failed:\n" + Files.readString(output));
                }
            } finally {
                Files.deleteIfExists(output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean succeeds(Process process) {
        started.add(process.toHandle());
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (process.isAlive() && System.nanoTime() < deadline) {
            // Noted while the parent lives: afterwards nothing ties them to us.
            process.descendants().forEach(started::add);
            LockSupport.parkNanos(POLL.toNanos());
        }
        return !process.isAlive() && process.exitValue() == 0;
    }

    /** Takes responsibility for a process that one of our commands started. */
    void adopt(long pid) {
        ProcessHandle.of(pid).ifPresent(started::add);
    }

    void kill(long pid) {
        kill(started.stream().filter(process -> process.pid() == pid).toList());
    }

    void killAll() {
        kill(started.stream()
                .filter(ProcessHandle::isAlive)
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .toList());
    }

    /** Sends SIGKILL to all at once, and returns when they have let go of their ports and files. */
    private static void kill(List<ProcessHandle> processes) {
        processes.forEach(ProcessHandle::destroyForcibly);
        awaitDeath(processes);
    }

    static void awaitDeath(List<ProcessHandle> processes) {
        long deadline = System.nanoTime() + DEATH.toNanos();
        while (processes.stream().anyMatch(ProcessHandle::isAlive) && System.nanoTime() < deadline) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
