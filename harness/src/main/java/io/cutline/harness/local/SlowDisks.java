package io.cutline.harness.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;

/** Holds up a local node's syncs, through a small library that it is started with. Needs Linux and gcc. */
public final class SlowDisks {
    /** The limit is read again every few milliseconds, so that a call which hangs ends when the disk is mended. */
    private static final String SOURCE = """
            #include <stdio.h>
            #include <stdlib.h>
            #include <sys/syscall.h>
            #include <unistd.h>

            static long limit_millis(void) {
                long millis = 0;
                FILE *file = fopen(getenv("SYNC_DELAY_FILE"), "re");
                if (file) {
                    if (fscanf(file, "%ld", &millis) != 1) millis = 0;
                    fclose(file);
                }
                return millis;
            }

            static int late(long call, int fd) {
                for (long waited = 0; waited < limit_millis(); waited += 10) usleep(10000);
                return syscall(call, fd);
            }

            int fsync(int fd) { return late(SYS_fsync, fd); }
            int fdatasync(int fd) { return late(SYS_fdatasync, fd); }
            """;

    private final Path dir;
    private final Path library;

    SlowDisks(Path dir) {
        this.dir = dir;
        library = dir.resolve("slow-disk.so");
    }

    static boolean available() {
        try {
            new Processes().run("gcc", "--version");
            return System.getProperty("os.name").equals("Linux");
        } catch (IllegalStateException | UncheckedIOException _) {
            return false;
        }
    }

    /** Each sync of the node takes this much longer, those under way too. */
    public void delaySyncs(int node, Duration delay) {
        try {
            Path next = Files.writeString(dir.resolve("next.syncs"), String.valueOf(delay.toMillis()));
            Files.move(next, file(node), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds to a node's environment, which may name another library already. */
    void fit(int node, Map<String, String> environment) throws IOException {
        if (Files.notExists(library)) {
            Path source = Files.writeString(dir.resolve("slow-disk.c"), SOURCE);
            new Processes().run("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString());
        }
        environment.merge("LD_PRELOAD", library.toString(), (others, own) -> others + ":" + own);
        environment.put("SYNC_DELAY_FILE", file(node).toString());
    }

    private Path file(int node) {
        return dir.resolve("n" + node + ".syncs");
    }
}
