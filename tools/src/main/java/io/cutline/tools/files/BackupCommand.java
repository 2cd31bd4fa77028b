package io.cutline.tools.files;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline backup}. */
@Command(
        name = "backup",
        description =
                "Copies indices to a new folder, all at one cut, which holds every write acknowledged before it began.")
public final class BackupCommand implements Callable<Integer> {
    private static final int ATTEMPTS_AT_A_CUT = 10;

    @Parameters(index = "0", paramLabel = "DIR", description = "The folder to make.")
    Path dir;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "INDEX", description = "The indices to copy.")
    Set<String> names;

    /**
     * Gains a backup by a user who may not read every index. It is off because the backup might lack templates and
     * views. Turn it on for such a user. See journal/bugs/n4-copies-that-lack-something-succeed.md.
     */
    @Option(names = "--readable-only", description = "Leaves out the templates and views that this user may not see.")
    boolean readableOnly;

    @Mixin
    NodeOptions options;

    @Override
    public Integer call() throws IOException, SQLException {
        if (!readableOnly && !Templates.areAllShown(options.node().rest())) {
            throw new IllegalStateException(
                    "this user may not read every index, and so may not see every template and view that belongs in the backup. "
                            + "Take it with read on *, or give --readable-only to leave those out");
        }
        for (Manifest.Index index : take().indices()) {
            System.out.printf(
                    "%s: %,d documents%n", index.name(), index.contents().documents());
        }
        System.out.println("Backed up to " + dir);
        return 0;
    }

    private Manifest take() throws IOException, SQLException {
        for (int attempt = 1; ; attempt++) {
            try (BackupWriter writer = new BackupWriter(dir);
                    CutReader reader = new CutReader(options.node())) {
                Manifest manifest = new BackupAttempt(options.node().rest(), names, reader, writer).copy();
                writer.finish(manifest);
                return manifest;
            } catch (BackupAttempt.NamesChanged e) {
                if (attempt == ATTEMPTS_AT_A_CUT) {
                    throw e;
                }
            }
        }
    }
}
