package io.cutline.harness;

import io.cutline.harness.bench.BenchCommand;
import io.cutline.harness.check.CheckCommand;
import io.cutline.harness.demo.DemoCommand;
import io.cutline.harness.files.BackupCommand;
import io.cutline.harness.files.LoadCommand;
import io.cutline.harness.files.RestoreCommand;
import io.cutline.harness.workload.Share;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that {@code bin/cutline} hands to the harness. */
@Command(
        name = "cutline",
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        sortOptions = false,
        subcommands = {
            BenchCommand.class,
            CheckCommand.class,
            DemoCommand.class,
            LoadCommand.class,
            BackupCommand.class,
            RestoreCommand.class
        })
public final class Main {
    private static final int FAILED = 4;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    private Main() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(commandLine().execute(arguments));
    }

    private static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Path.class, LocalPath::parse)
                .registerConverter(Share.class, Share::parse)
                .setExecutionExceptionHandler((thrown, _, _) -> explain(thrown));
    }

    /** Trouble with the cluster or the files gets one line. Anything else is a bug, and gets its stack trace. */
    private static int explain(Exception thrown) throws Exception {
        Throwable cause = thrown;
        while (cause instanceof CompletionException) {
            cause = cause.getCause();
        }
        if (cause instanceof IllegalStateException
                || cause instanceof IOException
                || cause instanceof SQLException
                || cause instanceof UncheckedIOException) {
            boolean bareFileName = cause instanceof FileSystemException;
            System.err.println("cutline: " + (bareFileName ? cause.toString() : cause.getMessage()));
            return FAILED;
        }
        throw thrown;
    }
}
