package io.cutline.shard.store;

import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.numbering.LocalNumberings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One node with one replica, for tests of its numbers. What it proposes waits until the test puts it in the log. */
final class NumberedCopy implements AutoCloseable {
    static final ShardStore.Settings SETTINGS = new ShardStore.Settings(OneShard.INDEX, 0, 3, 1000);

    final ManualBackground background = new ManualBackground();
    final LuceneShardStore store;
    Shard shard;
    Path folder;
    int writesUntilFailure = Integer.MAX_VALUE;

    private final ShardStore.Settings settings;

    NumberedCopy(Path folder, Limits limits, Queue<Write.Renumber> proposals) throws IOException {
        this(folder, SETTINGS, limits, proposals);
    }

    NumberedCopy(Path folder, ShardStore.Settings settings, Limits limits, Queue<Write.Renumber> proposals)
            throws IOException {
        this.settings = settings;
        store = TestStores.create(
                limits, background::nanoTime, background, path -> new FaultyDisk(path, this::maybeFail));
        numberings().proposeThrough((_, _, entry) -> {
            proposals.add(entry);
            return CompletableFuture.failedFuture(new IOException("no reply"));
        });
        open(folder);
    }

    LocalNumberings numberings() {
        return store.numberings();
    }

    private void maybeFail() throws IOException {
        if (writesUntilFailure-- <= 0) {
            throw new IOException("No space left on device");
        }
    }

    private void open(Path at) throws IOException {
        folder = at;
        writesUntilFailure = Integer.MAX_VALUE;
        shard = store.open(at, settings, _ -> {});
    }

    /** Loses power, and comes back with this disk. */
    void restartOn(Path disk) throws IOException {
        shard.close();
        open(disk);
    }

    /** Copies the last commit, as it is sent to a new replica. */
    Path copyTo(Path target) throws IOException {
        Files.createDirectories(target);
        try (Shard.CommitFiles files = shard.pinCommit()) {
            for (String name : files.names()) {
                Files.copy(folder.resolve(name), target.resolve(name));
            }
        }
        return target;
    }

    long floor() {
        return ((Shard.Opened.Expired) shard.openReader(-2)).floorSeqNo();
    }

    /** Does all the background work of each second. */
    void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            background.pass(1);
            background.runAll();
        }
    }

    List<Path> epochFiles() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith("numbering-"))
                    .sorted()
                    .toList();
        }
    }

    /** As a new file, since the old one may be mapped. */
    static void flipBit(Path file, double where) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) (where * bytes.length)] ^= 1;
        Files.delete(file);
        Files.write(file, bytes);
    }

    @Override
    public void close() {
        store.close();
    }
}
