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
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The handwritten loops against the SQL, over a history of the workload's writes. */
class LoopsTest {
    private static final int WRITES = 20_000;
    private static final int CUTS = 6;

    @Test
    void everyKindOfQueryEqualsItsSqlAtAnyCut(@TempDir Path logs) throws Exception {
        long seed = ThreadLocalRandom.current().nextLong();
        var random = new SplittableRandom(seed);
        var data = new Dataset(Profile.SMALL, seed);
        var mix = new WriteMix(data, Share.ALL, random);
        try (var log = new WriteLog(logs)) {
            for (int seqNo = 0; seqNo < WRITES; seqNo++) {
                Write write = mix.draw(1).getFirst();
                log.applied(write, write.id() % Profile.SMALL.shards(write.table()), seqNo);
                mix.settled(write, true);
            }
        }
        try (var replay = new Replay(data, logs)) {
            var loops = new Loops(replay);
            for (int i = 0; i < CUTS; i++) {
                String cut = anyCut(random);
                for (QueryKind kind : QueryKind.values()) {
                    Query query = new QueryMix(data).draw(kind, random);
                    assertThat(loops.answer(query, cut))
                            .as("seed %d: %s at %s", seed, query.inlined(), cut)
                            .isEqualTo(replay.answer(query, cut));
                }
            }
        }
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
