package io.cutline.harness;

import io.cutline.harness.bench.BenchCommand;
import io.cutline.harness.check.CheckCommand;
import io.cutline.harness.demo.DemoCommand;
import io.cutline.harness.train.TrainCommand;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Share;
import io.cutline.tools.util.Commands;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that {@code bin/cutline} hands to the harness. */
@Command(
        name = "cutline",
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        sortOptions = false,
        subcommands = {BenchCommand.class, CheckCommand.class, DemoCommand.class, TrainCommand.class})
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    private Main() {}

    public static void main(String[] arguments) {
        Commands.runAndExit(
                new CommandLine(new Main())
                        .registerConverter(Share.class, Share::parse)
                        .registerConverter(Profile.class, Profile::parse),
                arguments);
    }
}
