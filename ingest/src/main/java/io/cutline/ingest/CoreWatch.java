package io.cutline.ingest;

import io.cutline.core.cpu.CoreUse;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the worst {@link CoreUse} among this node and those that hold the indices which it writes to. Each look asks the worst that it
 * knows of again, and a few others in turn, so it costs the same in a cluster of any size. Thread-safe.
 */
public final class CoreWatch implements WriterShares.Cores {
    static final Rpc<Ask, Use> USE = Rpc.of("ingest.coreUse", Rpc.Lane.WRITE, Ask.class, Use.class);

    private static final int OTHERS_PER_LOOK = 3;

    /** A node that has said nothing for this long holds nothing back. */
    private static final Duration WORD_LASTS = Duration.ofSeconds(1);

    @Since(9)
    record Ask() {}

    @Since(9)
    record Use(int percent) {}

    private record Word(double busy, long heardNanos) {}

    private final Transport transport;
    private final Scheduler clock;
    private final MetadataView catalog;
    private final DoubleSupplier own;
    private final Map<String, Word> words = new HashMap<>();
    private int turn;

    public CoreWatch(Transport transport, Scheduler clock, MetadataView catalog, DoubleSupplier own) {
        this.transport = transport;
        this.clock = clock;
        this.catalog = catalog;
        this.own = own;
        transport.serve(
                USE, (_, _) -> CompletableFuture.completedFuture(new Use((int) Math.ceil(100 * own.getAsDouble()))));
    }

    @Override
    public double busiest(Collection<String> indices) {
        if (WireLevel.allows(9)) {
            toAsk(indices)
                    .forEach(node ->
                            transport.call(node, USE, new Ask(), WORD_LASTS).thenAccept(use -> heard(node, use)));
        }
        return Math.max(own.getAsDouble(), worstHeard());
    }

    private synchronized List<String> toAsk(Collection<String> indices) {
        ClusterState state = catalog.state();
        TreeSet<String> hosts = new TreeSet<>();
        indices.forEach(name ->
                state.index(name).ifPresent(index -> index.groups().forEach(group -> hosts.addAll(group.readers()))));
        hosts.removeIf(node -> node.equals(transport.self()) || !state.isUp(node));
        words.keySet().retainAll(hosts);
        List<String> nodes = List.copyOf(hosts);
        int first = turn;
        turn = (turn + OTHERS_PER_LOOK) % Math.max(1, nodes.size());
        return Stream.concat(
                        words.keySet().stream().max(Comparator.comparingDouble(node -> words.get(node).busy)).stream(),
                        IntStream.range(0, Math.min(OTHERS_PER_LOOK, nodes.size()))
                                .mapToObj(step -> nodes.get((first + step) % nodes.size())))
                .distinct()
                .toList();
    }

    private synchronized void heard(String node, Use use) {
        words.put(node, new Word(use.percent / 100.0, clock.nanoTime()));
    }

    private synchronized double worstHeard() {
        words.values().removeIf(word -> clock.nanoTime() - word.heardNanos > WORD_LASTS.toNanos());
        return words.values().stream().mapToDouble(Word::busy).max().orElse(0);
    }
}
