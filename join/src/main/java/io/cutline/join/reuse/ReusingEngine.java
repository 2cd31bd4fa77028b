package io.cutline.join.reuse;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.expr.value.Values;
import io.cutline.cut.Cut;
import io.cutline.join.Engine;
import io.cutline.join.Execution;
import io.cutline.join.JoinService;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** An engine that answers repeated queries from what their owners keep, and is the owner of some. */
public final class ReusingEngine implements Engine, AutoCloseable {
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(2);

    final JoinService plain;
    final JoinService.Host host;
    private final ReuseSettings settings;
    final Sightings sightings = new Sightings();
    private final Owner owner;

    /** @param retain keeps some numbers readable on every copy for a good deal longer than it takes to be called again */
    public ReusingEngine(
            JoinService plain,
            JoinService.Host host,
            ReuseSettings settings,
            Consumer<Map<UUID, Cut.Numbers>> retain,
            MeterRegistry meters) {
        this.plain = plain;
        this.host = host;
        this.settings = settings;
        owner = new Owner(plain, host.scheduler(), settings, meters);
        host.transport().serve(Repeat.ASK, (_, repeat) -> owner.answer(repeat));
        host.scheduler().repeat(SWEEP_PAUSE, () -> retain.accept(owner.sweep()));
    }

    /** A query that says how its keys should travel is meant to be seen running. */
    @Override
    public Execution start(Query query) {
        boolean reusable = query.cache()
                && query.keyTravel() == KeyTravel.AUTO
                && !query.indices().isEmpty()
                && settings.memoryBytes() > 0;
        return reusable ? new ReusingRun(this, query) : plain.start(query);
    }

    @Override
    public List<String> explain(Query query) {
        return plain.explain(query);
    }

    /**
     * One of the few nodes that follow the query's largest index. They are chosen by rendezvous hashing, so that a node's coming
     * or going moves few other nodes' answers.
     */
    String ownerOf(BoundQuery bound) {
        IndexInfo largest = Collections.max(
                bound.query().indices().values(),
                Comparator.comparingInt((IndexInfo index) -> index.settings().shards())
                        .thenComparing(IndexInfo::name));
        return host.catalog().state().nodes().values().stream()
                .filter(node -> node.up() && !node.draining())
                .map(NodeInfo::name)
                .sorted(byRank(largest.name().hashCode()))
                .limit(settings.owners())
                .min(byRank(bound.key().hashCode()))
                .orElse(host.transport().self());
    }

    private static Comparator<String> byRank(int hash) {
        return Comparator.comparingLong(node -> Values.mix(Values.mix(hash) + node.hashCode()));
    }

    @Override
    public void close() {
        owner.close();
    }
}
