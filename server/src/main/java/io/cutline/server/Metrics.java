package io.cutline.server;

import com.google.common.base.Suppliers;
import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.NodeConfig;
import io.cutline.metadata.Health;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A node's metrics, in Prometheus's format. Each layer registers its own, and {@code metrics.properties} says what they mean. */
final class Metrics {
    /** Asking every node is dear, so scrapes that come close together share one answer. */
    private static final Duration HEALTH_KEPT = Duration.ofSeconds(2);

    /** Less than the 10 s for which Prometheus waits, and more than it takes to give up on a leader and a silent node. */
    private static final Duration HEALTH_PATIENCE = Duration.ofSeconds(8);

    /** The library's names that break Prometheus's rules. */
    private static final Map<String, String> RENAMED =
            Map.of("system.cpu.count", "system.cpus", "jvm.buffer.count", "jvm.buffer");

    private final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private Runnable beforeScrape = () -> {};

    Metrics() throws IOException {
        Properties help = new Properties();
        try (InputStream in = Metrics.class.getResourceAsStream("/metrics.properties")) {
            help.load(in);
        }
        meters.config()
                .meterFilter(new MeterFilter() {
                    @Override
                    public Meter.Id map(Meter.Id id) {
                        return new Meter.Id(
                                RENAMED.getOrDefault(id.getName(), id.getName()),
                                Tags.of(id.getTagsAsIterable()),
                                id.getBaseUnit(),
                                help.getProperty(id.getName(), id.getDescription()),
                                id.getType());
                    }
                })
                .meterFilter(MeterFilter.denyNameStartsWith("process.cpu.time"));
    }

    MeterRegistry registry() {
        return meters;
    }

    /** Adds those of the process, its disk and the cluster as a whole. */
    void watch(NodeConfig config, ClusterNode cluster) {
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmGcMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics())
                .forEach(binder -> binder.bindTo(meters));
        FunctionCounter.builder(
                        "process.cpu.seconds",
                        this,
                        _ -> ProcessHandle.current()
                                        .info()
                                        .totalCpuDuration()
                                        .orElse(Duration.ZERO)
                                        .toMillis()
                                / 1e3)
                .register(meters);
        File disk = config.data().toFile();
        Gauge.builder("cutline.disk.free.bytes", disk::getUsableSpace).register(meters);
        Gauge.builder("cutline.disk.size.bytes", disk::getTotalSpace).register(meters);
        for (boolean up : List.of(true, false)) {
            Gauge.builder(
                            "cutline.nodes",
                            () -> cluster.catalog().state().nodes().values().stream()
                                    .filter(node -> node.up() == up)
                                    .count())
                    .tag("state", up ? "up" : "down")
                    .register(meters);
        }
        watchHealth(config.name(), cluster);
    }

    /** Only the metadata's voters ask, or each scrape of a cluster would cost the square of its nodes. */
    private void watchHealth(String self, ClusterNode cluster) {
        MultiGauge status = MultiGauge.builder("cutline.health").register(meters);
        MultiGauge replicas = MultiGauge.builder("cutline.shard.replicas").register(meters);
        MultiGauge documents = MultiGauge.builder("cutline.index.documents").register(meters);
        Supplier<CompletableFuture<Optional<Health>>> asked = Suppliers.memoizeWithExpiration(
                () -> cluster.admin()
                        .health()
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty())
                        .completeOnTimeout(Optional.empty(), HEALTH_PATIENCE.toMillis(), TimeUnit.MILLISECONDS),
                HEALTH_KEPT);
        beforeScrape = () -> {
            boolean votes = cluster.catalog().state().metadata().members().contains(self);
            Optional<Health> health = votes && cluster.isInTouch() ? asked.get().join() : Optional.empty();
            List<Health.Replica> all = health.map(Health::replicas).orElse(List.of());
            Health.Status now = health.map(Health::status).orElse(Health.Status.RED);
            show(status, "status", votes ? byLabel(Health.Status.values(), each -> each == now ? 1 : 0) : Map.of());
            show(
                    replicas,
                    "state",
                    health.isEmpty()
                            ? Map.of()
                            : byLabel(
                                    Health.ReplicaState.values(),
                                    state -> all.stream()
                                            .filter(replica -> replica.state() == state)
                                            .count()));
            show(documents, "index", health.map(Health::documents).orElse(Map.of()));
        };
    }

    private static <E extends Enum<E>> Map<String, Long> byLabel(E[] constants, ToLongFunction<E> value) {
        return Arrays.stream(constants)
                .collect(Collectors.toMap(each -> each.name().toLowerCase(Locale.ROOT), value::applyAsLong));
    }

    private static void show(MultiGauge gauge, String label, Map<String, Long> values) {
        gauge.register(
                values.entrySet().stream()
                        .map(entry -> MultiGauge.Row.of(Tags.of(label, entry.getKey()), entry.getValue()))
                        .toList(),
                true);
    }

    synchronized String scrape() {
        beforeScrape.run();
        return meters.scrape();
    }
}
