package io.cutline.harness.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A peer's tables and queries. Its file has sections, each under a line {@code -- NAME:}, of statements that end a line with a semicolon. */
record Layout(Map<String, List<String>> sections) {
    private static final Pattern SECTION = Pattern.compile("(?ms)^-- ([a-z_]+):$(.*?)(?=^-- [a-z_]+:$|\\z)");

    static Layout read(Path file) throws IOException {
        Map<String, List<String>> sections = new HashMap<>();
        for (Matcher section = SECTION.matcher(Files.readString(file)); section.find(); ) {
            sections.put(
                    section.group(1),
                    Stream.of(section.group(2).replaceAll("(?m)^--.*", "").split("(?m);$"))
                            .map(String::strip)
                            .filter(statement -> !statement.isEmpty())
                            .toList());
        }
        return new Layout(sections);
    }

    /** Beside writes, a section {@code live_NAME} takes the place of {@code NAME}. */
    List<String> statements(String name, boolean isLive) {
        List<String> still = sections.getOrDefault(name, List.of());
        return isLive ? sections.getOrDefault("live_" + name, still) : still;
    }
}
