package io.cutline.harness.bench;

import io.cutline.harness.local.LocalPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The PostgreSQL server that a run starts. It gets the nodes' cores. */
final class PostgresOptions {
    @Option(
            names = "--postgres-dir",
            paramLabel = "DIR",
            description = "PostgreSQL's folder, which is kept with its tables (default: a temporary one).")
    Optional<Path> dir;

    @Option(names = "--postgres-port", paramLabel = "PORT", description = "Its port (default: a free one).")
    Optional<Integer> port;

    @Option(names = "--postgres-setting", paramLabel = "NAME=VALUE", description = "Overrides one of its settings.")
    List<String> settings = List.of();

    LocalPostgres start(Optional<String> cores, String... defaults) throws IOException {
        return new LocalPostgres(
                dir,
                port,
                cores,
                Stream.concat(Stream.of(defaults), settings.stream()).toList());
    }
}
