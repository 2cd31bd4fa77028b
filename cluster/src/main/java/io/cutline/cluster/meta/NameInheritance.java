package io.cutline.cluster.meta;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.NamedCut;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Lets a node that has just started judge patterns at earlier cuts, by the {@link FormerNames} of the metadata's voters. They tell it the ages of named cuts too. */
public final class NameInheritance {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Since(8)
    record Request() {}

    private static final Rpc<Request, FormerNames.Memory> ASK =
            Rpc.of("meta.formerNames", Rpc.Lane.QUERY, Request.class, FormerNames.Memory.class);

    /**
     * By pin, as {@link MetadataClient#listedFor}.
     *
     * @param areProved false from 09c368c4, which may count only from when it first saw a cut
     */
    @Since(8)
    record Ages(
            Map<UUID, Long> nanos,

            @Since(value = 9, early = true) @Added(tag = 0, skippable = true)
            boolean areProved) {
        Map<UUID, Long> proved() {
            return areProved ? nanos : Map.of();
        }
    }

    static final Rpc<Request, Ages> ASK_AGES = Rpc.of("meta.cutAges", Rpc.Lane.QUERY, Request.class, Ages.class);

    private NameInheritance() {}

    /** If no voter answers, such patterns are refused. */
    public static void start(Transport transport, Scheduler scheduler, MetadataClient metadata) {
        FormerNames own = metadata.formerNames();
        transport.serve(ASK, (_, _) -> CompletableFuture.completedFuture(own.memory()));
        transport.serve(ASK_AGES, (_, _) -> {
            Map<UUID, Long> known = new LinkedHashMap<>();
            for (NamedCut cut : metadata.state().namedCuts()) {
                metadata.listedFor(cut).ifPresent(age -> known.put(cut.pin(), age.toNanos()));
            }
            return CompletableFuture.completedFuture(new Ages(known, true));
        });
        metadata.joined()
                .thenRun(() -> metadata.state().metadata().members().stream()
                        .filter(voter -> !voter.equals(transport.self())
                                && !metadata.state().indices().isEmpty())
                        .forEach(voter -> {
                            long askedNanos = scheduler.nanoTime();
                            transport.call(voter, ASK, new Request(), TIMEOUT).thenAccept(own::inherit);
                            transport
                                    .call(voter, ASK_AGES, new Request(), TIMEOUT)
                                    .thenAccept(ages -> ages.proved()
                                            .forEach((pin, age) ->
                                                    metadata.cutSightings().inherit(pin, askedNanos - age)));
                        }));
    }
}
