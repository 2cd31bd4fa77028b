package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.MAPPING;
import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.AliasChange;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewAliasTest {
    @TempDir
    Path root;

    @Test
    void anIndexWithAnAliasStaysClosedWhileANodeThatLacksItHoldsALease() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            // So the index has no replica there to wait for.
            cluster.admin().drain(TestCluster.name(3), true).join();
            MetadataView unaware = cluster.node(3).catalog();
            unaware.leased().join();
            cluster.crash(3);

            var alias = new AliasChange(Optional.of(AliasWrites.IF_ALONE), "feed-2", "feeds");
            var created = cluster.admin().createIndex("feed-2", IndexSettings.DEFAULT, MAPPING, List.of(alias));
            eventually()
                    .until(() -> cluster.state()
                            .index("feed-2")
                            .filter(IndexInfo::open)
                            .isPresent());

            assertThat(unaware.holdsLease()).isFalse();
            created.join();
        }
    }
}
