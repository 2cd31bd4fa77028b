package io.cutline.cluster.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.GroupInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
    private static final Roster ROSTER =
            new Roster(3, GroupInfo.unstarted(new UUID(1, 2), 0, 0, List.of("a")), Map.of("a", "host:1"));

    @TempDir
    Path root;

    @BeforeEach
    void join() throws IOException {
        try (DataFolder folder = DataFolder.open(root, "a")) {
            folder.writeRoster(ROSTER);
            folder.replica(ROSTER.cluster()).create();
        }
    }

    @Test
    void otherAccountsAreShutOutOfAFolderThatWasOpenToThem() throws IOException {
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
        DataFolder.open(root, "a").close();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
                .isEqualTo("rwx------");
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 9})
    void theReleaseThatAClusterCameFromOutlivesItsUpgrade(int release, @TempDir Path home) throws IOException {
        WireLevel before = new WireLevel(release, WireLevel.NEWEST);
        try (DataFolder folder = DataFolder.open(home, "a", before)) {
            folder.stamp();
            folder.barBuildsBefore(WireLevel.NEWEST);
            folder.stamp(WireLevel.NEWEST);
            before.raiseTo(WireLevel.NEWEST);
        }
        WireLevel restarted = new WireLevel(WireLevel.OLDEST, WireLevel.NEWEST);
        DataFolder.open(home, "a", restarted).close();

        assertThat(List.of(before, restarted)).map(WireLevel::lastBeforeTen).containsOnly(release);
    }

    @Test
    void soDoesThatWhichANewcomerWasToldOf(@TempDir Path home) throws IOException {
        WireLevel joining = new WireLevel(WireLevel.NEWEST, WireLevel.NEWEST);
        try (DataFolder folder = DataFolder.open(home, "a", joining)) {
            joining.noteSkippingNine();
            folder.writeRoster(new Roster(1, GroupInfo.unstarted(new UUID(0, 1), 0, 0, List.of("b")), Map.of()));
        }
        WireLevel restarted = new WireLevel(WireLevel.OLDEST, WireLevel.NEWEST);
        DataFolder.open(home, "a", restarted).close();

        assertThat(restarted.lastBeforeTen()).isEqualTo(8);
    }

    @Test
    void oneNodeAtATimeAndOnlyItsOwner() throws IOException {
        try (DataFolder _ = DataFolder.open(root, "a")) {
            assertRefused("a", "in use by another node");
        }
        assertRefused("b", "belongs to node a, not to b");
        DataFolder.open(root, "a").close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"trash/letter.txt", "spill/report.txt", "queries"})
    void somebodyElsesFilesAreNotTakenForANodes(String name, @TempDir Path home) throws IOException {
        Path theirs = home.resolve(name);
        Files.createDirectories(theirs.getParent());
        Files.writeString(theirs, "not the node's");
        assertThatThrownBy(() -> DataFolder.open(home, "a").close()).hasMessageContaining("Choose an empty folder");
        assertThat(theirs).exists();
    }

    @Test
    void oneDamagedIdentityFileIsSurvivedAndTwoAreRefused() throws IOException {
        Files.writeString(root.resolve("node"), "what was once a record");
        try (DataFolder folder = DataFolder.open(root, "a")) {
            assertThat(folder.readRoster()).contains(ROSTER);
        }
        Files.writeString(root.resolve("node"), "");
        Files.writeString(root.resolve("node.spare"), "");
        assertRefused("a", "damaged identity files");
    }

    @Test
    void replicasOfNoKnownOwnerAreRefused() throws IOException {
        Files.delete(root.resolve("node"));
        Files.delete(root.resolve("node.spare"));
        assertRefused("a", "holds replicas");
    }

    @Test
    void whatWasFirstSetAsideOutlivesAFailedRebuild() throws IOException {
        try (DataFolder folder = DataFolder.open(root, "a")) {
            ReplicaFolder replica = folder.replica(ROSTER.cluster());
            Files.writeString(replica.path().resolve("data"), "original");
            replica.setAside();
            replica.create();
            replica.setAside();
            assertThat(root.resolve("damaged/" + ROSTER.cluster() + "/data")).hasContent("original");
            replica.delete();
            assertThat(folder.groups()).isEmpty();
        }
    }

    @Test
    void theNamesThatLeadToANewFolderAreSynced() throws IOException {
        Path parent = root.toRealPath().resolve("new");
        Path events = root.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DataFolder.open(parent.resolve("data"), "b").close();
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events))
                .filteredOn(event -> event.hasField("path"))
                .extracting(event -> event.getString("path"))
                .contains(parent.toString(), parent.getParent().toString());
    }

    private void assertRefused(String node, String why) {
        assertThatThrownBy(() -> DataFolder.open(root, node))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(why);
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "queries", "joins", "forgotten"})
    void whatAnEarlierBuildLeftOpenIsClosed(String name) throws IOException {
        Path left = Files.writeString(root.resolve(name), "");
        Files.setPosixFilePermissions(left, PosixFilePermissions.fromString("rw-r--r--"));
        DataFolder.open(root, "a").close();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(left)))
                .isEqualTo("rw-------");
    }
}
