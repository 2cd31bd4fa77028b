package io.cutline.harness.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused ranges of ports, below those that the system hands to outgoing connections. */
public final class Ports {
    private static final int LOWEST = 20_000;
    private static final int EPHEMERAL = 32_768;
    private static final int ATTEMPTS = 200;
    private static final int BLOCK = 100;

    /** The first port of each block that this process has taken, which keeps others off it while its nodes are down. */
    private static final Queue<ServerSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    private Ports() {}

    /** The first of {@code count} free ports. */
    public static int freeRange(int count) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int block = LOWEST + BLOCK * ThreadLocalRandom.current().nextInt((EPHEMERAL - LOWEST - count) / BLOCK);
            if (IntStream.rangeClosed(block + 1, block + count).allMatch(Ports::isFree) && claim(block)) {
                return block + 1;
            }
        }
        throw new IllegalStateException("found no " + count + " free ports in a row");
    }

    private static boolean claim(int port) {
        try {
            return CLAIMS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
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
