package io.cutline.harness;

import io.cutline.harness.bench.BenchCommand;
import io.cutline.harness.demo.DemoCommand;
import io.cutline.harness.workload.Share;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that {@code bin/cutline} hands to the harness. */
@Command(
        name = "cutline",
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        sortOptions = false,
        subcommands = {BenchCommand.class, DemoCommand.class})
public final class Main {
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
                .registerConverter(Share.class, Share::parse);
    }
}
