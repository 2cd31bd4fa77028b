package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the README's example word for word, so on the default ports. {@code DemoTest} runs its first command. */
class ReadmeTest {
    @Test
    void theExampleWithYourOwnDataWorks(@TempDir Path folder) throws IOException {
        needs(Program.isInstalled("psql") && Program.isInstalled("curl"), "psql and curl");
        needs(IntStream.of(5440, 9240, 9440).allMatch(ReadmeTest::isFree), "the default ports to be free");
        Matcher example = Pattern.compile("(?s)## With your own data.*?```sh\n(.*?)```")
                .matcher(Files.readString(Program.HOME.resolve("README.md")));
        assertThat(example.find()).isTrue();
        Path launcher = Files.createSymbolicLink(
                Files.createDirectory(folder.resolve("bin")).resolve("cutline"), Program.HOME.resolve("bin/cutline"));
        try {
            String output = Program.run(
                            Map.of("FOLDER", folder.toString(), "no_proxy", "localhost"),
                            "bash",
                            "-ec",
                            "cd \"$FOLDER\"\n" + example.group(1))
                    .require();
            assertThat(output).containsPattern("1 +\\| Moby Dick");
        } finally {
            Program.run(
                    Map.of(),
                    launcher.toString(),
                    "cluster",
                    "stop",
                    "--dir",
                    folder.resolve("data").toString());
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
