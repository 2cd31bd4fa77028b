package io.cutline.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.harness.workload.WriteMix;
import io.cutline.tools.client.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The handwritten loops against the SQL, over a history of the workload's writes. */
class LoopsTest {
    private static final int WRITES = 20_000;
    private static final int CUTS = 6;
    private static final int PARTS = 5;
    private static final long SEED = ThreadLocalRandom.current().nextLong();
    private static final Dataset DATA = new Dataset(Profile.SMALL, SEED);
    private static final List<Answer> BY_SQL = new ArrayList<>();

    @TempDir
    static Path logs;

    @BeforeAll
    static void writeAndAskDuckDb() throws Exception {
        var random = new SplittableRandom(SEED);
        var mix = new WriteMix(DATA, Share.ALL, random);
        try (var log = new WriteLog(logs)) {
            for (int seqNo = 0; seqNo < WRITES; seqNo++) {
                Write write = mix.draw(1).getFirst();
                // A history may be told of a write twice.
                for (int times = seqNo % 100 == 0 ? 2 : 1; times > 0; times--) {
                    log.applied(write, (int) (write.id() % Profile.SMALL.shards(write.table())), seqNo);
                }
                mix.settled(write, true);
            }
        }
        try (var replay = new Replay(DATA, logs)) {
            for (int i = 0; i < CUTS; i++) {
                String cut = anyCut(random);
                for (QueryKind kind : QueryKind.usual()) {
                    Query query = new QueryMix(DATA).draw(kind, random);
                    BY_SQL.add(new Answer(query, cut, replay.answer(query, cut)));
                }
            }
        }
    }

    @Test
    void everyKindOfQueryEqualsItsSqlAtAnyCut() throws Exception {
        var loops = new Loops(DATA, logs, Share.ALL, queries());
        for (Answer answer : BY_SQL) {
            assertThat(loops.answer(answer.query(), answer.seqNos()))
                    .as("seed %d: %s at %s", SEED, answer.query().inlined(), answer.seqNos())
                    .isEqualTo(answer.digest());
        }
    }

    @Test
    void andSoItDoesOverOnlyTheVersionsThatAStretchOfAnswersCanSee() throws Exception {
        var loops = new Loops(DATA, logs, Share.ALL, queries());
        Answer first = BY_SQL.getFirst();
        List<Answer> answers = new ArrayList<>(BY_SQL);
        answers.add(new Answer(first.query(), first.seqNos(), BY_SQL.getLast().digest()));
        for (int length : List.of(QueryKind.usual().size(), 20)) {
            Verdict verdict = Verdict.inStretches(answers, loops, length);
            assertThat(verdict.wrong()).as("seed %d", SEED).hasSize(1);
            assertThat(verdict.checked()).isEqualTo(answers.size());
        }
    }

    @Test
    void partsThatEachSeeOnlyTheirOwnWritesPassTheRightAnswersAndNoOthers(@TempDir Path copies) throws Exception {
        List<Path> folders = IntStream.range(0, PARTS)
                .mapToObj(part -> copies.resolve("part" + part))
                .toList();
        new Parts(DATA, PARTS).divide(logs, folders);
        List<List<Partial>> parts = new ArrayList<>();
        for (int part = 0; part < PARTS; part++) {
            var loops = new Loops(DATA, folders.get(part), new Share(part, PARTS), queries());
            parts.add(BY_SQL.stream()
                    .map(answer -> loops.partial(answer.query(), answer.seqNos()))
                    .toList());
        }
        Verdict verdict = Partial.judge(BY_SQL, parts);
        assertThat(verdict.wrong()).as("seed %d", SEED).isEmpty();
        assertThat(verdict.checked()).isEqualTo(BY_SQL.size());

        // Each query gets the digest of one that was asked at another cut, which now and then is the same.
        List<Answer> swapped = new ArrayList<>();
        for (int i = 0; i < BY_SQL.size(); i++) {
            Answer other = BY_SQL.get((i + QueryKind.usual().size()) % BY_SQL.size());
            Answer own = BY_SQL.get(i);
            swapped.add(new Answer(own.query(), own.seqNos(), other.digest(), own.received()));
        }
        long changed =
                swapped.stream().filter(answer -> !BY_SQL.contains(answer)).count();
        assertThat(changed).isGreaterThan(BY_SQL.size() / 2);
        assertThat(Partial.judge(swapped, parts).wrong()).as("seed %d", SEED).hasSize((int) changed);
    }

    private static List<Query> queries() {
        return BY_SQL.stream().map(Answer::query).toList();
    }

    private static String anyCut(RandomGenerator random) {
        Map<String, long[]> seqNos = new TreeMap<>();
        for (Table table : Table.values()) {
            seqNos.put(
                    table.index(),
                    random.longs(Profile.SMALL.shards(table), 0, WRITES).toArray());
        }
        return Json.write(seqNos);
    }
}
