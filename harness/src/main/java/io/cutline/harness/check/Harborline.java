package io.cutline.harness.check;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.history.Answer;
import io.cutline.harness.history.Digest;
import io.cutline.harness.history.History;
import io.cutline.harness.history.Replay;
import io.cutline.harness.history.Verdict;
import io.cutline.harness.history.WriteLog;
import io.cutline.harness.load.Loader;
import io.cutline.harness.load.QueryLoad;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.Sample;
import io.cutline.harness.load.WriteLoad;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.harness.workload.WriteMix;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The benchmark's bulks and joins as the load of a check. Their answers are judged by replay. */
final class Harborline {
    private static final int FETCH_ROWS = 50_000;

    private final Router router;
    private final Dataset data;
    private final Path logs;
    private final Notebook notebook;
    private final LoadOptions load;
    private final WriteLog log;
    private final WriteLoad writes;
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final Map<Shard, Long> highestAcknowledged = new ConcurrentHashMap<>();
    private final List<Contents> atLast = new ArrayList<>();

    private final List<Contents> meanwhile = new ArrayList<>();

    private record Contents(String query, Digest digest, Cut cut) {}

    /** Loads the data. */
    Harborline(Router router, LoadOptions load, long seed, Path logs, Notebook notebook) throws IOException {
        this.router = router;
        this.load = load;
        this.logs = logs;
        this.notebook = notebook;
        data = new Dataset(load.profile, seed);
        new Loader(router, data, load.termCap).load(2, _ -> {});
        log = new WriteLog(logs);
        writes = new WriteLoad(router, new WriteMix(data, Share.ALL, new SplittableRandom(seed)), new TimedHistory());
    }

    List<String> indices() {
        return data.profile().tables().stream().map(Table::index).toList();
    }

    void write(RandomGenerator random) {
        writes.run(
                notebook.clock(),
                Rate.of(load.writeRate),
                random,
                bulk -> notebook.add(new Event.Bulk(span(bulk), bulk.acknowledged(), bulk.ok())));
    }

    /** The clients that offer the joins. They connect now, since the first fault may come as soon as they run. */
    List<Runnable> analysts(RandomGenerator random) {
        return switch (load.cache) {
            case OFF -> List.of(analysts(false, 1, random));
            case ON -> List.of(analysts(true, 1, random));
            case BOTH -> {
                RandomGenerator other = new SplittableRandom(random.nextLong());
                yield List.of(analysts(false, 2, random), analysts(true, 2, other));
            }
        };
    }

    /** For one of some equal parts of the joins. */
    private Runnable analysts(boolean cache, int parts, RandomGenerator random) {
        QueryMix mix = cache ? new QueryMix(data).repeating(load.pool, random) : new QueryMix(data);
        Consumer<Sample.Join> note = join ->
                notebook.add(new Event.Join(span(join), join.cutAgeMillis(), Optional.ofNullable(join.error())));
        var queries =
                new QueryLoad(router, new QueryLoad.Settings(Math.ceilDiv(load.connections, parts), cache, false));
        return () -> {
            try (queries) {
                queries.run(
                        notebook.clock(),
                        Rate.of(load.joinRate / parts),
                        mix,
                        random,
                        new QueryLoad.Listener(note, answers::add));
            }
        };
    }

    /** Reads every document, once the load has ended. */
    void readAllAtLast() throws SQLException {
        readAll(0, atLast::add);
    }

    /** Reads every field of every document while the load runs, and so looks at what no join does. */
    void readAllThrough(int node) {
        new Sources(data, notebook).getSome(router.node(node).rest());
        long sent = notebook.now();
        try {
            readAll(node, meanwhile::add);
        } catch (SQLException e) {
            notebook.add(new Event.FailedRead(new Span(node, sent, notebook.now()), Event.Mode.LATEST, e.toString()));
        }
    }

    private void readAll(int node, Consumer<Contents> reader) throws SQLException {
        try (Connection connection = router.node(node).connect();
                Statement statement = connection.createStatement()) {
            connection.setNetworkTimeout(Runnable::run, (int) QueryLoad.SILENCE_LIMIT.toMillis());
            statement.execute("SET cutline.freshness = 'latest'; SET cutline.cache = off");
            statement.setFetchSize(FETCH_ROWS);
            connection.setAutoCommit(false);
            for (Table table : data.profile().tables()) {
                String fields = table.fields().stream().map(Table.Field::name).collect(Collectors.joining(", "));
                String query = "SELECT _id, " + fields + " FROM " + table.index();
                try (ResultSet rows = statement.executeQuery(query)) {
                    reader.accept(new Contents(query, Digest.of(rows, false), Cut.last(connection)));
                }
            }
        }
    }

    void noteCuts() {
        answers.stream()
                .map(Answer::seqNos)
                .distinct()
                .forEach(cut -> notebook.add(new Event.JoinCut(Position.parse(cut))));
    }

    /** Settles the writes in doubt, and compares the answers and the final contents with another engine's. */
    void replay() throws IOException, SQLException {
        writes.close();
        log.close();
        try (var replay = new Replay(data, logs)) {
            for (Contents contents : atLast) {
                judge(
                        contents,
                        replay.answer(contents.query(), false, contents.cut().seqNos()));
            }
            for (Contents contents : meanwhile) {
                Digest right =
                        replay.answer(contents.query(), false, contents.cut().seqNos());
                List<String> wrong =
                        right.equals(contents.digest()) ? List.of() : List.of(contents + " is not " + right);
                notebook.add(new Event.Trial(Promise.EXACT, "whole indices", 1, wrong));
            }
            replayJoins(replay);
        }
    }

    private void replayJoins(Replay replay) throws IOException {
        List<Answer> all = List.copyOf(answers);
        System.out.printf("Replaying %,d joins from %s%n", all.size(), Instant.now());
        Verdict bySql = Verdict.of(all, replay, Duration.ofSeconds(load.replaySeconds));
        Verdict verdict = bySql.completed(all, replay);
        System.out.printf("Replayed them by %s, %,d of them in DuckDB%n", Instant.now(), bySql.checked());
        notebook.add(new Event.Trial(Promise.EXACT, "joins replayed", verdict.checked(), verdict.wrong()));
    }

    private void judge(Contents contents, Digest right) {
        Position cut = Position.parse(contents.cut().seqNos());
        List<String> violations = new ArrayList<>();
        cut.shards()
                .filter(shard -> cut.of(shard) < highestAcknowledged.getOrDefault(shard, -1L))
                .forEach(shard -> violations.add("%s ends at %d, below the acknowledged %d"
                        .formatted(shard, cut.of(shard), highestAcknowledged.get(shard))));
        if (!right.equals(contents.digest())) {
            violations.add("%s ends as %s, not %s".formatted(cut.indices(), contents.digest(), right));
        }
        notebook.add(new Event.Trial(Promise.DURABLE, "Harborline documents at the end", right.rows(), violations));
    }

    private static Span span(Sample sample) {
        return new Span(
                sample.timing().node(), sample.timing().sent(), sample.timing().done());
    }

    private final class TimedHistory implements History {
        @Override
        public void applied(Write write, int shard, long seqNo) {
            log.applied(write, shard, seqNo);
        }

        @Override
        public void acknowledged(Write write, int shardNumber, long seqNo, long sent, long done) {
            applied(write, shardNumber, seqNo);
            var shard = new Shard(write.table().index(), shardNumber);
            highestAcknowledged.merge(shard, seqNo, Math::max);
            notebook.add(new Event.Applied(shard, seqNo, sent, done, done));
        }
    }
}
