package io.cutline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Creates numbered documents without pause, each sent once, and remembers which were acknowledged. */
final class Writers implements AutoCloseable {
    private static final int THREADS = 2;
    private static final int BULK = 50;

    private final RestClient rest;
    private final String index;
    private final AtomicLong sent = new AtomicLong();
    private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);
    private final List<Future<?>> runs;

    /** The node behind {@code rest} must stay up. */
    Writers(RestClient rest, String index) {
        this.rest = rest;
        this.index = index;
        runs = IntStream.range(0, THREADS)
                .<Future<?>>mapToObj(_ -> threads.submit(this::write))
                .toList();
    }

    private void write() {
        while (!threads.isShutdown()) {
            long first = sent.getAndAdd(BULK);
            String body = LongStream.range(first, first + BULK)
                    .mapToObj(
                            n -> "{\"create\":{\"_index\":\"%s\",\"_id\":\"%d\"}}\n{\"n\":%d}\n".formatted(index, n, n))
                    .collect(Collectors.joining());
            for (var item : rest.bulk(body).json().path("items")) {
                int status = item.at("/create/status").asInt();
                assertThat(status)
                        .as("a conflict means that a write was applied twice")
                        .isNotEqualTo(409);
                if (status == 201) {
                    acknowledged.add(Long.parseLong(item.at("/create/_id").asText()));
                }
            }
        }
    }

    void awaitProgress() {
        int before = acknowledged.size();
        await().atMost(Duration.ofMinutes(1)).until(() -> acknowledged.size() > before + 20 * BULK);
    }

    /** Stops, and checks that the count fits and that every acknowledged document of an even sample can be read. */
    long finishAndCount() throws InterruptedException, ExecutionException {
        close();
        for (Future<?> run : runs) {
            run.get();
        }
        long count = rest.get("/" + index + "/_count").require().path("count").asLong();
        assertThat(count).isBetween((long) acknowledged.size(), sent.get());
        long step = Math.max(1, sent.get() / 2000);
        assertThat(acknowledged.parallelStream()
                        .filter(n -> n % step == 0
                                && !rest.get("/" + index + "/_doc/" + n).ok()))
                .as("lost")
                .isEmpty();
        System.out.printf("%d sent, %d acknowledged, %d counted%n", sent.get(), acknowledged.size(), count);
        return count;
    }

    @Override
    public void close() {
        threads.close();
    }
}
