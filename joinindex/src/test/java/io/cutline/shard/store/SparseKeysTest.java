package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With many groups and few rows to a key, as at real size, a projection keeps no range for each group. */
class SparseKeysTest {
    private static final int SHARDS = 7;
    private static final int ROWS = 300;
    private static final List<Long> KEYS = List.of(0L, 1L, 2L, 500L, 130_000L);

    @Test
    void anySetOfShardsIsReadWithoutVisitingTheOthersRows(@TempDir Path root) throws IOException {
        ManualBackground background = new ManualBackground();
        RandomGenerator random = new SplittableRandom(1);
        try (var store = TestStores.create(
                ProjectionMode.ON, OneShard.ROOMY, background::nanoTime, background, LuceneShardStore::map)) {
            List<Shard> shards = new ArrayList<>();
            List<List<String>> idsWanted = new ArrayList<>();
            List<Long> wanted = KEYS.subList(1, KEYS.size());
            for (int number = 0; number < SHARDS; number++) {
                List<Write> writes = new ArrayList<>();
                idsWanted.add(new ArrayList<>());
                for (int row = 0; row < ROWS; row++) {
                    long key = KEYS.get(Math.min(KEYS.size() - 1, Long.numberOfTrailingZeros(random.nextLong()) / 2));
                    writes.add(OneShard.document(number + "-" + row, key));
                    if (wanted.contains(key)) {
                        idsWanted.getLast().add(number + "-" + row);
                    }
                }
                var settings = new ShardStore.Settings(OneShard.INDEX, number, number, OneShard.MAX_TERMS);
                shards.add(store.open(Files.createTempDirectory(root, "shard"), settings, _ -> {}));
                shards.getLast().apply(new Shard.Stamp(0, 1, 0), OneShard.MAPPING, writes);
            }
            Scanner scanner = store.scanner(
                    OneShard.INDEX, OneShard.spec(Expr.TRUE, new ScanSpec.Terms(2, Vector.of(Type.BIGINT, wanted))));

            for (int set : IntStream.range(1, 1 << SHARDS).toArray()) {
                List<Integer> read = IntStream.range(0, SHARDS)
                        .filter(number -> (set >> number & 1) != 0)
                        .boxed()
                        .toList();
                List<ShardReader> readers = read.stream()
                        .map(number -> Scans.open(shards.get(number), ROWS - 1))
                        .toList();
                List<List<Object>> rows = new ArrayList<>();
                long visited = scanner.scanAll(readers, Optional.empty(), batch -> rows.addAll(Scans.boxed(batch)));

                assertThat(scanner.sharing(readers, Optional.empty())).isEqualTo(Scanner.Sharing.NODE);
                assertThat(rows.stream()
                                .map(row -> (String) row.getFirst())
                                .sorted()
                                .toList())
                        .isEqualTo(read.stream()
                                .flatMap(number -> idsWanted.get(number).stream())
                                .sorted()
                                .toList());
                assertThat(visited).isEqualTo(rows.size());
                readers.forEach(ShardReader::close);
            }
            assertThat(store.projectedScans()).isEqualTo((1 << SHARDS) - 1);
        }
    }
}
