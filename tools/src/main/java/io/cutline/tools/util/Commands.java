package io.cutline.tools.util;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;

/** Runs a command line, and ends the process with its exit code. */
public final class Commands {
    private static final int FAILED = 4;

    private Commands() {}

    public static void runAndExit(CommandLine commands, String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(commands.setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Path.class, LocalPath::parse)
                .setExecutionExceptionHandler((thrown, _, _) -> explain(thrown))
                .execute(arguments));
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
