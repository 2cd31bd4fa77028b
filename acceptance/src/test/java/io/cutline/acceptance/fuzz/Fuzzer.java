package io.cutline.acceptance.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What Jazzer calls, by these names. */
public final class Fuzzer {
    private static Target target;

    private Fuzzer() {}

    /** Takes the target's name, the folder of its corpus, and an empty folder for the node. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        List<String> seeds = Target.corpus(arguments[0]);
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(arguments[1], "seed-" + i), Target.unescape(seeds.get(i)));
        }
        target = Target.named(arguments[0], () -> new Victim(Path.of(arguments[2])));
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        target.check(input);
    }
}
