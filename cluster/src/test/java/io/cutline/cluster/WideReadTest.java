package io.cutline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Lookup;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideReadTest {
    private static void refuse(int bytes) {
        throw ErrorCode.OVERLOADED.error("no room for ", bytes);
    }

    @Test
    void aWideDocumentIsFetchedOnlyOnceItsReaderHasRoom(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 1);
            IndexInfo index = cluster.state().requireIndex("a");
            Documents documents = cluster.node(0).documents();
            byte[] source = ("{\"pad\":\"" + "x".repeat(1 << 20) + "\"}").getBytes(StandardCharsets.UTF_8);
            documents
                    .write(index, List.of(new Write.Index("wide", source, Optional.empty())))
                    .join();

            assertThat(documents.get(index, "d0", WideReadTest::refuse).join()).isInstanceOf(Lookup.Found.class);
            assertThatThrownBy(() ->
                            documents.get(index, "wide", WideReadTest::refuse).join())
                    .hasMessageContaining("no room");
            AtomicInteger room = new AtomicInteger();
            Lookup wide = documents.get(index, "wide", room::addAndGet).join();
            assertThat(((Lookup.Found) wide).source()).isEqualTo(source);
            assertThat(room).hasValueBetween(source.length / 2, 2 * source.length);

            byte[] middling = ("{\"pad\":\"" + "x".repeat(250_000) + "\"}").getBytes(StandardCharsets.UTF_8);
            documents
                    .write(index, List.of(new Write.Index("middling", middling, Optional.empty())))
                    .join();
            room.set(0);
            documents.get(index, "middling", room::addAndGet).join();
            assertThat(room).hasValue(middling.length);
        }
    }
}
