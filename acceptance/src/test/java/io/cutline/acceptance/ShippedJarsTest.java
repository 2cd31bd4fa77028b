package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The jars that {@code bin/cutline} runs, and puts in its archive. */
class ShippedJarsTest {
    private static final Pattern PLANTED = Pattern.compile("(?i)planted_?bug|cutline.planted");

    @ParameterizedTest
    @ValueSource(strings = {"server", "harness"})
    void noneHoldsAPlantedBug(String module) throws IOException {
        Path builds = Path.of(System.getProperty("cutline.home"), "build");
        Path build = builds.resolve(
                Files.readString(builds.resolve(module + ".last")).strip());
        List<String> clean = new ArrayList<>();
        List<String> planted = new ArrayList<>();
        try (var jars = Files.newDirectoryStream(build, "cutline-*.jar")) {
            for (Path path : jars) {
                try (ZipFile jar = new ZipFile(path.toFile())) {
                    for (ZipEntry entry : Collections.list(jar.entries())) {
                        String text = new String(jar.getInputStream(entry).readAllBytes(), StandardCharsets.ISO_8859_1);
                        (PLANTED.matcher(text).find() ? planted : clean).add(entry.getName());
                    }
                }
            }
        }
        assertThat(clean).anyMatch(name -> name.endsWith("/Main.class"));
        assertThat(planted).isEmpty();
    }
}
