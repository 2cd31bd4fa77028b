package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.Expr;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemnantTest {
    @TempDir
    Path folder;

    /** The second of three segments rewrites 10 of the first's 100 documents, and deletes 5. */
    @ParameterizedTest
    @CsvSource({"_0.cfs, 50", "_1.cfs, 115", "_1.cfe, 115", "_2.cfs, 105"})
    void aDamagedSegmentCostsOnlyItsOwnDocumentsAndRevivesNone(String file, int left) throws IOException {
        List<List<Object>> before;
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 100);
            one.shard.commit();
            one.putScattered(90, 110);
            one.delete(0, 5);
            one.shard.commit();
            one.put(110, 140);
            one.shard.commit();
            before = one.rows(OneShard.spec(Expr.TRUE), 154);
        }
        spoil(folder.resolve(file));
        Remnant remnant = new Remnant(folder, OneShard.INDEX);
        assertThat(remnant.lacksNoDocuments(0)).isFalse();

        assertThat(remnant.dropDamagedSegments()).isEqualTo(154);
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            assertThat(one.rows(OneShard.spec(Expr.TRUE), 154)).hasSize(left).isSubsetOf(before);
            assertThat(one.shard.count()).isEqualTo(left);
            one.put(0, 140);
            one.settle(100);
            assertThat(one.rows(OneShard.spec(Expr.TRUE), 294)).hasSize(140);
            assertThat(one.shard.count()).isEqualTo(140);
        }
    }

    static void spoil(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2]++;
        Files.write(file, bytes);
    }
}
