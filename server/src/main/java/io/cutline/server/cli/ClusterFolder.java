package io.cutline.server.cli;

import io.cutline.server.http.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Option;

/** The folder of a local cluster: {@code cluster.json}, and a data folder and a log for each node. */
final class ClusterFolder {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
    Path dir;

    /** A change to the layout, which may start processes. */
    interface Change {
        Layout apply() throws IOException;
    }

    Path path() {
        return dir.toAbsolutePath().normalize();
    }

    boolean holdsCluster() {
        return Files.exists(file());
    }

    Layout read() throws IOException {
        if (!holdsCluster()) {
            throw new IOException("there is no cluster in " + path() + "; `cutline cluster start` makes one");
        }
        return Json.MAPPER.readValue(file().toFile(), Layout.class);
    }

    /** Commands take turns, so that none loses another's pid. Readers see the old file or the new. */
    Layout update(Change change) throws IOException {
        Files.createDirectories(path());
        try (FileChannel lock = FileChannel.open(
                        path().resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            Layout layout = change.apply();
            Path next = path().resolve("cluster.json.next");
            Files.writeString(
                    next,
                    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(layout) + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(next, file(), StandardCopyOption.ATOMIC_MOVE);
            return layout;
        }
    }

    private Path file() {
        return path().resolve("cluster.json");
    }
}
