package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Vector;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.PlainOrigin;
import io.cutline.shard.join.PlainOrigin.Drawn;
import io.cutline.shard.numbering.NumberSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Joins of every kind, by keys of every type, recur over shards that are written, flushed, merged and reopened, in a store that restarts from its files. Their origins gain and
 * repeat keys, renumber, drop keys that have rows, lose writes and fall silent. A join that is not declined must equal nested loops
 * over the model, for any shards, numbers, epochs and places.
 */
class JoinIndexPropertyTest {
    private static final int STEPS = 250;
    private static final int STEPS_PER_RESTART = 70;

    /** Positions among the model's columns: an id, a number, a keyword, a double, and a keyword of ever more values. */
    private static final List<Integer> KEYS = List.of(0, 3, 4, 8, 10);

    @TempDir
    Path root;

    private final Map<Integer, PlainOrigin> origins = new TreeMap<>();
    private RandomGenerator random;
    private Draws draws;
    private RandomShards shards;
    private int answered;

    static LongStream seeds() {
        return ShardPropertyTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void joinsEqualNestedLoops(long seed) throws IOException {
        try (RandomShards opened = new RandomShards(root, seed, seed % 6 > 0)) {
            shards = opened;
            random = opened.random;
            draws = opened.draws;
            int driving = KEYS.get((int) (seed + seed / 5) % KEYS.size());
            KEYS.stream().filter(key -> key == driving || key > 0).forEach(key -> origins.put(key, newOrigin(key)));
            opened.store.joinIndices().learnFrom(PlainOrigin.all(origins.values()));
            List<ScanSpec> specs = Stream.generate(draws::spec).limit(8).toList();
            for (int step = 0; step < STEPS; step++) {
                changeOrigin(random.nextBoolean() ? driving : KEYS.get(random.nextInt(1, KEYS.size())));
                if (step % STEPS_PER_RESTART == STEPS_PER_RESTART - 1) {
                    opened.restart();
                    opened.store.joinIndices().learnFrom(PlainOrigin.all(origins.values()));
                    opened.pass(1);
                } else if (step % STEPS_PER_RESTART == STEPS_PER_RESTART / 2) {
                    opened.pass(8);
                }
                opened.stepOr(() -> check(specs.get(random.nextInt(specs.size())), driving));
            }
            assertThat(answered).isGreaterThanOrEqualTo(opened.isTight ? 0 : 10);
        }
    }

    private PlainOrigin newOrigin(int column) {
        int most = 2 << random.nextInt(8);
        return new PlainOrigin(
                Draws.COLUMNS.get(column),
                random.nextInt(1, 5),
                new SplittableRandom(random.nextLong()),
                () -> Stream.generate(() -> key(column))
                        .limit(random.nextInt(most))
                        .toList());
    }

    private Object key(int column) {
        return random.nextInt(20) == 0 ? null : draws.value(Draws.COLUMNS.get(column));
    }

    private void changeOrigin(int column) {
        PlainOrigin origin = origins.get(column);
        int shard = random.nextInt(origin.origin.shards());
        int lot = random.nextInt(60);
        origin.setDown(lot == 0);
        switch (lot) {
            case 1 -> origin.loseWrites(shard, () -> key(column));
            case 2, 3 -> origin.endOldEpochs();
            case 4, 5, 6, 7, 8, 9 -> origin.renumber(shard, _ -> random.nextInt(4) > 0);
            default -> origin.add(key(column));
        }
    }

    private void check(ScanSpec spec, int driving) throws IOException {
        List<Drawn> joins = new ArrayList<>(List.of(draw(driving, IndexJoin.Match.MEMBER_ONCE, 1)));
        KEYS.stream()
                .filter(key -> key > 0 && key != driving && random.nextInt(6) == 0)
                .limit(2)
                .forEach(key -> joins.add(draw(key, IndexJoin.Match.KEEP_UNMATCHED, key == 8 ? 0.05 : 0.3)));
        int size = joins.getFirst().members().size();
        int from = random.nextBoolean() ? 0 : random.nextInt(size + 1);
        JoinCheck check =
                new JoinCheck(spec, joins, from, random.nextBoolean() ? size : random.nextInt(from, size + 1));
        try (RandomShards.Cut cut = shards.cut(spec);
                Morsels morsels = cut.readers().isEmpty()
                        ? null
                        : check.open(shards.store, RandomShards.INDEX, cut.readers())
                                .orElse(null)) {
            if (morsels != null) {
                answered++;
                shards.stepOr(() -> {});
                check.verify(morsels, cut.expected());
                check.verifySorted(morsels, cut.expected(), draws.sortKey(), random.nextInt(1, 200));
                check.verifyKeys(morsels);
            }
        }
        checkLocate(driving);
    }

    private Drawn draw(int column, IndexJoin.Match third, double mostChance) {
        var match =
                List.of(IndexJoin.Match.PAIRS, IndexJoin.Match.ROW_ONCE, third).get(random.nextInt(3));
        return origins.get(column).draw(column, random.nextDouble(mostChance), match);
    }

    /** Each set must have every number of its extent that spells one of the keys, and no other. */
    private void checkLocate(int column) {
        PlainOrigin origin = origins.get(column);
        List<Object> keys =
                Stream.generate(() -> key(column)).limit(random.nextInt(12)).toList();
        Vector asked = Vector.of(Draws.COLUMNS.get(column).type(), keys);
        for (NumberSet set :
                shards.store.joinIndices().locate(origin.origin, asked).orElse(List.of())) {
            origin.keysOf(set.extent()).ifPresent(spelled -> {
                int[] rows = spelled.stream()
                        .mapToInt(key -> IntStream.range(0, keys.size())
                                .filter(row -> PlainOrigin.isSame(keys.get(row), key))
                                .findFirst()
                                .orElse(-1))
                        .toArray();
                assertThat(set.numbers())
                        .isEqualTo(IntStream.range(0, rows.length)
                                .filter(number -> rows[number] >= 0)
                                .toArray());
                assertThat(set.codes())
                        .isEqualTo(Arrays.stream(rows).filter(row -> row >= 0).toArray());
            });
        }
    }
}
