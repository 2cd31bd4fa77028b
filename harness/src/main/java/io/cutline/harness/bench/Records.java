package io.cutline.harness.bench;

import com.fasterxml.jackson.core.type.TypeReference;
import io.cutline.harness.history.Answer;
import io.cutline.harness.history.Partial;
import io.cutline.harness.report.Recording;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Table;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The folder in which benchmarks keep what they know of one cluster's data: the seed it was loaded from, every write
 * since, and the last recording of each of several generators. With it a later run needs no new load.
 */
record Records(Path folder) {
    private static final ObjectInputFilter RECORDINGS_ONLY =
            ObjectInputFilter.Config.createFilter("io.cutline.harness.**;java.lang.*;java.util.*;java.time.*;!*");

    private static final String LEADERS = "leaders.json";
    private static final String PARTIALS = "partials";

    private record Loaded(Profile profile, long seed) {}

    Path writeLogs() {
        return folder.resolve("write-logs");
    }

    /** Forgets the earlier data. */
    void noteLoad(Dataset data) throws IOException {
        Folders.delete(writeLogs());
        Folders.delete(kept());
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

    /** @param leaders the node whose loader fills each shard */
    void noteLeaders(Map<Table, List<String>> leaders) throws IOException {
        Files.writeString(folder.resolve(LEADERS), Json.write(leaders));
    }

    Map<Table, List<String>> leaders() throws IOException {
        return Json.MAPPER.readValue(folder.resolve(LEADERS).toFile(), new TypeReference<>() {});
    }

    void save(int generator, Recording recording) throws IOException {
        write(recordingOf(generator), recording);
    }

    Recording recording(int generator) throws IOException {
        return (Recording) read(recordingOf(generator));
    }

    /** Adds to the answers that wait to be checked. */
    void keep(List<Answer> answers) throws IOException {
        write(Files.createDirectories(kept()).resolve(UUID.randomUUID().toString()), answers.toArray(Answer[]::new));
    }

    /** In the same order each time. */
    List<Answer> keptAnswers() throws IOException {
        List<Answer> answers = new ArrayList<>();
        try (Stream<Path> files = Files.list(kept())) {
            for (Path file : files.sorted().toList()) {
                answers.addAll(List.of((Answer[]) read(file)));
            }
        }
        return answers;
    }

    /** What one machine needs for its part of the check. */
    Records part(int number) {
        return new Records(folder.resolve("parts").resolve(String.valueOf(number)));
    }

    void save(List<Partial> partials) throws IOException {
        write(folder.resolve(PARTIALS), partials.toArray(Partial[]::new));
    }

    List<Partial> partials() throws IOException {
        return List.of((Partial[]) read(folder.resolve(PARTIALS)));
    }

    private static void write(Path file, Object value) throws IOException {
        try (var out = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
            out.writeObject(value);
        }
    }

    private static Object read(Path file) throws IOException {
        try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            in.setObjectInputFilter(RECORDINGS_ONLY);
            return in.readObject();
        } catch (ClassNotFoundException e) {
            throw new IOException("recorded by another version", e);
        }
    }

    private Path kept() {
        return folder.resolve("answers");
    }

    private Path loaded() {
        return folder.resolve("loaded.json");
    }

    private Path recordingOf(int generator) {
        return folder.resolve("generator-" + generator + ".recording");
    }
}
