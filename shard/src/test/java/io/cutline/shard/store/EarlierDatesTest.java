package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.DocumentParser;
import io.cutline.shard.part.RowZones;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas of a shard. The second wrote its earlier rows on a JDK that gave Paris the clocks of Lagos, which has no summer time. */
class EarlierDatesTest {
    private static final PinnedZones OTHER_JDK =
            PinnedZones.of(Map.of("Europe/Paris", ZoneId.of("Africa/Lagos").getRules()));
    private static final String PARIS = "'2024-07-01T12:00[Europe/Paris]'";
    private static final long IN_PARIS = micros("2024-07-01T10:00:00Z");
    private static final long IN_LAGOS = micros("2024-07-01T11:00:00Z");

    private static final Mapping.Field AT = date("at");
    private static final Mapping.Field OF_STOPS = date("stops.at").within(List.of("stops"));
    private static final Mapping.Field LATE = date("late");
    private static final Mapping MAPPING =
            new Mapping(List.of(AT, new Mapping.Field("stops", FieldType.NESTED), OF_STOPS));

    @TempDir
    Path folder;

    private final List<OneShard> replicas = new ArrayList<>();
    private final List<Write> logged = new ArrayList<>();

    @AfterEach
    void close() {
        replicas.forEach(OneShard::close);
        replicas.clear();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheDocumentsOnWhichReplicasDifferAreWrittenAgain(boolean flushed) throws IOException {
        open();
        writeEarlier(
                create("paris", "{'at': " + PARIS + "}"),
                create("stops", "{'stops': [{'at': '2024-01-01'}, {'at': " + PARIS + "}]}"),
                create("oslo", "{'at': '1960-07-01T12:00[Europe/Oslo]'}"),
                create("none", "{}"));
        List<List<Object>> before = rows(0, AT);
        // What is flushed stays, and so does what a scan has cached.
        OTHER_JDK.call(() -> flushed ? flush(replicas.get(1)) : rows(1, OF_STOPS));
        assertThat(rows(1, AT)).contains(List.of("paris", IN_LAGOS));
        assertThat(rows(1, OF_STOPS)).contains(List.of("stops", IN_LAGOS));

        pass(20);

        assertThat(logged)
                .filteredOn(Write.Index.class::isInstance)
                .map(Write::id)
                .containsExactly("paris", "stops");
        for (int replica = 0; replica < 2; replica++) {
            assertThat(rows(replica, AT)).containsExactlyInAnyOrderElementsOf(before);
            assertThat(rows(replica, OF_STOPS)).contains(List.of("stops", IN_PARIS));
            var found = (Lookup.Found) replicas.get(replica).shard.get("paris");
            assertThat(found.version().number()).isEqualTo(7);
            assertThat(found.source()).isEqualTo(json("{'at': " + PARIS + "}"));
        }

        close();
        open();
        logged.clear();
        pass(20);
        assertThat(logged).as("after a restart").isEmpty();
    }

    @Test
    void aFieldThatIsMappedLaterGoesByTheFirstPinOnEveryJdk() throws IOException {
        open();
        writeEarlier(create("late", "{'late': " + PARIS + "}"));
        append(List.of(new Write.PinZones(OTHER_JDK.encoded())));
        append(List.of(new Write.PinZones(PinnedZones.ofThisJdk().encoded())));
        pass(20);
        close();
        open();

        assertThat(rows(0, LATE)).containsExactly(List.of("late", IN_LAGOS));
        assertThat(rows(1, LATE)).containsExactly(List.of("late", IN_LAGOS));
    }

    @Test
    void aDateOnWhichReplicasDifferIsInDoubtUntilItIsWrittenAgainAndAtOlderCuts() throws IOException {
        open();
        writeEarlier(create("fixed", "{'at': '2024-07-01T10:00Z'}"), create("paris", "{'at': " + PARIS + "}"));
        assertThat(doubtful(0, 1)).isEmpty();
        assertThat(doubtful(1, 0)).isEmpty();
        assertThat(doubtful(1, 1)).contains("paris");
        replicas.get(1).shard.lease("test", 1, Duration.ofHours(1));
        pass(20);
        assertThat(doubtful(1, 2)).isEmpty();
        assertThat(doubtful(1, 1)).contains("paris");
    }

    private Optional<String> doubtful(int replica, long seqNo) {
        OneShard one = replicas.get(replica);
        try (ShardReader reader = ((Shard.Opened.Ready) one.shard.openReader(seqNo)).reader()) {
            return one.store.findDoubtfulDate(
                    ((LuceneShard) one.shard).settings().index(), reader, false, AT.column());
        }
    }

    @Test
    void aNullValueGoesByThePinOfItsOwnShard() {
        var parser = DocumentParser.readerOf(new Mapping.Field(
                        "at",
                        FieldType.DATE,
                        Map.of(FieldOption.COERCE, "", FieldOption.NULL_VALUE, PARIS.replace('\'', '"')))
                .column());
        assertThat(new RowZones(ZoneEdition.JDK, Optional.of(OTHER_JDK)).call(() -> parser.apply(json("{'at': null}"))))
                .isEqualTo(IN_LAGOS);
        assertThat(parser.apply(json("{'at': null}"))).isEqualTo(IN_PARIS);
    }

    @Test
    void anAmbiguousCopyGoesByNoJdk() {
        var parser = DocumentParser.readerOf(AT.column());
        byte[] twice = json("{'at': '2024-10-27T02:30[Europe/Paris]'}");
        assertThat(OTHER_JDK.call(() -> parser.apply(twice))).isEqualTo(micros("2024-10-27T00:30:00Z"));
    }

    @Test
    void aWriteThatComesFirstIsNotUndone() throws IOException {
        open();
        writeEarlier(create("paris", "{'at': " + PARIS + "}"));
        byte[] later = json("{'at': '2024-07-01T11:00Z'}");
        replicas.get(1).store.earlierDates().logThrough((_, _, writes) -> {
            if (writes.getFirst() instanceof Write.Index) {
                append(List.of(
                        new Write.Index("paris", later, Optional.empty(), Optional.of(new Write.External(7, true)))));
            }
            return CompletableFuture.completedFuture(append(writes));
        });

        pass(20);

        assertThat(((Lookup.Found) replicas.getFirst().shard.get("paris")).source())
                .isEqualTo(later);
    }

    @Test
    void aShardWithoutEarlierRowsLogsNothing() throws IOException {
        open();
        append(List.of());
        append(List.of(create("paris", "{'at': " + PARIS + "}")));
        logged.clear();
        pass(20);
        assertThat(logged).isEmpty();
    }

    private void open() throws IOException {
        for (int replica = 0; replica < 2; replica++) {
            OneShard one = new OneShard(folder.resolve("replica" + replica), OneShard.ROOMY);
            one.store.earlierDates().logThrough((_, _, writes) -> CompletableFuture.completedFuture(append(writes)));
            replicas.add(one);
        }
    }

    private void writeEarlier(Write... writes) {
        apply(replicas.get(0), ZoneEdition.JDK, List.of(writes));
        OTHER_JDK.call(() -> apply(replicas.get(1), ZoneEdition.JDK, List.of(writes)));
    }

    private List<WriteResult> append(List<Write> writes) {
        logged.addAll(writes);
        List<WriteResult> results = apply(replicas.get(0), ZoneEdition.SHIPPED, writes);
        assertThat(apply(replicas.get(1), ZoneEdition.SHIPPED, writes)).isEqualTo(results);
        return results;
    }

    private static List<WriteResult> apply(OneShard replica, ZoneEdition edition, List<Write> writes) {
        try {
            return replica.shard.apply(
                    new Shard.Stamp(replica.shard.appliedLogIndex() + 1, 1, 0, edition == ZoneEdition.JDK ? 7 : 8),
                    MAPPING,
                    writes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static OneShard flush(OneShard replica) {
        try {
            replica.shard.commit();
            return replica;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (OneShard replica : replicas) {
                replica.background.pass(1);
                replica.background.runAll();
            }
        }
    }

    private List<List<Object>> rows(int replica, Mapping.Field field) {
        OneShard one = replicas.get(replica);
        List<Column> columns = List.of(Column.ID.in(field.nesting()), field.column());
        return one.rows(new ScanSpec(columns, Expr.TRUE, List.of(), List.of(0, 1)), one.shard.maxSeqNo());
    }

    private static Write create(String id, String source) {
        return new Write.Create(id, json(source), Optional.of(new Write.External(7, false)));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    private static long micros(String instant) {
        return 1000 * Instant.parse(instant).toEpochMilli();
    }

    private static Mapping.Field date(String name) {
        return new Mapping.Field(name, FieldType.DATE, Map.of(FieldOption.COERCE, ""));
    }
}
