package io.cutline.view;

import io.cutline.core.memory.Memory;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.coordinator.JoinService;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** An engine that answers repeated queries from what their owners keep, and is the owner of some. */
public final class ReusingEngine implements Engine, AutoCloseable {
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(2);

    final JoinService plain;
    final JoinService.Host host;
    final Owners owners;
    final Sightings sightings = new Sightings();
    private final ReuseSettings settings;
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
        owners = new Owners(host.catalog(), host.scheduler()::nanoTime, settings.owners());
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

    @Override
    public Memory newAccount() {
        return plain.newAccount();
    }

    @Override
    public void close() {
        owner.close();
    }
}
