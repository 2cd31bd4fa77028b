package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.KeptDeletes;
import io.cutline.shard.feed.PageRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower equals its shard at every cut that it reaches, or is told to begin again. */
class FeedPropertyTest {
    private static final int IDS = 60;

    @TempDir
    Path root;

    /** Two replicas of one log. They flush, merge and restart at different times. */
    private final OneShard[] replicas = new OneShard[2];

    private long wallMillis;

    @BeforeEach
    void open() throws IOException {
        for (int i = 0; i < replicas.length; i++) {
            replicas[i] = new OneShard(root.resolve("replica" + i), OneShard.ROOMY);
        }
    }

    @AfterEach
    void close() {
        for (OneShard replica : replicas) {
            replica.close();
        }
    }

    private WriteResult log(Write write) throws IOException {
        return log(List.of(write)).getFirst();
    }

    private List<WriteResult> log(List<Write> writes) throws IOException {
        Shard.Stamp stamp = new Shard.Stamp(replicas[0].shard.appliedLogIndex() + 1, 1, wallMillis);
        replicas[1].shard.apply(stamp, OneShard.MAPPING, writes);
        return replicas[0].shard.apply(stamp, OneShard.MAPPING, writes);
    }

    private void pass(Duration time) throws IOException {
        for (long end = wallMillis + time.toMillis(); wallMillis < end; ) {
            wallMillis += 20_000;
            log(List.of());
        }
    }

    private void restart(int replica) throws IOException {
        replicas[replica].settle(70);
        replicas[replica].close();
        replicas[replica] = new OneShard(root.resolve("replica" + replica), OneShard.ROOMY);
    }

    private static Write delete(String id) {
        return new Write.Delete(id, Optional.empty());
    }

    private static String text(long version, byte[] source) {
        return version + new String(source, StandardCharsets.UTF_8);
    }

    private Map<String, String> documents() throws IOException {
        Map<String, String> all = new HashMap<>();
        for (int id = 0; id < IDS; id++) {
            if (replicas[0].shard.get("d" + id) instanceof Lookup.Found found) {
                all.put("d" + id, text(found.version().number(), found.source()));
            }
        }
        return all;
    }

    private ChangePage read(int replica, FeedPosition from, long cut, int most, long bytes) throws IOException {
        return replicas[replica].shard.feed().read(new PageRequest(0, from, cut, most), bytes, MemoryAccount.small());
    }

