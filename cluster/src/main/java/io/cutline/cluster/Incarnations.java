package io.cutline.cluster;

import com.google.common.hash.Hashing;
import io.cutline.metadata.Incarnation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;

/** Finds this process's {@link Incarnation}. Only Linux names its boots and networks. Elsewhere the address that is bound must do. */
final class Incarnations {
    private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Path NETWORK = Path.of("/proc/self/ns/net");

    private Incarnations() {}

    /** For a process that listens on this address, and holds the lock on this file. */
    static Incarnation of(InetSocketAddress bound, Path lockFile) throws IOException {
        String boot = Files.isReadable(BOOT) ? Files.readAllLines(BOOT).getFirst() : "";
        String network =
                Files.isReadable(NETWORK) ? Files.readSymbolicLink(NETWORK).toString() : "";
        BasicFileAttributes file = Files.readAttributes(lockFile, BasicFileAttributes.class);
        // On another volume a process is no mere restart, whatever else it shares with the last.
        List<String> volume = Volumes.namesOf(lockFile);
        return new Incarnation(
                hash(volume, boot, network, bound.getAddress().getHostAddress(), bound.getPort()),
                hash(volume, boot, file.fileKey()),
                hash(
                        volume,
                        Files.getAttribute(lockFile, "unix:ino"),
                        file.creationTime().toInstant().getEpochSecond()));
    }

    private static long hash(Object... parts) {
        return Hashing.sha256().hashUnencodedChars(Arrays.toString(parts)).asLong();
    }
}
