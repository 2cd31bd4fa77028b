package io.cutline.tools;

import io.cutline.tools.files.BackupCommand;
import io.cutline.tools.files.ImportCommand;
import io.cutline.tools.files.LoadCommand;
import io.cutline.tools.files.RestoreCommand;
import io.cutline.tools.util.Commands;
import java.time.ZoneOffset;
import java.util.TimeZone;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that {@code bin/cutline} hands to this module. */
@Command(
        name = "cutline",
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        sortOptions = false,
        subcommands = {LoadCommand.class, ImportCommand.class, BackupCommand.class, RestoreCommand.class})
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    private Main() {}

    public static void main(String[] arguments) {
        // JDBC gives times by way of the default zone, whose clocks may skip or repeat an hour.
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
        Commands.runAndExit(new CommandLine(new Main()), arguments);
    }
}
