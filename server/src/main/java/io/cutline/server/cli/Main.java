package io.cutline.server.cli;

import io.cutline.core.CutlineException;
import io.cutline.server.Build;
import io.cutline.server.rest.TimeValue;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line. */
@Command(
        name = "cutline",
        versionProvider = Build.class,
        description = "Exact SQL joins across sharded, continuously refreshing document indices.",
        subcommands = {
            ClusterCommand.class,
            NodeCommand.class,
            SecurityCommand.class,
            AdminCommand.class,
            SalvageCommand.class
        },
        footer = {
            "  demo      Starts a cluster with sample data, and runs the example join.",
            "  load      Loads a CSV, JSON or Parquet file into an index.",
            "  import    Copies an index from a running OpenSearch.",
            "  backup    Copies indices, at one cut, to a folder.",
            "  restore   Creates indices from a backup, and checks them.",
            "  bench     Runs the benchmark.",
            "  check     Checks the promises while nodes fail.",
            "  build     Builds now, and trains the JVM, so that first queries are faster.",
            "  archive   Builds build/cutline.tar.gz, which runs wherever there is a JDK."
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Shows the version, the commit, and the versions of what is sent and stored.")
    boolean version;

    private Main() {}

    public static void main(String[] args) {
        CommandLine line = new CommandLine(new Main())
                .registerConverter(Duration.class, text -> TimeValue.parse("the value", text))
                .setExecutionExceptionHandler(Main::report);
        System.exit(line.execute(args));
    }

    /** An operator's mistake gets one plain line. Anything else is a bug, and keeps its stack trace. */
    private static int report(Exception failure, CommandLine line, CommandLine.ParseResult parsed) throws Exception {
        if (failure instanceof IOException
                || failure instanceof IllegalArgumentException
                || failure instanceof CutlineException) {
            boolean bareFileName = failure instanceof java.nio.file.FileSystemException;
            line.getErr().println("cutline: " + (bareFileName ? failure.toString() : failure.getMessage()));
            return 1;
        }
        throw failure;
    }
}
