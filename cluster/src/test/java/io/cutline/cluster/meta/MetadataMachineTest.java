package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Rights;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.Author;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.User;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataMachineTest {
    @TempDir
    Path folder;

    private long index;

    @Test
    void aResentRequestIsAppliedOnceAlsoOnAReplicaBuiltFromASnapshot(@TempDir Path received, @TempDir Path other)
            throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> {});
        MetadataMachine.Request delete = request(new Command.DeleteIndex("a"));
        apply(machine, create("a", Mapping.EMPTY));
        Object outcome = apply(machine, delete);
        UUID deleted = machine.state().deletions().get("a").index();
        apply(machine, request(new Command.FinishDeletion(deleted)));
        apply(machine, create("a", Mapping.EMPTY));
        while (machine.durable().equals(Machine.Position.NONE)) {
            apply(machine, new MetadataMachine.Post(new byte[] {1}));
        }
        try (Machine.Snapshot snapshot = machine.snapshot()) {
            for (Map.Entry<String, Path> file : snapshot.files().entrySet()) {
                Files.copy(file.getValue(), received.resolve(file.getKey()));
            }
        }
        new MetadataMachine(other, () -> {}).install(received);

        MetadataMachine rebuilt = new MetadataMachine(other, () -> {});
        assertThat(apply(rebuilt, delete)).isEqualTo(outcome);
        assertThat(rebuilt.state()).isEqualTo(machine.state());
        assertThat(rebuilt.state().version()).isEqualTo(4);
        assertThat(rebuilt.metadataBlob()).containsExactly(1);
    }

    @Test
    void postsLeaveTheStateAloneAlsoAcrossACheckpoint() throws IOException {
        AtomicInteger changes = new AtomicInteger();
        MetadataMachine machine = new MetadataMachine(folder, changes::incrementAndGet);
        apply(machine, create("a", Mapping.EMPTY));
        ClusterState before = machine.state();
        for (int i = 0; i < 600; i++) {
            apply(machine, new MetadataMachine.Post(new byte[2000]));
        }
        assertThat(machine.state()).isEqualTo(before);
        assertThat(changes).hasValue(1);
        assertThat(new MetadataMachine(folder, () -> {}).state()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "", ".", "..", "../x", "a/b", "a\\b", "Orders", "_a", "-a", "+a", "a b", "a,b", "a*", "a:b", "a#",
                "a\0b"
            })
    void aBadNameIsRefused(String name) throws IOException {
        assertRefused(create(name, Mapping.EMPTY), ErrorCode.BAD_INDEX_NAME);
    }

    @Test
    void tooLongANameOrTooManyFieldsAreRefused() throws IOException {
        assertRefused(create("é".repeat(128), Mapping.EMPTY), ErrorCode.BAD_INDEX_NAME);
        assertRefused(create("a", new Mapping(fields(0, 1001))), ErrorCode.BAD_REQUEST);
    }

    @Test
    void theLimitOnFieldsCountsThoseThatTheIndexHasAlready() throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> {});
        apply(machine, create("a", new Mapping(fields(0, 600))));
        assertThat(apply(machine, addFields("a", 500, 1000))).isInstanceOf(MetadataMachine.Done.class);
        assertThat(apply(machine, addFields("a", 1000, 1001))).isInstanceOf(MetadataMachine.Refused.class);
        assertThat(machine.state().requireIndex("a").mapping().fields()).hasSize(1000);
    }

    @Test
    void aChangeToAUserIsJudgedByWhatItsAuthorIsWhenItIsApplied() throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> {});
        Optional<Author> leaked = Optional.of(new Author("bob", "leaked"));
        Optional<Author> fresh = Optional.of(new Author("bob", "fresh"));
        apply(machine, putUser("bob", "leaked", Optional.of(Rights.ALL), Optional.empty()));
        apply(machine, putUser("ana", "hers", Optional.of(Rights.NONE), leaked));
        apply(machine, putUser("bob", "fresh", Optional.of(Rights.NONE), Optional.empty()));
        for (MetadataMachine.Request late : List.of(
                putUser("bob", "taken back", Optional.empty(), leaked),
                putUser("eve", "new", Optional.of(Rights.ALL), leaked),
                putUser("bob", "fresh", Optional.of(Rights.ALL), fresh),
                putUser("ana", "his", Optional.empty(), fresh),
                request(new Command.DeleteUser("ana", fresh)))) {
            assertThat(apply(machine, late)).as("%s", late).isInstanceOf(MetadataMachine.Refused.class);
        }
        apply(machine, putUser("bob", "his own", Optional.empty(), fresh));
        assertThat(machine.state().users())
                .isEqualTo(Map.of("ana", new User("hers", Rights.NONE), "bob", new User("his own", Rights.NONE)));
    }

    @Test
    void aChangeToARoleIsJudgedByItsAuthorsRolesWhenItIsApplied() throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> {});
        Optional<Author> bob = Optional.of(new Author("bob", "his"));
        apply(machine, putUser("bob", "his", Optional.of(Rights.NONE), Optional.empty()));
        apply(
                machine,
                change(
                        new AccessChange.PutRole("ops", AccessChange.Expect.NEW, Optional.of(Rights.ALL), Map.of()),
                        Optional.empty()));
        apply(machine, change(new AccessChange.GrantRole("bob", "ops", false), Optional.empty()));
        assertThat(apply(machine, change(new AccessChange.Grant("ops", Rights.ALL, true), bob)))
                .isInstanceOf(MetadataMachine.Done.class);
        for (AccessChange late : List.of(
                new AccessChange.Grant("ops", Rights.ALL, false),
                new AccessChange.Grant("bob", Rights.ALL, false),
                new AccessChange.GrantRole("bob", "ops", true),
                new AccessChange.PutUser(
                        "bob",
                        AccessChange.Expect.ANYTHING,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.of(Set.of())))) {
            assertThat(apply(machine, change(late, bob))).as("%s", late).isInstanceOf(MetadataMachine.Refused.class);
        }
    }

    private static MetadataMachine.Request change(AccessChange change, Optional<Author> by) {
        return request(new Command.ChangeAccess(List.of(change), by));
    }

    @Test
    void anIndexRecordsWhenItsAliasChangedOnAnother() throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> {});
        List.of("a", "b").forEach(name -> apply(machine, create(name, Mapping.EMPTY)));
        for (Command command : List.of(
                alias(Optional.of(AliasWrites.IF_ALONE), "a"),
                alias(Optional.of(AliasWrites.IF_ALONE), "b"),
                alias(Optional.empty(), "b"),
                alias(Optional.of(AliasWrites.ALWAYS), "b"),
                new Command.DeleteIndex("b"))) {
            apply(machine, request(command));
            assertThat(machine.state().requireIndex("a").aliasedIn())
                    .as("%s", command)
                    .isEqualTo(machine.state().version());
        }
    }

    private static Command alias(Optional<AliasWrites> added, String index) {
        return new Command.ChangeAliases(List.of(new AliasChange(added, index, "live")));
    }

    private static MetadataMachine.Request putUser(
            String name, String verifier, Optional<Rights> rights, Optional<Author> by) {
        return request(new Command.PutUser(name, Optional.of(verifier), rights, by));
    }

    private static MetadataMachine.Request addFields(String index, int from, int to) {
        return new MetadataMachine.Request(
                UUID.randomUUID(), new Command.PutMapping(index, new Mapping(fields(from, to)), 0));
    }

    private static List<Mapping.Field> fields(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> new Mapping.Field("f" + i, FieldType.LONG))
                .toList();
    }

    private void assertRefused(MetadataMachine.Request request, ErrorCode code) throws IOException {
        MetadataMachine machine = new MetadataMachine(folder, () -> {});
        assertThat(apply(machine, request))
                .isInstanceOfSatisfying(
                        MetadataMachine.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo(code));
        assertThat(machine.state()).isEqualTo(ClusterState.EMPTY);
    }

    private Object apply(MetadataMachine machine, MetadataMachine.Entry entry) {
        return machine.apply(new Machine.Position(1, ++index), MetadataMachine.Entry.ENCODING.encode(entry));
    }

    private static MetadataMachine.Request create(String name, Mapping mapping) {
        return request(new Command.CreateIndex(
                new IndexInfo(name, UUID.randomUUID(), 0, false, IndexSettings.DEFAULT, mapping, List.of())));
    }

    private static MetadataMachine.Request request(Command command) {
        return new MetadataMachine.Request(UUID.randomUUID(), command);
    }
}
