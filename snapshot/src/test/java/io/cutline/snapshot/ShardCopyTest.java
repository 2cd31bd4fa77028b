package io.cutline.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.store.LuceneShardStore;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.archive.Damaged;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.Piece;
import io.cutline.snapshot.store.MemoryStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardCopyTest {
    private static final UUID FIRST = new UUID(1, 1);
    private static final UUID SECOND = new UUID(2, 2);
    private static final int CUT = 99;

    private final NavigableMap<String, byte[]> blobs = new TreeMap<>();
    private final LuceneShardStore store = new LuceneShardStore(() -> 0);

    @TempDir
    Path root;

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void onlyNewFilesAreSentAndAnotherReplicasNamesakesAreNew() throws IOException {
        Shard shard = filled("a");
        List<Manifest.File> first = copier().send(FIRST, shard, root.resolve("a"), CUT, List.of());
        write(shard, 150, 160);
        assertThat(sentIn(SECOND, copier().send(SECOND, shard, root.resolve("a"), 159, first)))
                .contains("_1.cfs")
                .noneMatch(name -> name.startsWith("_0"));
        assertThat(sentIn(SECOND, copier().send(SECOND, filled("b"), root.resolve("b"), CUT, first)))
                .containsExactlyInAnyOrderElementsOf(sentIn(FIRST, first));
    }

    @Test
    void aFileOfSeveralPiecesComesBackWhole() throws IOException {
        Shard shard = open("a");
        byte[] noise = new byte[Piece.BYTES / 16];
        Random random = new Random(1);
        String source = "";
        for (int n = 0; n < 18; n++) {
            random.nextBytes(noise);
            source = "{\"noise\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}";
            shard.apply(new Shard.Stamp(n, 1, 0), Mapping.EMPTY, List.of(document(n, source)));
        }
        List<Manifest.File> files = copier().send(FIRST, shard, root.resolve("a"), 17, List.of());
        assertThat(files).anyMatch(file -> file.pieces().size() > 1);
        copier().fetch(new Manifest.Shard(17, "n0", files), root.resolve("b"), () -> {});
        assertThat(((Lookup.Found) open("b").get("d17")).source()).isEqualTo(source.getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void aFetchThatStopsAtAnyStepLeavesNoShardAndCarriesOnFromThere() throws IOException {
        Manifest.Shard sent = sent();
        for (int stop = 0; stop < sent.files().size(); stop++) {
            Path folder = root.resolve("b" + stop);
            AtomicInteger left = new AtomicInteger(stop);
            AtomicInteger fetched = new AtomicInteger();
            ShardCopy copier = copier(() -> {
                if (left.getAndDecrement() == 0) {
                    throw new IOException("the power is lost");
                }
            });
            assertThatThrownBy(() -> copier.fetch(sent, folder, fetched::incrementAndGet))
                    .hasMessage("the power is lost");
            assertThat(folder).doesNotExist();
            copier.fetch(sent, folder, fetched::incrementAndGet);
            assertThat(fetched).hasValue(sent.files().size());
            assertThat(open("b" + stop).count()).isEqualTo(CUT + 1);
        }
    }

    @Test
    void aFetchTrustsNothingThatACrashHasLeft() throws IOException {
        Manifest.Shard sent = sent();
        copier().fetch(sent, root.resolve("b.part"), () -> {});
        Files.writeString(root.resolve("b.part/_0.cfs"), "torn");
        copier().fetch(sent, root.resolve("b"), () -> {});
        assertThat(open("b").count()).isEqualTo(CUT + 1);
    }

    @Test
    void aPieceThatHasRottedInTheRepositoryIsSentAgain() throws IOException {
        Shard shard = filled("a");
        List<Manifest.File> first = copier().send(FIRST, shard, root.resolve("a"), CUT, List.of());
        blobs.firstEntry().getValue()[7] ^= 1;
        List<Manifest.File> second = copier().send(SECOND, shard, root.resolve("a"), CUT, first);
        assertThat(sentIn(SECOND, second)).hasSize(1);
        copier().fetch(new Manifest.Shard(CUT, "n0", second), root.resolve("b"), () -> {});
        assertThat(open("b").count()).isEqualTo(CUT + 1);
    }

    @Test
    void aPieceThatIsStoredWronglyFailsTheCopy() throws IOException {
        Shard shard = filled("a");
        ShardCopy copier = copier(() -> blobs.values().forEach(bytes -> bytes[0] = 0));
        assertThatThrownBy(() -> copier.send(FIRST, shard, root.resolve("a"), CUT, List.of()))
                .isInstanceOf(Damaged.class);
    }

    @Test
    void damageToAnyPieceIsFound() throws IOException {
        Manifest.Shard sent = sent();
        assertThat(blobs).hasSameSizeAs(sent.files());
        blobs.forEach((key, bytes) -> {
            bytes[bytes.length / 2] ^= 1;
            Path folder = root.resolve(Path.of(key).getFileName());
            assertThatThrownBy(() -> copier().fetch(sent, folder, () -> {}))
                    .isInstanceOf(Damaged.class)
                    .hasMessageContaining(key);
            bytes[bytes.length / 2] ^= 1;
            assertThat(folder).doesNotExist();
        });
    }

    @Test
    void aFileThatHasRottedIsNotSent() throws IOException {
        Shard shard = filled("a");
        shard.commit();
        try (FileChannel file = FileChannel.open(root.resolve("a/_0.cfs"), StandardOpenOption.WRITE)) {
            file.write(StandardCharsets.UTF_8.encode("rotten"), file.size() / 2);
        }
        assertThatThrownBy(() -> copier().send(FIRST, shard, root.resolve("a"), CUT, List.of()))
                .hasMessageContaining("_0.cfs does not match");
    }

    @Test
    void aManifestCannotNameAFileOutsideTheShard() {
        assertThatThrownBy(() -> new Manifest.File("../_0.cfs", 1, "", List.of(new Piece(FIRST, "0".repeat(64)))))
                .isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> new Piece(FIRST, "../../other")).isInstanceOf(IllegalArgumentException.class);
    }

    private Manifest.Shard sent() throws IOException {
        return new Manifest.Shard(CUT, "n0", copier().send(FIRST, filled("a"), root.resolve("a"), CUT, List.of()));
    }

    private static List<String> sentIn(UUID snapshot, List<Manifest.File> files) {
        return files.stream()
                .filter(file -> file.pieces().getFirst().owner().equals(snapshot))
                .map(Manifest.File::name)
                .toList();
    }

    private ShardCopy copier() {
        return copier(() -> {});
    }

    private ShardCopy copier(IORunnable step) {
        return new ShardCopy(new Archive(new MemoryStore(blobs, step)), _ -> {});
    }

    private Shard open(String name) throws IOException {
        return store.open(
                Files.createDirectories(root.resolve(name)),
                new ShardStore.Settings(UUID.randomUUID(), 0, 0, 1000),
                _ -> {});
    }

    private Shard filled(String name) throws IOException {
        Shard shard = open(name);
        write(shard, 0, 150);
        return shard;
    }

    private static void write(Shard shard, int from, int to) throws IOException {
        shard.apply(
                new Shard.Stamp(from, 1, 0),
                Mapping.EMPTY,
                IntStream.range(from, to).mapToObj(n -> document(n, "{}")).toList());
    }

    private static Write document(int n, String source) {
        return new Write.Index("d" + n, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }
}
