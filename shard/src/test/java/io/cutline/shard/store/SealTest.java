package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real shard takes either clients' writes or copies, by the highest turn that its log has had. */
class SealTest {
    private static final UUID INDEX = new UUID(1, 2);

    @TempDir
    Path folder;

    private OneShard one;

    @BeforeEach
    void open() throws IOException {
        one = new OneShard(folder, OneShard.ROOMY);
    }

    @AfterEach
    void close() {
        one.close();
    }

    private Optional<ErrorCode> refusalOf(Write write) throws IOException {
        WriteResult result = one.shard
                .apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), OneShard.MAPPING, List.of(write))
                .getFirst();
        return result instanceof WriteResult.Failed failed ? Optional.of(failed.code()) : Optional.empty();
    }

    private static Write copy(String source, long version, long turn, long page) {
        return new Write.Copy(
                "a",
                Optional.ofNullable(source).map(text -> text.getBytes(StandardCharsets.UTF_8)),
                version,
                turn,
                page);
    }

    @Test
    void aSealOutlastsARestartAndEveryEarlierOrder() throws IOException {
        one.apply(List.of(new Write.SetSeal(INDEX, 5, true), copy("{}", 1, 5, 2)));
        one.settle(70);
        close();
        open();

        one.apply(List.of(new Write.SetSeal(INDEX, 4, false)));
        assertThat(refusalOf(OneShard.document("a", 1))).contains(ErrorCode.SEALED);
        assertThat(refusalOf(copy("{}", 1, 5, 1))).contains(ErrorCode.SEALED);
        assertThat(refusalOf(copy("{}", 1, 4, 9))).contains(ErrorCode.SEALED);

        one.apply(List.of(new Write.SetSeal(INDEX, 6, false), new Write.SetSeal(INDEX, 5, true)));
        assertThat(refusalOf(copy("{}", 1, 7, 1))).contains(ErrorCode.SEALED);
        assertThat(refusalOf(OneShard.document("a", 1))).isEmpty();
    }

    @Test
    void filesThatHaveGoneToAnotherIndexObeyItsFirstOrder() throws IOException {
        one.apply(List.of(new Write.SetSeal(INDEX, 5, true), new Write.SetSeal(new UUID(3, 4), 0, false)));
        assertThat(refusalOf(OneShard.document("a", 1))).isEmpty();
    }

    @Test
    void aCopySetsItsVersionAndAMisfitChangesNothing() throws IOException {
        one.apply(List.of(new Write.SetSeal(INDEX, 5, true), copy(null, 9, 5, 1)));
        assertThat(((Lookup.Deleted) one.shard.get("a")).version().number()).isEqualTo(9);

        assertThat(refusalOf(copy("{\"n\": 1}", 1, 5, 2))).isEmpty();
        assertThat(refusalOf(copy("{\"n\": \"many\"}", 2, 5, 3))).contains(ErrorCode.BAD_DOCUMENT);

        assertThat(((Lookup.Found) one.shard.get("a")).version().number()).isEqualTo(1);
        assertThat(one.shard.count()).isEqualTo(1);
    }
}
