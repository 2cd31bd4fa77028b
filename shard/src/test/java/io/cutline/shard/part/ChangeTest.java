package io.cutline.shard.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Version;
import io.cutline.shard.document.Cells;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class ChangeTest {
    @Test
    void aFollowerSeesEveryWriteThoughTheShardKeepsNoWideDocument() {
        Change follower = Change.through(-1);
        Change last = follower;
        int[] sizes = {1 << 20, 1 << 20, 10, 1 << 20};
        for (int n = 0; n < sizes.length; n++) {
            Document document = new DocumentPages()
                    .add(new BytesRef("d" + n), new Version(n, 1, 1), Cells.of(new byte[sizes[n]], new Object[0]));
            last = last.then(Change.NO_ROW, document, Mapping.EMPTY);
        }

        assertThat(last.seqNo()).isEqualTo(3);
        assertThat(last.addsRow()).isFalse();
        List<Object> ids = new ArrayList<>();
        for (Change each = follower.next(); each != null; each = each.next()) {
            ids.add(each.value(Column.ID, 0));
        }
        assertThat(ids).containsExactly("d0", "d1", "d2", "d3");
    }
}
