package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.store.LuceneShardStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedReadersTest {
    private static final Fragment.Target TARGET = new Fragment.Target(new UUID(1, 1), 0, 1, 10);
    private static final List<ShardCursor> EMPTY_SHARD = List.of(ShardCursor.start(0, -1));

    @TempDir
    Path folder;

    private final ShardStore store = new LuceneShardStore(System::nanoTime);
    private final AtomicReference<Shard> trusted = new AtomicReference<>();
    private final SharedReaders shared = new SharedReaders((_, _, _) -> Optional.ofNullable(trusted.get()));

    @BeforeEach
    void openNewReplica() throws IOException {
        var settings = new ShardStore.Settings(TARGET.index(), 0, 0, 10);
        trusted.set(store.open(Files.createTempDirectory(folder, "replica"), settings, _ -> {}));
    }

    @AfterEach
    void close() {
        shared.dropAll();
        store.close();
    }

    @Test
    void readersStayOpenUntilTheirLastUserHasDone() {
        Readers first = shared.open(TARGET, EMPTY_SHARD);
        Readers second = shared.open(TARGET, EMPTY_SHARD);
        assertThat(second).isSameAs(first);
        first.close();
        shared.dropAll();
        assertThat(count(second)).isZero();
        second.close();
        assertThatThrownBy(() -> count(second)).hasMessageContaining("closed");
    }

    @Test
    void aReplicaThatIsReplacedOrDoubtedIsNotReadAgain() throws IOException {
        try (Readers old = shared.open(TARGET, EMPTY_SHARD)) {
            openNewReplica();
            try (Readers fresh = shared.open(TARGET, EMPTY_SHARD)) {
                assertThat(fresh).isNotSameAs(old);
            }
        }
        trusted.set(null);
        try (Readers none = shared.open(TARGET, EMPTY_SHARD)) {
            assertThat(none.refusals()).containsExactly(new ScanReply.Refusal(0, ScanReply.Reason.NO_TRUSTED_REPLICA));
        }
    }

    @Test
    void shardsAreAskedOnceForACutWhetherADateIsDoubtful() {
        AtomicInteger asked = new AtomicInteger();
        ShardStore counting = Reflection.newProxy(ShardStore.class, (_, _, _) -> {
            asked.incrementAndGet();
            return Optional.empty();
        });
        var dates = new ScanSpec(
                List.of(new Mapping.Field("at", FieldType.DATE).column()), Expr.TRUE, List.of(), List.of(0));
        var fragment = new Fragment(Fragment.Goal.ROWS, TARGET.refusingMisfitsOf("events"), dates, List.of());
        for (int query = 0; query < 3; query++) {
            try (Readers readers = shared.open(TARGET, EMPTY_SHARD)) {
                new MisfitCheck(fragment).require(readers, counting);
            }
        }
        assertThat(asked).hasValue(1);
    }

    private long count(Readers readers) {
        return store.scanner(TARGET.index(), new ScanSpec(List.of(), Expr.TRUE, List.of(), List.of()))
                .estimate(List.of(readers.opened().getFirst().reader()));
    }
}
