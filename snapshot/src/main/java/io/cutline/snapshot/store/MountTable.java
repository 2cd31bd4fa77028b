package io.cutline.snapshot.store;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The lines of Linux's table of mounts, in the order of mounting. Other systems have none. */
record MountTable(List<String> lines) {
    private static final Path OF_PROCESS = Path.of("/proc/self/mounts");
    private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    /** The table abbreviates the second. */
    private static final List<String> ASK_EACH_TIME = List.of("lookupcache=none", "lookupcache=pos");

    private record Mount(String point, String type, List<String> options) {}

    static MountTable ofProcess() throws IOException {
        return new MountTable(
                Files.isReadable(OF_PROCESS)
                        ? new String(Files.readAllBytes(OF_PROCESS), StandardCharsets.UTF_8)
                                .lines()
                                .toList()
                        : List.of());
    }

    /** Why a file that another machine has just made in this folder may seem not to exist, if so. */
    Optional<String> describeCachingOfMissingNames(Path realPath) {
        // The last one hides those before it, even if they lie deeper.
        return lines.reversed().stream()
                .map(Splitter.on(' ')::splitToList)
                .filter(words -> words.size() > 3)
                .map(words -> new Mount(
                        unescape(words.get(1)), words.get(2), Splitter.on(',').splitToList(words.get(3))))
                .filter(mount -> (realPath + "/").startsWith(mount.point().replaceFirst("/?$", "/")))
                .findFirst()
                .filter(mount -> mount.type().matches("nfs4?")
                        && mount.options().stream().noneMatch(ASK_EACH_TIME::contains))
                .map(
                        mount -> "the NFS mount at " + mount.point()
                                + " remembers that a name is missing, which can cost a snapshot. Mount it with lookupcache=none");
    }

    private static String unescape(String word) {
        return ESCAPE.matcher(word)
                .replaceAll(octal -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal.group(1), 8))));
    }
}
