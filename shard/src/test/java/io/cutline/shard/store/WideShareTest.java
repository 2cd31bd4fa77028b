package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WideShareTest {
    private static final long SHARE = 1600;

    private final WideShare share = new WideShare(SHARE, SHARE / 2);
    private final List<WideShare.Owner> admitted = new CopyOnWriteArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    @Test
    void anotherIndexGoesBeforeABacklogAndSoDoesAnotherShard() throws InterruptedException {
        Shard.Room first = share.awaitRoom(owner(1, 0), () -> 0, SHARE);
        ask(owner(1, 0), 0, SHARE);
        ask(owner(1, 1), 0, SHARE);
        ask(owner(2, 0), 0, SHARE);
        assertThat(admitted).isEmpty();

        first.close();
        finish();
        assertThat(admitted).containsExactly(owner(2, 0), owner(1, 1), owner(1, 0));
    }

    @Test
    void theReserveIsBoundedHoweverManyShardsAsk() throws InterruptedException {
        share.resize(0, 2 * SHARE);
        Shard.Room promised = share.awaitRoom(owner(1, 0), () -> 0, 100);
        for (int index = 2; index < 10; index++) {
            ask(owner(index, 0), 0, 100);
        }
        assertThat(admitted).hasSize(3);

        promised.close();
        share.resize(2 * SHARE, 0);
        finish();
        assertThat(admitted).hasSize(8);
    }

    @Test
    void aShardThatHasHadItsPartOfTheReserveWaits() throws InterruptedException {
        share.resize(0, 2 * SHARE);
        share.resize(0, 300);
        ask(owner(1, 0), 300, 100);
        ask(owner(1, 1), 0, 100);
        assertThat(admitted).containsExactly(owner(1, 1));

        share.resize(2 * SHARE, 0);
        finish();
    }

    @Test
    void aShardThatIsFullWaitsForItsFlushWhileOthersPassIt() throws InterruptedException {
        AtomicLong held = new AtomicLong(SHARE);
        share.resize(0, SHARE);
        Thread full = Thread.ofPlatform()
                .daemon()
                .start(() -> share.awaitRoom(owner(1, 0), held::get, SHARE).close());
        watch(full);
        ask(owner(2, 0), 0, SHARE);
        assertThat(admitted).containsExactly(owner(2, 0));
        assertThat(full.isAlive()).isTrue();

        share.resize(held.getAndSet(0), 0);
        finish();
    }

    @Test
    void aLeaderGivesUpWhileThereIsNoRoom() {
        share.resize(0, 2 * SHARE);
        assertThat(share.reserve(owner(1, 0), () -> 0, SHARE, Duration.ofMillis(1)))
                .isEmpty();
    }

    /** Two leaders that each kept the other's entries from being applied would wait for each other. */
    @Test
    void aLeadersReservationHoldsUpItsNextButNoLoggedEntry() {
        try (Shard.Room _ =
                share.reserve(owner(1, 0), () -> 0, SHARE, Duration.ZERO).orElseThrow()) {
            assertThat(share.reserve(owner(2, 0), () -> 0, SHARE, Duration.ZERO))
                    .isEmpty();
            ask(owner(3, 0), 0, SHARE);
            assertThat(admitted).containsExactly(owner(3, 0));
        }
        assertThat(share.reserve(owner(2, 0), () -> 0, SHARE, Duration.ZERO)).isPresent();
    }

    /** Returns once it waits or is done. A small entry stays in its memtable, and a large one is refused by its shard. */
    private void ask(WideShare.Owner owner, long heldBytes, long sourceBytes) {
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            try (Shard.Room _ = share.awaitRoom(owner, () -> heldBytes, sourceBytes)) {
                admitted.add(owner);
                if (sourceBytes < SHARE) {
                    share.resize(heldBytes, heldBytes + 2 * sourceBytes);
                }
            }
        });
        watch(thread);
    }

    private void watch(Thread thread) {
        threads.add(thread);
        await().atMost(Duration.ofSeconds(60))
                .until(() -> !thread.isAlive()
                        || List.of(thread.getStackTrace()).toString().contains("awaitNanos"));
    }

    private void finish() throws InterruptedException {
        for (Thread thread : threads) {
            assertThat(thread.join(Duration.ofSeconds(60))).isTrue();
        }
    }

    private static WideShare.Owner owner(int index, int shard) {
        return new WideShare.Owner(new UUID(0, index), shard);
    }
}
