package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.TableName;
import io.cutline.raft.CheckedFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataSizeTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    /** About 1.4 MB when encoded. */
    private static final Mapping LARGE = large();

    /** It has room for two of those. */
    private final MetadataRoom room = new MetadataRoom(64 << 20);

    private static Mapping large() {
        String nested = "\u540d".repeat(235);
        return new Mapping(Stream.concat(
                        Stream.of(new Mapping.Field(nested, FieldType.NESTED)),
                        IntStream.range(0, 990)
                                .mapToObj(i ->
                                        new Mapping.Field(nested + "." + i, FieldType.KEYWORD).within(List.of(nested))))
                .toList());
    }

    private static IndexInfo index(String name, Mapping mapping) {
        return new IndexInfo(name, UUID.randomUUID(), 0, true, new IndexSettings(1, 0, 1), mapping, List.of());
    }

    private static ClusterState withLarge(int indices) {
        ClusterState state = ClusterState.EMPTY.withVersion(1);
        for (int i = 0; i < indices; i++) {
            state = state.withIndex(index("t" + i, LARGE));
        }
        return state;
    }

    private static AliasChange alias(String index, String alias) {
        return new AliasChange(Optional.of(AliasWrites.IF_ALONE), index, alias);
    }

    private boolean admits(Command command, ClusterState state) {
        return room.admit(UUID.randomUUID(), command, () -> state).isEmpty();
    }

    @Test
    void commandsOnTheirWayCountTowardsTheBound() {
        UUID first = UUID.randomUUID();
        Command create = new Command.CreateIndex(index("a", LARGE));
        assertThat(room.admit(first, create, () -> withLarge(1))).isEmpty();
        assertThat(admits(new Command.CreateIndex(index("b", LARGE)), withLarge(1)))
                .isFalse();
        assertThat(room.admit(first, create, () -> withLarge(1)))
                .as("sent again")
                .isEmpty();
        room.settle(first);
        assertThat(admits(new Command.CreateIndex(index("b", LARGE)), withLarge(1)))
                .isTrue();
    }

    @Test
    void metadataBeyondTheBoundMayOnlyShrink() {
        ClusterState state = new Command.ChangeAliases(List.of(alias("t0", "old"))).applyTo(withLarge(5));
        Mapping more = new Mapping(List.of(new Mapping.Field("k", FieldType.LONG)));
        assertThat(admits(new Command.PutMapping("t0", more, 0), state)).isFalse();
        assertThat(admits(new Command.ChangeAliases(List.of(alias("t0", "a"))), state))
                .isFalse();
        assertThat(admits(new Command.Together(List.of(new Command.CreateIndex(index("a", more)))), state))
                .isFalse();
        assertThat(admits(new Command.DeleteIndex("t0"), state)).isTrue();
        var moved = List.of(new AliasChange(Optional.empty(), "t0", "old"), alias("t1", "old"));
        assertThat(admits(new Command.ChangeAliases(moved), state)).isTrue();
    }

    @Test
    void aChangeIsStoredAndSpreadWithNoCopyOfTheWholeEncoding(@TempDir Path folder) throws IOException {
        String meta = "x".repeat(16_000);
        ClusterState state = ClusterState.EMPTY.withVersion(1);
        for (int i = 0; i < 500; i++) {
            state = state.withIndex(index("t" + i, new Mapping(List.of(), Map.of(), meta + i, 0, 0)));
        }
        Codec<ClusterState> codec = Codec.of(ClusterState.class);
        byte[] whole = codec.encode(state);
        Path file = folder.resolve("state");
        long start = THREADS.getCurrentThreadAllocatedBytes();
        state.indices().values().forEach(index -> Codec.of(IndexInfo.class).encode(index));
        long passing = THREADS.getCurrentThreadAllocatedBytes() - start;

        start = THREADS.getCurrentThreadAllocatedBytes();
        CheckedFile.write(file, ClusterState.class, state);
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - start).isLessThan(passing);
        StateHistory history = new StateHistory();
        start = THREADS.getCurrentThreadAllocatedBytes();
        history.stateUpdateFor(new MetadataCalls.Stamp(1, 0), state);
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - start).isLessThan(passing);

        assertThat(Files.size(file)).isEqualTo(whole.length + 8L);
        assertThat(CheckedFile.read(file, ClusterState.class)).contains(state);
        var sent = history.stateUpdateFor(MetadataCalls.Stamp.NONE, state);
        assertThat(sent instanceof MetadataCalls.Changed(var _, byte[] bytes) ? codec.decode(bytes) : null)
                .isEqualTo(state);
    }

    @Test
    void copiesOfAMappingShareTheirLongNames() {
        Mapping copy = Codec.of(Mapping.class).decode(Codec.of(Mapping.class).encode(LARGE));
        assertThat(copy.fields().get(1).name()).isSameAs(LARGE.fields().get(1).name());
        assertThat(copy.fields().get(1).options())
                .isSameAs(LARGE.fields().get(2).options());
    }

    @Test
    void aliasesAreCheckedWithoutSpellingEachNestedTableUnderEach() {
        Mapping nested = new Mapping(IntStream.range(0, 1000)
                .mapToObj(i -> new Mapping.Field("n" + i, FieldType.NESTED))
                .toList());
        ClusterState state = ClusterState.EMPTY.withIndex(index("t", nested));
        Command command = new Command.ChangeAliases(
                IntStream.range(0, 300).mapToObj(i -> alias("t", "a" + i)).toList());
        long start = THREADS.getCurrentThreadAllocatedBytes();
        assertThat(command.applyTo(state).requireIndex("t").aliases()).hasSize(300);
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - start).isLessThan(30 << 20);
    }

    @Test
    void namesClashExactlyWhenSomeNestedTableWouldResolveToAnother() {
        Random random = new Random(1);
        int clashes = 0;
        for (int round = 0; round < 1000; round++) {
            ClusterState state = ClusterState.EMPTY;
            for (int step = 0; step < 4; step++) {
                Mapping mapping = new Mapping(List.of(new Mapping.Field(dotted(random), FieldType.NESTED)));
                IndexInfo index =
                        index(dotted(random), mapping).withAliases(Map.of(dotted(random), AliasWrites.NEVER), 0);
                ClusterState next = state.withIndex(index);
                if (next.indices().values().stream()
                        .flatMap(each -> each.aliases().keySet().stream())
                        .anyMatch(next.indices()::containsKey)) {
                    // An alias with an index's name is refused sooner.
                    continue;
                }
                boolean refused = catchThrowable(() -> TableName.requireDistinct(next, Set.of(index.name()))) != null;
                assertThat(refused).as("%s", next.indices()).isEqualTo(hasClash(next));
                clashes += refused ? 1 : 0;
                state = refused ? state : next;
            }
        }
        assertThat(clashes).isBetween(100, 3000);
    }

    private static String dotted(Random random) {
        return random.ints(1 + random.nextInt(3), 'a', 'c')
                .mapToObj(Character::toString)
                .collect(Collectors.joining("."));
    }

    private static boolean hasClash(ClusterState state) {
        return state.indices().values().stream()
                .anyMatch(index -> Stream.concat(Stream.of(index.name()), index.aliases().keySet().stream())
                        .anyMatch(owner -> index.mapping().nestedTables().stream()
                                .anyMatch(table -> !TableName.resolve(table.nameIn(owner), state)
                                        .index()
                                        .equals(owner))));
    }
}
