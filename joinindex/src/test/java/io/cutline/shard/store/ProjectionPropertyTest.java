package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.SortKey;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A few scans recur over groups of shards that are written, flushed, merged and reopened, so that projections are built, followed,
 * replaced and dropped. Whichever way a scan goes, it must equal the model at any retained numbers.
 */
class ProjectionPropertyTest {
    private static final int STEPS = 500;
    private static final UUID INDEX = RandomShards.INDEX;

    @TempDir
    Path root;

    private RandomGenerator random;
    private Draws draws;
    private LuceneShardStore store;

    static LongStream seeds() {
        return ShardPropertyTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void scansEqualTheModel(long seed) throws IOException {
        try (RandomShards shards = new RandomShards(root, seed, false)) {
            random = shards.random;
            draws = shards.draws;
            store = shards.store;
            List<ScanSpec> specs = Stream.generate(draws::keyedSpec).limit(12).toList();
            for (int step = 0; step < STEPS; step++) {
                ScanSpec spec = specs.get(random.nextInt(specs.size()));
                shards.stepOr(() -> {
                    try (RandomShards.Cut cut = shards.cut(spec)) {
                        check(spec, cut.readers(), cut.expected());
                    }
                });
            }
            assertThat(store.projectedScans()).isGreaterThanOrEqualTo(shards.isTight ? 0 : 20);
        }
    }

    private void check(ScanSpec spec, List<ShardReader> readers, List<List<Object>> expected) {
        Scanner scanner = store.scanner(INDEX, spec);
        List<List<Object>> rows = new ArrayList<>();
        scanner.scanAll(readers, Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));
        SortKey key = draws.sortKey();
        expected.sort(Scans.order(key));
        rows.sort(Scans.order(key));
        assertThat(rows).as("%s", spec).isEqualTo(expected);

        int limit = 1 + random.nextInt(1 << random.nextInt(9));
        Scans.Top top = new Scans.Top(key, limit);
        scanner.scanAll(readers, Optional.of(key), top);
        assertThat(top.rows)
                .as("%s by %s", spec, key)
                .isEqualTo(expected.stream().limit(limit).toList());
        checkPlaces(spec, readers, expected);
    }

    /** A list of keywords may give each row's place in it, for its value. */
    private void checkPlaces(ScanSpec spec, List<ShardReader> readers, List<List<Object>> expected) {
        ScanSpec.Terms list = spec.terms().getFirst();
        if (list.values().type() != Type.TEXT) {
            return;
        }
        List<ScanSpec.Terms> terms = new ArrayList<>(spec.terms());
        terms.set(0, new ScanSpec.Terms(list.column(), list.values(), true));
        List<List<Object>> rows = new ArrayList<>();
        store.scanner(INDEX, spec.withTerms(terms)).scanAll(readers, Optional.empty(), batch -> {
            for (List<Object> row : Scans.boxed(batch)) {
                rows.add(new ArrayList<>(row));
                rows.getLast().set(list.column(), list.values().get(((Long) row.get(list.column())).intValue()));
            }
            return true;
        });
        assertThat(Scans.counts(rows)).as("%s by place", spec).isEqualTo(Scans.counts(expected));
    }
}
