package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/** A finished run of an outside program, with its two output streams merged. */
record Program(int exitCode, String output) {
    static final Path HOME = Path.of(System.getProperty("cutline.home"));

    static Program run(Map<String, String> environment, String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().putAll(environment);
        Process process = builder.start();
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Program(process.onExit().join().exitValue(), output);
    }

    static String ofJdk(String tool) {
        return Path.of(System.getProperty("java.home"), "bin", tool).toString();
    }

    /**
     * Fetches what the pom in that folder of {@code src/test} lists, and gives the class path. The JVMs that run tests take turns, since
     * neither Maven's downloads nor its copies are safe to make twice at once.
     */
    static synchronized String jarsOf(String folder) throws IOException {
        Path jars = HOME.resolve("acceptance/target").resolve(folder);
        String pom = HOME + "/acceptance/src/test/" + folder + "/pom.xml";
        try (var turns = FileChannel.open(
                        jars.resolveSibling("maven.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = turns.lock()) {
            // A second copy would rewrite the jars under a program that another test is running.
            Path copied = jars.resolve("copied");
            if (Files.exists(copied) && Files.mismatch(copied, Path.of(pom)) < 0) {
                return jars + "/*";
            }
            run(
                            Map.of(),
                            "mvn",
                            "-B",
                            "-q",
                            "-f",
                            pom,
                            "dependency:copy-dependencies",
                            "-Dmdep.prependGroupId",
                            "-DoutputDirectory=" + jars)
                    .require();
            Files.write(copied, Files.readAllBytes(Path.of(pom)));
        }
        return jars + "/*";
    }

    static boolean isInstalled(String name) throws IOException {
        return run(Map.of(), "sh", "-c", "command -v " + name).exitCode() == 0;
    }

    /** The output of a run that had to succeed. */
    String require() {
        assertThat(exitCode).as(output).isZero();
        return output;
    }
}
