package io.cutline.harness.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused ranges of ports, apart from those that the system hands to outgoing connections. */
public final class Ports {
    private static final int LOWEST = 20_000;
    private static final int HIGHEST = 65_535;
    private static final Path OUTGOING_ON_LINUX = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    /** The lowest and the highest port of outgoing connections, where the system does not say. */
    private static final String USUALLY_OUTGOING = "32768 65535";

    private static final int ATTEMPTS = 200;
    private static final int BLOCK = 100;

    /** The first port of each block that this process has taken, which keeps others off it while its nodes are down. */
    private static final Map<Integer, ServerSocket> CLAIMS = new ConcurrentHashMap<>();

    private Ports() {}

    /** The first of {@code count} free ports. */
    public static int freeRange(int count) {
        List<Integer> blocks = blocksApartFrom(outgoing(), count);
        if (blocks.isEmpty()) {
            // Outgoing connections may take any port here, so a clash cannot be ruled out.
            blocks = blocksApartFrom(USUALLY_OUTGOING, count);
        }
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int block = blocks.get(ThreadLocalRandom.current().nextInt(blocks.size()));
            if (IntStream.rangeClosed(block + 1, block + count).allMatch(Ports::isFree) && claim(block)) {
                return block + 1;
            }
        }
        throw new IllegalStateException("found no " + count + " free ports in a row");
    }

    /** Gives back a range from {@link #freeRange}, since a machine has fewer than 200 blocks. */
    static void release(int first) {
        try {
            CLAIMS.remove(first - 1).close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first ports of the blocks that have {@code count} more after them, none of which is in the range. */
    static List<Integer> blocksApartFrom(String range, int count) {
        String[] ends = range.strip().split("\\s+", -1);
        int low = Integer.parseInt(ends[0]);
        int high = Integer.parseInt(ends[1]);
        return IntStream.iterate(LOWEST, block -> block + count <= HIGHEST, block -> block + BLOCK)
                .filter(block -> block + count < low || block > high)
                .boxed()
                .toList();
    }

    private static String outgoing() {
        try {
            return Files.readAllLines(OUTGOING_ON_LINUX).getFirst();
        } catch (IOException notLinux) {
            return USUALLY_OUTGOING;
        }
    }

    private static boolean claim(int port) {
        try {
            CLAIMS.put(port, new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
