package io.cutline.view;

import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.coordinator.QueryEngine;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** An engine that answers repeated queries from what their owners keep, and is the owner of some. */
public final class ViewEngine implements Engine {
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(2);

    final QueryEngine plain;
    final QueryEngine.Host host;
    final ViewOwners owners;
    final RecentRuns sightings = new RecentRuns();
    final ViewSettings settings;
    private final ViewOwner owner;

    /** @param retain keeps some numbers readable on every replica for a good deal longer than it takes to be called again */
    public ViewEngine(
            QueryEngine plain,
            QueryEngine.Host host,
            ViewSettings settings,
            Consumer<Map<UUID, Cut.Numbers>> retain,
            MeterRegistry meters) {
        this.plain = plain;
        this.host = host;
        this.settings = settings;
        owners = new ViewOwners(host.catalog(), host.health(), settings.owners());
        owner = new ViewOwner(plain, host.scheduler(), settings, meters);
        host.transport().serve(ViewRequest.ASK, (_, repeat) -> owner.answer(repeat));
        host.scheduler().repeat(SWEEP_PAUSE, () -> retain.accept(owner.sweep()));
    }

    /** A query that says how its keys should travel is meant to be seen running. */
    @Override
    public Execution start(Query query) {
        boolean reusable = query.cache()
                && query.dynamicFilterMode() == DynamicFilterMode.AUTO
                && !query.indices().isEmpty()
                && settings.memoryBytes() > 0;
        return reusable ? new ViewRun(this, query) : plain.start(query);
    }

    @Override
    public List<String> explain(Query query) {
        return plain.explain(query);
    }

    @Override
    public Admission admission() {
        return plain.admission();
    }

    @Override
    public Memory newAccount() {
        return plain.newAccount();
    }

    @Override
    public MemoryPool pool() {
        return plain.pool();
    }
}
