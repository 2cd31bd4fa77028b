package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Period;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * The faults that somebody else dealt, from a file with one line for each change: the time in milliseconds since 1970,
 * on this machine, and then {@code healthy}, or a fault's name with the number of its node if it hits only one.
 */
public final class FaultLog {
    private static final String HEALTHY = "healthy";

    private FaultLog() {}

    /** Each fault lasts until the next line, or else until now. */
    public static List<Period> read(Path file, Notebook notebook) throws IOException {
        long now = notebook.now();
        long wallMillis = System.currentTimeMillis();
        List<Period> periods = new ArrayList<>();
        long to = now;
        for (String line : Files.readAllLines(file).reversed()) {
            String[] words = line.strip().split("\\s+", -1);
            long from = now - TimeUnit.MILLISECONDS.toNanos(wallMillis - Long.parseLong(words[0]));
            if (!words[1].equals(HEALTHY)) {
                OptionalInt victim =
                        words.length > 2 ? OptionalInt.of(Integer.parseInt(words[2])) : OptionalInt.empty();
                periods.add(new Period(words[1], victim, from, to));
            }
            to = from;
        }
        return periods.reversed();
    }
}
