package io.cutline.server.drill;

import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.exec.coordinator.EngineSettings;
import io.cutline.exec.coordinator.QueryEngine;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.session.SqlService;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One run of {@link Exercises}, through two engines that share the {@link Shelves}. */
public final class Drill {
    /** One at a time, they would spend the load waiting for a core at each hand-off between threads. */
    private static final int QUERIES_AT_ONCE = 20;

    private Drill() {}

    /**
     * Asks queries until it has asked {@code most} or {@code enough} says so, and gives how many it asked.
     *
     * @param folder for its files. It is deleted afterwards
     */
    public static int run(Path folder, int most, BooleanSupplier enough) throws IOException {
        RandomGenerator random = new SplittableRandom(1);
        Map<String, Loopback> network = new ConcurrentHashMap<>();
        try (Shelves shelves = new Shelves(folder, random);
                ThreadScheduler thread = new ThreadScheduler("drill");
                QueryEngine first = engine(Shelves.NODES.getFirst(), shelves, network, thread, folder);
                QueryEngine _ = engine(Shelves.NODES.getLast(), shelves, network, thread, folder);
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            Sessions sessions = new SqlService(shelves, shelves, first, thread, InstantSource.system());
            shelves.fill();
            Exercises exercises = new Exercises(random);
            int asked = 0;
            for (; asked < most && !enough.getAsBoolean(); asked += QUERIES_AT_ONCE) {
                shelves.churn();
                Stream.generate(exercises::next)
                        .limit(QUERIES_AT_ONCE)
                        .map(exercise -> CompletableFuture.runAsync(() -> ask(sessions, exercise), clients))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            return asked;
        }
    }

    private static QueryEngine engine(
            String node, Shelves shelves, Map<String, Loopback> network, ThreadScheduler thread, Path folder) {
        network.put(node, new Loopback(node, network, thread));
        return new QueryEngine(
                new QueryEngine.Host(
                        network.get(node),
                        thread,
                        shelves,
                        shelves.heldBy(node),
                        shelves.store(),
                        folder.resolve(node)),
                EngineSettings.fromSystem(),
                new SimpleMeterRegistry());
    }

    private static void ask(Sessions sessions, Exercises.Exercise exercise) {
        try (Session session = sessions.open(Map.of());
                Result result = session.execute(session.prepare(exercise.sql(), List.of()), exercise.values())) {
            while (result.next().isPresent()) {}
        }
    }
}