    private ChangePage readAll(FeedPosition from) throws IOException {
        return read(0, from, replicas[0].shard.maxSeqNo(), 1000, 1 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aFollowerIsExactAtEachCutThatItReaches(int seed) throws IOException {
        Random random = new Random(seed);
        boolean holds = seed % 2 == 0;
        Map<String, String> copy = new HashMap<>();
        FeedPosition position = null;
        int compared = 0;
        int begun = 0;
        for (int step = 0; step < 150; step++) {
            write(random);
            if (step >= 10 && position == null) {
                position = replicas[random.nextInt(2)].shard.feed().beginning();
                copy.clear();
                begun++;
            }
            if (holds && position != null) {
                log(new Write.KeepDeletes("copy", Optional.of(position.sinceMillis())));
            }
            pass(Duration.ofMinutes(random.nextInt(12) == 0 ? 15 : random.nextInt(2)));
            switch (random.nextInt(16)) {
                case 0 -> restart(random.nextInt(2));
                case 1, 2 -> replicas[random.nextInt(2)].settle(70);
                default -> {}
            }
            long cut = replicas[0].shard.maxSeqNo();
            Map<String, String> atCut = documents();
            write(random);
            for (int pages = random.nextInt(4); pages > 0 && position != null; pages--) {
                int most = random.nextInt(14);
                ChangePage page = read(random.nextInt(2), position, cut, most, 70 + random.nextInt(1500));
                if (page instanceof ChangePage.Forgotten) {
                    position = null;
                    continue;
                }
                ChangePage.Read read = (ChangePage.Read) page;
                assertThat(read.changes()).hasSizeLessThanOrEqualTo(most);
                for (Change change : read.changes()) {
                    assertThat(change.seqNo())
                            .isBetween(position.afterSeqNo() + 1, read.next().afterSeqNo());
                    copy.compute(
                            change.id(),
                            (_, _) -> change.source()
                                    .map(json -> text(change.version(), json))
                                    .orElse(null));
                }
                position = read.next();
                if (position.afterSeqNo() == cut) {
                    assertThat(copy).as("step %d", step).isEqualTo(atCut);
                    compared++;
                }
            }
        }
        assertThat(compared).isGreaterThan(10);
        assertThat(begun > 1).as("had to begin again").isEqualTo(!holds);
    }

    private void write(Random random) throws IOException {
        log(random.ints(random.nextInt(5), 0, IDS)
                .mapToObj(id ->
                        random.nextInt(3) == 0 ? delete("d" + id) : OneShard.document("d" + id, random.nextLong()))
                .toList());
    }

    @Test
    void aHoldShowsWritersNoTombstoneThatHasExpired() throws IOException {
        log(OneShard.document("d1", 1));
        FeedPosition position = replicas[0].shard.feed().beginning();
        log(new Write.KeepDeletes("copy", Optional.of(position.sinceMillis())));
        log(delete("d1"));
        pass(Duration.ofHours(1));
        restart(0);

        assertThat(replicas[0].shard.get("d1")).isEqualTo(new Lookup.Missing());
        assertThat(replicas[0].shard.tombstones(0, 10)).isEmpty();
        assertThat(((ChangePage.Read) readAll(position)).changes())
                .containsExactly(new Change("d1", 1, 2, Optional.empty()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldEndsWhenItIsDeletedOrAfterADay(boolean deleted) throws IOException {
        FeedPosition position = replicas[0].shard.feed().beginning();
        log(new Write.KeepDeletes("copy", Optional.of(position.sinceMillis())));
        pass(KeptDeletes.LONGEST_HOLD.minusMinutes(1));
        assertThat(readAll(position)).isInstanceOf(ChangePage.Read.class);

        if (deleted) {
            log(new Write.KeepDeletes("copy", Optional.empty()));
        }
        pass(Duration.ofSeconds(deleted ? 20 : 80));

        assertThat(readAll(position)).isInstanceOf(ChangePage.Forgotten.class);
        assertThat(replicas[0].shard.feed().kept().holds()).isEmpty();
    }

    @Test
    void aFirstCopyGetsOnlyTheEarlierDeletesThatWritersSee() throws IOException {
        log(List.of(OneShard.document("d1", 1), OneShard.document("d2", 1)));
        log(new Write.KeepDeletes(
                "slow", Optional.of(replicas[0].shard.feed().beginning().sinceMillis())));
        log(delete("d1"));
        pass(Duration.ofHours(1));
        log(delete("d2"));

        assertThat(((ChangePage.Read) readAll(replicas[0].shard.feed().beginning())).changes())
                .extracting(Change::id)
                .containsExactly("d2");
    }

    @Test
    void aWideDocumentIsChargedAboutItsSize() throws IOException {
        byte[] wide = ("{\"pad\":\"" + "x".repeat(4 << 20) + "\"}").getBytes(StandardCharsets.UTF_8);
        log(new Write.Index("d1", wide, Optional.empty()));
        replicas[1].settle(70);
        for (OneShard replica : replicas) {
            LongSummaryStatistics charged = new LongSummaryStatistics();
            MemoryAccount memory = bytes -> {
                charged.accept(bytes);
                assertThat(charged.getSum()).isLessThan(2L * wide.length);
            };
            var request = new PageRequest(0, replica.shard.feed().beginning(), 0, 10);

            var page = (ChangePage.Read) replica.shard.feed().read(request, 8 << 20, memory);

            assertThat(page.changes().getFirst().source().orElseThrow()).isEqualTo(wide);
            assertThat(charged.getSum()).isGreaterThan(wide.length);
        }
    }

    @Test
    void aReshapeTakesNoneOfTheFeedsNames() throws IOException {
        log(IntStream.range(0, KeptDeletes.MOST_FEEDS)
                .<Write>mapToObj(feed -> new Write.KeepDeletes("feed" + feed, Optional.of(0L)))
                .toList());

        assertThat(log(new Write.KeepDeletes(KeptDeletes.OF_A_RESHAPE, Optional.of(0L))))
                .isInstanceOf(WriteResult.Unchanged.class);
        assertThatThrownBy(() -> KeptDeletes.checkName(KeptDeletes.OF_A_RESHAPE))
                .hasMessageContaining("a feed's name");
    }

    @Test
    void aLateHoldBringsNothingBack() throws IOException {
        FeedPosition position = replicas[0].shard.feed().beginning();
        pass(Duration.ofMinutes(12));
        log(new Write.KeepDeletes("copy", Optional.of(position.sinceMillis())));
        pass(Duration.ofSeconds(20));

        assertThat(readAll(position)).isInstanceOf(ChangePage.Forgotten.class);
    }

    @Test
    void oneFeedTooManyIsRefused() throws IOException {
        List<WriteResult> results = log(IntStream.rangeClosed(0, KeptDeletes.MOST_FEEDS)
                .<Write>mapToObj(feed -> new Write.KeepDeletes("feed" + feed, Optional.of(0L)))
                .toList());

        assertThat(results).filteredOn(WriteResult.Failed.class::isInstance).containsExactly(results.getLast());
    }
}
