package io.cutline.harness.bench;

import io.cutline.harness.report.Recording;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.tools.client.Json;
import io.cutline.tools.util.Folders;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The folder in which benchmarks keep what they know of one cluster's data: the seed it was loaded from, every write
 * since, and the last recording of each of several generators. With it a later run needs no new load.
 */
record Records(Path folder) {
    private static final ObjectInputFilter RECORDINGS_ONLY =
            ObjectInputFilter.Config.createFilter("io.cutline.harness.**;java.lang.*;java.util.*;java.time.*;!*");

    private record Loaded(Profile profile, long seed) {}

    Path writeLogs() {
        return folder.resolve("write-logs");
    }

    /** Forgets the earlier data. */
    void noteLoad(Dataset data) throws IOException {
        Folders.delete(writeLogs());
        Files.createDirectories(folder);
        Files.writeString(loaded(), Json.write(new Loaded(data.profile(), data.seed())));
    }

    Dataset dataset() throws IOException {
        if (!Files.exists(loaded())) {
            throw new IOException(folder
                    + " has no record of a load: name the folder of the run that loaded the data with --records");
        }
        Loaded loaded = Json.MAPPER.readValue(loaded().toFile(), Loaded.class);
        return new Dataset(loaded.profile(), loaded.seed());
    }

    void save(int generator, Recording recording) throws IOException {
        try (var out =
                new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(recordingOf(generator))))) {
            out.writeObject(recording);
        }
    }

    Recording recording(int generator) throws IOException {
        try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(recordingOf(generator))))) {
            in.setObjectInputFilter(RECORDINGS_ONLY);
            return (Recording) in.readObject();
        } catch (ClassNotFoundException e) {
            throw new IOException("recorded by another version", e);
        }
    }

    private Path loaded() {
        return folder.resolve("loaded.json");
    }

    private Path recordingOf(int generator) {
        return folder.resolve("generator-" + generator + ".recording");
    }
}
