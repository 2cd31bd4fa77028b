package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportRoundsTest {
    private static final byte[] SOURCE = "{\"n\": 1}".getBytes(StandardCharsets.UTF_8);
    private static final Mapping WITHOUT_ROUNDS = OneShard.MAPPING.keepingDeletes(Mapping.WHILE_IMPORTED.toMillis());

    @TempDir
    Path folder;

    @Test
    void onlyWhatWasReadInARoundThatHasEndedIsRefused() throws IOException {
        Mapping mapping =
                OneShard.MAPPING.including(WITHOUT_ROUNDS.inNextImportRound(3).inNextImportRound(0));
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            for (Write write : List.of(new Write.Create("a", SOURCE), OneShard.document("b", 1))) {
                assertThat(apply(one, mapping, write.readInRound(2))).isInstanceOf(WriteResult.Failed.class);
                assertThat(apply(one, mapping, write.readInRound(3))).isInstanceOf(WriteResult.Applied.class);
            }
            assertThat(apply(one, mapping, OneShard.document("c", 1))).isInstanceOf(WriteResult.Applied.class);
        }
    }

    @Test
    void theLogsMappingDecidesThatNoUpdateIsANoop() throws IOException {
        Write same = new Write.Update("a", SOURCE, Optional.empty(), Optional.empty(), true);
        Mapping imported = WITHOUT_ROUNDS.inNextImportRound(0);
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            apply(one, WITHOUT_ROUNDS, new Write.Create("a", SOURCE));

            assertThat(apply(one, WITHOUT_ROUNDS, same)).isInstanceOf(WriteResult.Unchanged.class);
            assertThat(apply(one, imported, same)).isInstanceOf(WriteResult.Applied.class);
            assertThat(apply(one, imported.keepingDeletes(0), same)).isInstanceOf(WriteResult.Unchanged.class);
        }
    }

    private static WriteResult apply(OneShard one, Mapping mapping, Write write) throws IOException {
        return one.shard
                .apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), mapping, List.of(write))
                .getFirst();
    }
}
