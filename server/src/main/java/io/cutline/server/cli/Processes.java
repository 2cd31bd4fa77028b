package io.cutline.server.cli;

import com.sun.management.OperatingSystemMXBean;
import io.cutline.server.cli.Layout.Member;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Starts, finds and stops the processes of a local cluster. */
final class Processes {
    private static final long MAX_DEFAULT_HEAP_MB = 3072;
    private static final long MIN_DEFAULT_HEAP_MB = 512;

    /** From here on the JVM would start twelve compiler threads, where it otherwise has at most four. */
    private static final int MANY_CORES = 16;

    private Processes() {}

    /**
     * Nodes that one command starts. Each waits for a line on its input, which comes once its pid has been written down. If the
     * command ends sooner so do they, since no later command could find them.
     */
    static final class Launch {
        private final List<Process> waiting = new ArrayList<>();

        Member start(Layout layout, Member node) throws IOException {
            waiting.add(Processes.start(layout, node));
            return node.withPid(waiting.getLast().pid());
        }

        void letGo() throws IOException {
            for (Process process : waiting) {
                try (OutputStream input = process.getOutputStream()) {
                    input.write('\n');
                }
            }
        }
    }

    /** Starts a node in the background. It goes through the launcher, which becomes the JVM and so keeps its pid. */
    private static Process start(Layout layout, Member node) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "nohup",
                        "sh",
                        "-c",
                        "read -r line && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("cutline.home"), "bin", "cutline")
                                .toString(),
                        "node",
                        "--name=" + node.name(),
                        "--data=" + node.data(),
                        "--seeds=" + String.join(",", layout.transports()),
                        "--seeds-kept-up",
                        "--transport-port=" + Address.parse(node.transport()).port(),
                        "--http-port=" + Address.parse(node.http()).port(),
                        "--sql-port=" + Address.parse(node.sql()).port(),
                        "--rebuild-after=" + layout.rebuildAfter())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(Path.of(node.log()).toFile()));
        Map<String, String> environment = builder.environment();
        environment.put("CUTLINE_NO_BUILD", "1");
        environment.put(Login.FOLDER_VARIABLE, Objects.requireNonNullElse(layout.security(), ""));
        environment.remove("CUTLINE_PASSWORD");
        if (layout.heap() != null) {
            environment.put("CUTLINE_HEAP", layout.heap());
        }
        environment.putIfAbsent("CUTLINE_HEAP", defaultHeap(layout.nodes().size()));
        environment.merge("CUTLINE_JAVA_OPTS", coreFlags(layout.nodes().size()), (given, ours) -> ours + " " + given);
        Files.writeString(
                Path.of(node.log()), NodeLog.START + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        return builder.start();
    }

    /** The node's process, if it runs. A pid may have passed to another program, so the command line must match too. */
    static Optional<ProcessHandle> find(Member node) {
        return ProcessHandle.of(node.pid())
                .filter(process -> commandLine(process).contains("--data=" + node.data() + " "));
    }

    /** On Linux the JDK reads only the first 4 kB, which the class path alone can fill. */
    private static String commandLine(ProcessHandle process) {
        try {
            byte[] arguments = Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline"));
            return new String(arguments, StandardCharsets.UTF_8).replace('\0', ' ');
        } catch (IOException _) {
            return process.info().commandLine().orElse("");
        }
    }

    /** Waits a little, since a process that has just been killed keeps its ports and locks while it dies. */
    static void requireStopped(Member node) throws IOException {
        if (!waitUntil(Duration.ofSeconds(5), () -> find(node).isEmpty())) {
            throw new IOException(node.name() + " is running already, as process " + node.pid());
        }
        for (String address : List.of(node.transport(), node.http(), node.sql())) {
            if (!waitUntil(Duration.ofSeconds(5), () -> isFree(Address.parse(address)))) {
                throw new IOException(address + ", which " + node.name()
                        + " needs, is in use; stop what uses it, or choose other ports with --base-port");
            }
        }
    }

    /** Asks the nodes to stop, and kills those that do not, such as a paused one. */
    static void stop(List<Member> nodes) throws IOException {
        BooleanSupplier allEnded =
                () -> nodes.stream().allMatch(node -> find(node).isEmpty());
        nodes.forEach(node -> find(node).ifPresent(ProcessHandle::destroy));
        if (!waitUntil(Duration.ofSeconds(20), allEnded)) {
            nodes.forEach(node -> find(node).ifPresent(ProcessHandle::destroyForcibly));
            if (!waitUntil(Duration.ofSeconds(20), allEnded)) {
                throw new IOException("some nodes are still running after being killed");
            }
        }
    }

    static boolean waitUntil(Duration patience, BooleanSupplier condition) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
        return true;
    }

    private static boolean isFree(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(java.net.InetAddress.getByName(address.host()), address.port()));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The nodes share half of the memory. The rest is for the page cache and the clients. */
    private static String defaultHeap(int nodes) {
        long memoryMb =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.clamp(memoryMb / 2 / nodes, MIN_DEFAULT_HEAP_MB, MAX_DEFAULT_HEAP_MB) + "m";
    }

    /**
     * Left alone, each node would take the whole machine. It gets twice its share, as the others are not always busy. Its compilers
     * get no more than their share, since all nodes are cold together (journal/first-joins.md).
     */
    private static String coreFlags(int nodes) {
        int machine = Runtime.getRuntime().availableProcessors();
        int cores = Math.clamp(2L * machine / nodes, 1, machine);
        String compilers =
                machine < MANY_CORES ? "" : " -XX:CICompilerCount=" + Math.clamp(3L * machine / (4L * nodes), 3, 12);
        return "-XX:ParallelGCThreads=" + Math.clamp(cores, 2, 8) + compilers + " -Dcutline.cores=" + cores;
    }
}
