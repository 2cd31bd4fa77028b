package io.cutline.harness.bench;

import io.cutline.harness.load.Loader;
import io.cutline.tools.client.Addresses;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One of many loaders, each beside its node. */
@Command(name = "fill", description = "Loads one node's shards of the indices that 'bench --create-only' made.")
final class FillCommand implements Callable<Integer> {
    private static final long REPORT_EVERY = 5_000_000;

    @Option(
            names = "--records",
            required = true,
            paramLabel = "DIR",
            description = "A copy of the folder that the creation left.")
    Path folder;

    @Option(
            names = "--node",
            paramLabel = "NAME",
            description = "That node. Without one, it only checks that all is loaded.")
    Optional<String> node;

    @Mixin
    Addresses addresses;

    @Override
    public Integer call() throws IOException {
        var records = new Records(folder);
        try (var router = new Router(addresses.nodes())) {
            var loader = new Loader(router, records.dataset());
            if (node.isEmpty()) {
                loader.requireFull();
                return 0;
            }
            long start = System.nanoTime();
            var most = new AtomicLong();
            loader.fillShardsOf(node.get(), records.leaders(), saved -> {
                if (most.getAndAccumulate(saved, Math::max) / REPORT_EVERY < saved / REPORT_EVERY) {
                    report(saved, start);
                }
            });
            report(most.get(), start);
        }
        return 0;
    }

    private static void report(long saved, long start) {
        System.out.printf("Loaded %,d documents in %.1f s%n", saved, (System.nanoTime() - start) / 1e9);
    }
}
