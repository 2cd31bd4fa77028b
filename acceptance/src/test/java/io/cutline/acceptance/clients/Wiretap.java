package io.cutline.acceptance.clients;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** A proxy that keeps every byte that passes, in both directions. */
final class Wiretap implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<ByteArrayOutputStream> streams = new CopyOnWriteArrayList<>();

    Wiretap(int port) throws IOException {
        Thread.startVirtualThread(() -> accept(port));
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    String heard() {
        return streams.stream()
                .map(bytes -> bytes.toString(StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void accept(int port) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Socket called = new Socket(InetAddress.getLoopbackAddress(), port);
                Thread.startVirtualThread(() -> copy(caller, called));
                Thread.startVirtualThread(() -> copy(called, caller));
            }
        } catch (IOException _) {
            // The tap has been closed.
        }
    }

    private void copy(Socket from, Socket to) {
        ByteArrayOutputStream kept = new ByteArrayOutputStream();
        streams.add(kept);
        byte[] bytes = new byte[1 << 16];
        try (from;
                to) {
            for (int count = from.getInputStream().read(bytes);
                    count > 0;
                    count = from.getInputStream().read(bytes)) {
                kept.write(bytes, 0, count);
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException _) {
            // The other direction has ended.
        }
    }
}
