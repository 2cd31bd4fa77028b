package io.cutline.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.reflect.Reflection;
import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Admin;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Writes that come by no protocol, to an index that maps new fields. */
class IngestTest {
    private static final IndexInfo INDEX = new IndexInfo(
                    "logs",
                    new UUID(0, 0),
                    0,
                    true,
                    new IndexSettings(1, 0, 1),
                    new Mapping(List.of(), Map.of("", Mapping.Dynamic.TRUE), "", 0, 0),
                    List.of(new GroupInfo(new UUID(1, 0), 0, 1, List.of("a"), List.of("a"))))
            .withAliases(Map.of("current", AliasWrites.IF_ALONE), 1);
    private static final WriteResult SAVED = new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(0, 1, 1));

    private final ClientPresence client = new ClientPresence(() -> CompletableFuture.completedFuture(true));
    private final WriteRequest request = new WriteRequest(Caller.UNRESTRICTED, client, _ -> {});
    private final List<ClientPresence> sentFor = new CopyOnWriteArrayList<>();
    private final CompletableFuture<IndexInfo> mapped = new CompletableFuture<>();
    private final Ingest ingest;

    IngestTest() {
        ClusterState state = ClusterState.EMPTY.withIndex(INDEX);
        MetadataView catalog = new MetadataView() {
            @Override
            public ClusterState state() {
                return state;
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.completedFuture(state);
            }

            @Override
            public CompletableFuture<ClusterState> surelyLeased() {
                return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("too few voters"));
            }
        };
        SimNode node = new Simulation(1).start("node");
        ingest = new Ingest(
                catalog,
                new Documents(node, node, new PeerHealth(node, node), catalog),
                Reflection.newProxy(Admin.class, (_, _, _) -> mapped),
                (_, _) -> {
                    throw new AssertionError("there are no templates");
                },
                (_, writes, _) -> {
                    sentFor.add(ClientPresence.current());
                    mapped.complete(INDEX);
                    return CompletableFuture.completedFuture(Collections.nCopies(writes.size(), SAVED));
                });
    }

    /** The field is mapped only once the plain write has gone ahead, so other threads send both. */
    @Test
    void writesThatWaitedForANewFieldAreStillTheirClients() {
        List<WriteOutcome> outcomes =
                client.call(() -> bulk(request, write("logs", "a", "{\"new\":1}"), write("logs", "b", "{}")));

        assertThat(outcomes).containsOnly(new WriteOutcome.InIndex(INDEX, SAVED));
        assertThat(sentFor).containsExactly(client, client);
    }

    @Test
    void aNameThatMeansNoIndexFailsItsWriteAlone() {
        List<WriteOutcome> outcomes =
                bulk(request, write("absent", "a", "{}"), write("logs", "a", "{}"), write("lo*", "a", "{}"));

        assertThat(outcomes.get(1)).isEqualTo(new WriteOutcome.InIndex(INDEX, SAVED));
        assertThat(List.of(outcomes.getFirst(), outcomes.getLast()))
                .map(outcome -> ((WriteOutcome.NoIndex) outcome).failure().code())
                .containsExactly(ErrorCode.INDEX_NOT_FOUND, ErrorCode.BAD_REQUEST);
    }

    @Test
    void anAliasThatCannotBeVouchedForIsRefusedWithNoWaitForItsIndex() {
        mapped.completeExceptionally(ErrorCode.UNAVAILABLE.error("its index was waited for"));

        List<WriteOutcome> outcomes = bulk(request, write("current", "a", "{}"), write("logs", "b", "{}"));

        assertThat(((WriteOutcome.NoIndex) outcomes.getFirst()).failure().toString())
                .contains("too few voters");
        assertThat(outcomes.getLast()).isEqualTo(new WriteOutcome.InIndex(INDEX, SAVED));
    }

    @Test
    void aCallerWithoutTheRightSendsNothing() {
        WriteRequest denied = new WriteRequest(new Caller("ana", () -> Rights.NONE), client, _ -> {});

        assertThatThrownBy(() -> ingest.write(denied, write("logs", "a", "{}")))
                .hasMessageContaining("lacks the write right");
        assertThat(bulk(denied, write("logs", "a", "{}"))).singleElement().isInstanceOf(WriteOutcome.NoIndex.class);
        assertThat(sentFor).isEmpty();
    }

    private List<WriteOutcome> bulk(WriteRequest by, NamedWrite... writes) {
        BulkRoom room = ingest.newRoom();
        List.of(writes).forEach(write -> room.count(write.name(), 1));
        return ImmutableList.copyOf(ingest.beginBulk(by, room, Set.of()).send(List.of(writes)));
    }

    private static NamedWrite write(String name, String id, String source) {
        return new NamedWrite(name, new Write.Create(id, source.getBytes(StandardCharsets.UTF_8)));
    }
}
