package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.expr.Expr;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RewindTest {
    private static final int IDS = 40;
    private static final ScanSpec ALL = OneShard.spec(Expr.TRUE);

    @TempDir
    Path original;

    @TempDir
    Path copy;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("cutline.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLaterCommitGivesTheRowsVersionsAndTombstonesOfTheCut(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<Object> atCut;
        long cut;
        try (OneShard one = new OneShard(original, OneShard.ROOMY)) {
            churn(one, random, 3 * (seed % 12));
            cut = one.shard.maxSeqNo();
            one.shard.lease("snapshot", cut, Duration.ofDays(1));
            atCut = contentsOf(one);
            churn(one, random, random.nextInt(30));
            copyCommitOf(one);
        }
        Rewind.to(cut, copy);
        try (OneShard restored = new OneShard(copy, OneShard.ROOMY)) {
            assertThat(restored.shard.appliedLogIndex()).isEqualTo(-1);
            assertThat(contentsOf(restored)).isEqualTo(atCut);

            restored.put(0, IDS);
            restored.settle(100);
            assertThat(restored.shard.count()).isEqualTo(IDS);
            assertThat(restored.rows(ALL, cut + IDS)).hasSize(IDS);
        }
    }

    @Test
    void aNumberThatTheCommitDoesNotReachIsRefused() throws IOException {
        try (OneShard one = new OneShard(original, OneShard.ROOMY)) {
            one.put(0, IDS);
            one.put(0, IDS);
            one.settle(100);
            List<String> names = copyCommitOf(one);
            Rewind.requirePossible(copy, names, 2 * IDS - 1);
            for (long seqNo : List.of(IDS, 2 * IDS)) {
                assertThatThrownBy(() -> Rewind.requirePossible(copy, names, seqNo))
                        .hasMessageContaining("leaves out " + seqNo);
                assertThatThrownBy(() -> Rewind.to(seqNo, copy)).hasMessageContaining("leaves out " + seqNo);
            }
        }
    }

    private static void churn(OneShard one, SplittableRandom random, int entries) throws IOException {
        for (int entry = 0; entry < entries; entry++) {
            one.apply(random.ints(12, 0, IDS)
                    .mapToObj(n -> random.nextInt(3) == 0
                            ? new Write.Delete("d" + n, Optional.empty())
                            : OneShard.document("d" + n, random.nextInt(1000)))
                    .toList());
            if (random.nextInt(3) == 0) {
                one.settle(random.nextInt(80));
            }
        }
    }

    private List<String> copyCommitOf(OneShard one) throws IOException {
        one.shard.commit();
        try (Shard.CommitFiles commit = one.shard.pinCommit()) {
            for (String name : commit.names().stream().filter(Rewind::needs).toList()) {
                Files.copy(original.resolve(name), copy.resolve(name));
            }
            return commit.names();
        }
    }

    private static List<Object> contentsOf(OneShard one) throws IOException {
        List<Object> contents =
                new ArrayList<>(List.of(one.shard.maxSeqNo(), one.shard.count(), one.rows(ALL, one.shard.maxSeqNo())));
        for (int n = 0; n < IDS; n++) {
            Lookup lookup = one.shard.get("d" + n);
            contents.add(
                    lookup instanceof Lookup.Found found
                            ? found.version() + new String(found.source(), StandardCharsets.UTF_8)
                            : lookup);
        }
        return contents;
    }
}
