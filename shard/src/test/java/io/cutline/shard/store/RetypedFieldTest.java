package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.part.MappingHistory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Once the metadata had forgotten a field, an older build let it be added again with another type. */
class RetypedFieldTest {
    private static final String HISTORY = "mapping_history";
    private static final Mapping.Field N_AS_DOUBLE = new Mapping.Field("n", FieldType.DOUBLE);
    private static final Mapping REPLACED = new Mapping(List.of(
            N_AS_DOUBLE, new Mapping.Field("key", FieldType.KEYWORD), new Mapping.Field("more", FieldType.LONG)));

    @TempDir
    Path folder;

    @Test
    void aFieldThatIsAskedForAsAnotherTypeIsReadFromTheSources() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(100, 101);
            one.settle(1);
            one.put(200, 201);

            assertThat(values(one, N_AS_DOUBLE)).containsExactly(100.0, 200.0);
            assertThat(values(one, new Mapping.Field("key", FieldType.TEXT))).containsExactly("k100", "k200");
            assertThat(values(one, new Mapping.Field("key", FieldType.LONG))).containsExactly(null, null);
            assertThat(values(one, new Mapping.Field("n", FieldType.LONG))).containsExactly(100L, 200L);
        }
    }

    @Test
    void soIsOneThatIsAskedForWithOtherOptionsOrAnotherRange() throws IOException {
        Mapping.Field shortKey = new Mapping.Field("key", FieldType.KEYWORD, Map.of(FieldOption.IGNORE_ABOVE, "2"));
        Mapping.Field unsigned = new Mapping.Field("n", FieldType.UNSIGNED_LONG);
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(-1, 1);
            one.settle(1);
            one.put(-200, -199);

            assertThat(values(one, shortKey)).containsExactly(null, "k0", null);
            assertThat(values(one, unsigned)).containsExactly(null, 0L, null);
        }
    }

    /** The digests are those that format 4 has for these two fields. */
    @Test
    void aFieldWithoutOptionsKeepsItsStoredDigest() {
        MappingHistory history = MappingHistory.decode(
                new MappingHistory.Encoded("tBZ9SvtG4oebAV0Yr1MBRE8CawD9slvSTJVsSIWBU3M=", "3\n5"));

        assertThat(history.firstSeqNo(new Mapping.Field("key", FieldType.KEYWORD).column()))
                .hasValue(3);
        assertThat(history.firstSeqNo(new Mapping.Field("at", FieldType.DATE).column()))
                .hasValue(5);
    }

    @Test
    void aLogThatReplacesTheMappingChangesNoEarlierRow() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(100, 101);
            writeUnderReplacedMapping(one);

            assertThat(values(one, N_AS_DOUBLE)).containsExactly(100.0, 200.0);
            assertThat(values(one, REPLACED.fields().get(1))).containsExactly("k100", "k200");
        }
    }

    @Test
    void noValueThatAnOlderBuildStoredAsAnotherTypeIsBelieved() throws IOException {
        leaveAsAnOlderBuildWould();
        try (OneShard one = openFor(REPLACED)) {
            assertThat(values(one, N_AS_DOUBLE)).containsExactly(100.0, 200.0);
            writeUnderReplacedMapping(one);
            assertThat(values(one, N_AS_DOUBLE)).containsExactly(100.0, 200.0);
        }
    }

    @Test
    void whatAnOlderBuildStoredIsCheckedOnceAndBelievedFromWhereItIsRight() throws IOException {
        leaveAsAnOlderBuildWould();
        openFor(REPLACED).close();
        openFor(Mapping.EMPTY).close();

        try (Directory files = FSDirectory.open(folder)) {
            Map<String, String> data = SegmentInfos.readLatestCommit(files).getUserData();
            MappingHistory history = MappingHistory.decode(CommitData.from(data).mappingHistory());
            assertThat(data).doesNotContainKey(HISTORY);
            assertThat(REPLACED.fields())
                    .map(field -> field.name() + " "
                            + history.firstSeqNo(field.column()).orElseThrow())
                    .containsExactly("n 1", "key 0", "more 0");
        }
    }

    @ParameterizedTest
    @CsvSource({"LONG, 100, 200", "INTEGER, 100, 200", "KEYWORD, ,", "TEXT, ,"})
    void norIsOneBelievedOfWhichTheMetadataHasAThirdTypeOrNone(FieldType type, Long first, Long second)
            throws IOException {
        leaveAsAnOlderBuildWould();
        Mapping.Field field = new Mapping.Field("n", type);
        try (OneShard one = openFor(new Mapping(List.of(field)))) {
            assertThat(values(one, field)).containsExactly(first, second);
            assertThat(values(one, REPLACED.fields().get(1))).containsExactly("k100", "k200");
        }
    }

    @Test
    void rowsFromBothSidesOfSuchALogAreFlushedTogether() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(100, 101);
            writeUnderReplacedMapping(one);
            one.settle(1);

            assertThat(values(one, N_AS_DOUBLE)).containsExactly(100.0, 200.0);
            assertThat(values(one, REPLACED.fields().get(1))).containsExactly("k100", "k200");
        }
    }

    /** Lucene allows a field only one kind of value, so the older build could never flush such a log. */
    @ParameterizedTest
    @CsvSource({"KEYWORD", "TEXT"})
    void aLogThatTurnsANumberIntoAStringIsFlushed(FieldType type) throws IOException {
        Mapping.Field field = new Mapping.Field("n", type);
        Mapping replaced = new Mapping(
                List.of(field, REPLACED.fields().get(1), REPLACED.fields().get(2)));
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(100, 101);
            one.settle(1);
            byte[] source = "{\"n\": \"word\"}".getBytes(StandardCharsets.UTF_8);
            one.shard.apply(
                    new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0),
                    replaced,
                    List.of(new Write.Index("w", source, Optional.empty())));
            one.settle(1);

            assertThat(one.failures).isEmpty();
            assertThat(values(one, field)).containsExactly(null, "word");
        }
    }

    private void leaveAsAnOlderBuildWould() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(100, 101);
            one.settle(1);
            writeUnderReplacedMapping(one);
            one.settle(1);
            one.shard.close();
        }
        commitNamedHistory(folder, "key 0\nn 0\nmore 1");
    }

    /** As older builds did, in place of today's. */
    static void commitNamedHistory(Path folder, String history) throws IOException {
        try (Directory files = FSDirectory.open(folder)) {
            SegmentInfos commit = SegmentInfos.readLatestCommit(files);
            Map<String, String> data = new HashMap<>(commit.getUserData());
            data.keySet().removeIf(key -> key.startsWith("parsed_"));
            data.put(HISTORY, history);
            commit.setUserData(data, true);
            commit.commit(files);
        }
    }

    private OneShard openFor(Mapping mapping) throws IOException {
        return new OneShard(
                folder, OneShard.ROOMY, new ShardStore.Settings(OneShard.INDEX, 0, 0, OneShard.MAX_TERMS, mapping));
    }

    private static void writeUnderReplacedMapping(OneShard one) throws IOException {
        one.shard.apply(
                new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0),
                REPLACED,
                List.of(OneShard.document("d200", 200)));
    }

    private static List<Object> values(OneShard one, Mapping.Field field) {
        return one
                .rows(new ScanSpec(List.of(field.column()), Expr.TRUE, List.of(), List.of(0)), one.shard.maxSeqNo())
                .stream()
                .map(List::getFirst)
                .toList();
    }
}
