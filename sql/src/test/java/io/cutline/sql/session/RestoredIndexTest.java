package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Caller;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Restoring;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RestoredIndexTest {
    private final FakeNode node = new FakeNode();
    private final Session session = node.service().open(Map.of(), Caller.UNRESTRICTED);

    private void query() {
        session.execute(session.prepare("TABLE orders", List.of()), List.of()).close();
    }

    @Test
    void aNodeThatMissedTheEndOfARestoreAsksBeforeItRefuses() {
        IndexInfo whole = node.state().requireIndex("orders");
        node.replace(new IndexInfo("orders", whole.uuid(), 0, false, whole.settings(), whole.mapping(), List.of())
                .restoredFrom(new Restoring("r", "s", new UUID(0, 0), "", Optional.empty())));
        assertThatThrownBy(this::query).hasMessageContaining("is being restored");

        node.catalogLags = true;
        node.replace(whole);
        query();

        assertThat(node.queries).hasSize(1);
    }
}
