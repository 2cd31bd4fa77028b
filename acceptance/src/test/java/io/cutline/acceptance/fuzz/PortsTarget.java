package io.cutline.acceptance.fuzz;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The same bytes, with no framing added, to each of a node's three ports: greetings, lengths, headers, chunks, frames. */
record PortsTarget(Victim victim) implements Target {
    /** The node may rightly wait for more, so silence proves nothing. A late error is blamed on a later input. */
    private static final int SILENCE_MILLIS = 2;

    @Override
    public void feed(byte[] input) throws IOException {
        for (InetSocketAddress port : List.of(victim.sql, victim.http, victim.transport)) {
            try (Socket socket = Victim.connect(port)) {
                socket.setSoTimeout(SILENCE_MILLIS);
                socket.getOutputStream().write(input);
                listen(socket);
            }
        }
        victim.exchange(victim.http, "GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1));
    }

    private static void listen(Socket socket) throws IOException {
        try {
            socket.getInputStream().readAllBytes();
        } catch (SocketTimeoutException | SocketException _) {
            // Waiting and hanging up are both fair answers.
        }
    }
}
