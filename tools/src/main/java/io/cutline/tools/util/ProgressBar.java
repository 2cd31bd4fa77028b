package io.cutline.tools.util;

import java.io.Console;
import java.util.Optional;

/** Redraws one line on a terminal. Elsewhere it prints a line at each quarter. Thread-safe. */
public final class ProgressBar {
    private static final int WIDTH = 40;

    private final long total;
    private final boolean terminal =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private int drawn;

    public ProgressBar(long total) {
        this.total = total;
    }

    public synchronized void show(long done) {
        int filled = (int) (done * WIDTH / Math.max(1, total));
        int step = terminal ? 1 : WIDTH / 4;
        if (filled / step <= drawn / step) {
            return;
        }
        drawn = filled;
        String end = terminal && done < total ? "\r" : System.lineSeparator();
        System.out.printf("  [%s%s] %,d of %,d%s", "#".repeat(filled), ".".repeat(WIDTH - filled), done, total, end);
        System.out.flush();
    }
}
