package io.cutline.server.cli;

import io.cutline.cluster.data.ForgottenReplica;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.server.http.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Keeps the documents of a forgotten replica within an operator's reach. */
@Command(
        name = "salvage",
        description = {
            "Prints the documents of a replica in forgotten/ or deleted/, as the body of a bulk.",
            "It changes nothing, and the node may be running. Each action is a create, which overwrites no document.",
            "It exits with 1 if the replica is damaged, after printing what is sound."
        })
final class SalvageCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "As health names it, within the node's data folder.")
    Path folder;

    @Override
    public Integer call() throws IOException {
        DataFolder.replayAsItsNode(folder);
        List<String> flaws;
        // Not System.out, which would hide a full disk.
        try (Writer out = new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8)) {
            flaws = ForgottenReplica.read(folder, (id, source) -> {
                out.write(Json.MAPPER.writeValueAsString(Map.of("create", Map.of("_id", id))) + "\n");
                out.write(new String(source, StandardCharsets.UTF_8).replace('\n', ' ') + "\n");
            });
        }
        if (!flaws.isEmpty()) {
            throw new IOException("what was printed is not all that the replica held: " + String.join("; ", flaws));
        }
        return 0;
    }
}
