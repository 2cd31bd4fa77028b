package io.cutline.harness.local;

import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A PostgreSQL server on this machine, to compare Cutline with. It has the C collation, fsync on, and no standby. Linux only. */
public final class LocalPostgres implements AutoCloseable {
    private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");
    private static final double TICKS_PER_SECOND = 100;

    /** For data that fits in memory, on an SSD. Compiling a short query costs more than it saves. */
    private static final String SETTINGS = "shared_buffers=4GB effective_cache_size=16GB work_mem=128MB"
            + " maintenance_work_mem=1GB random_page_cost=1.1 jit=off max_wal_size=4GB wal_compression=lz4"
            + " max_connections=1200 max_worker_processes=32 max_parallel_workers=24 max_parallel_maintenance_workers=4"
            + " autovacuum_naptime=10s autovacuum_vacuum_cost_limit=2000 timezone=UTC unix_socket_directories=";

    private final Path dir;
    private final boolean kept;
    private final int port;
    private final Thread onExit = new Thread(this::stop);

    /**
     * Starts the server. Root may not run one, so for root it runs as the user {@code postgres}, who must be able to reach the folder.
     *
     * @param folder kept afterwards, and used as it is if it holds a database; by default a temporary one
     * @param settings as {@code name=value}
     */
    public LocalPostgres(Optional<Path> folder, Optional<Integer> port, Optional<String> cores, List<String> settings)
            throws IOException {
        dir = folder.orElseGet(Folders::temporary).toAbsolutePath();
        kept = folder.isPresent();
        this.port = port.isPresent() ? port.get() : freePort();
        if (!Files.exists(dir.resolve("PG_VERSION"))) {
            Files.createDirectories(dir);
            if (isRoot()) {
                run(List.of("chown", "postgres", dir.toString()));
            }
            run(command("initdb", "--no-sync", "--locale=C", "--encoding=UTF8", "--auth=trust", "--username=postgres"));
        }
        String options = "-p " + this.port + " -c " + String.join(" -c ", SETTINGS.split(" "))
                + String.join("", settings.stream().map(each -> " -c " + each).toList());
        List<String> start = command("pg_ctl", "start", "-t", "600", "-l", dir + "/log", "-o", options);
        cores.ifPresent(list -> start.addAll(0, List.of("taskset", "-c", list)));
        run(start);
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    public Connection connect() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres");
    }

    /** Of all the server's processes since it started, those that have ended included. */
    public double cpuSeconds() {
        try {
            long pid = Long.parseLong(
                    Files.readAllLines(dir.resolve("postmaster.pid")).getFirst());
            ProcessHandle server = ProcessHandle.of(pid).orElseThrow();
            return Stream.concat(Stream.of(server), server.children())
                            .mapToLong(LocalPostgres::ticks)
                            .sum()
                    / TICKS_PER_SECOND;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The user and system time of a process and of the children that it has waited for: fields 14 to 17 in proc(5). */
    private static long ticks(ProcessHandle process) {
        try {
            String[] fields = Files.readString(Path.of("/proc/" + process.pid() + "/stat"))
                    .split(" ", -1);
            return IntStream.range(13, 17)
                    .mapToLong(i -> Long.parseLong(fields[i]))
                    .sum();
        } catch (IOException ended) {
            return 0;
        }
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(onExit);
        stop();
    }

    private void stop() {
        try {
            run(command("pg_ctl", "stop", "-t", "600", "-m", kept ? "fast" : "immediate"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (!kept) {
            Folders.delete(dir);
        }
    }

    private List<String> command(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
        command.addAll(List.of(locate(program), "-D", dir.toString()));
        command.addAll(List.of(arguments));
        return command;
    }

    /** Debian keeps the server's programs off the path. */
    private static String locate(String program) throws IOException {
        if (!Files.isDirectory(DEBIAN_VERSIONS)) {
            return program;
        }
        try (Stream<Path> versions = Files.list(DEBIAN_VERSIONS)) {
            return versions.map(version -> version.resolve("bin").resolve(program))
                    .filter(Files::exists)
                    .max(Comparator.naturalOrder())
                    .map(Path::toString)
                    .orElse(program);
        }
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }

    private static int freePort() throws IOException {
        try (var socket = new ServerSocket(0)) {
            return socket.getLocalPort();
        }
    }

    private void run(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }
}
