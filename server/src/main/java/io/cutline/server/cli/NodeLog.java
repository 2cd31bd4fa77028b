package io.cutline.server.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Reads why a node ended. */
final class NodeLog {
    /** The line that goes before each process's output. */
    static final String START = "--- starting ---";

    private static final int LINES_SHOWN = 12;

    private NodeLog() {}

    /** The last lines of the node's last process. */
    static String lastWords(Path log) throws IOException {
        List<String> lines = new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
                .lines()
                .toList();
        int from = Math.max(lines.lastIndexOf(START) + 1, lines.size() - LINES_SHOWN);
        return lines.subList(from, lines.size()).stream()
                .map(line -> "  " + line)
                .collect(Collectors.joining("\n"));
    }
}
