package io.cutline.cluster.meta;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.net.state.FormerNames;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lets a node that has just started judge patterns at earlier cuts, by the {@link FormerNames} of the metadata's voters. */
public final class NameInheritance {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Since(8)
    record Request() {}

    private static final Rpc<Request, FormerNames.Memory> ASK =
            Rpc.of("meta.formerNames", Rpc.Lane.QUERY, Request.class, FormerNames.Memory.class);

    private NameInheritance() {}

    /** If no voter answers, such patterns are refused. */
    public static void start(Transport transport, MetadataClient metadata) {
        FormerNames own = metadata.formerNames();
        transport.serve(ASK, (_, _) -> CompletableFuture.completedFuture(own.memory()));
        metadata.joined()
                .thenRun(() -> metadata.state().metadata().members().stream()
                        .filter(voter -> WireLevel.allows(8)
                                && !voter.equals(transport.self())
                                && !metadata.state().indices().isEmpty())
                        .forEach(voter -> transport
                                .call(voter, ASK, new Request(), TIMEOUT)
                                .thenAccept(own::inherit)));
    }
}
