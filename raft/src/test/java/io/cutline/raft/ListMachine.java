package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.wire.Codec;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** A list of strings, which is durable when the test says so. Its snapshot has folders, and an empty file. */
final class ListMachine implements Machine {
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    public record Stored(Position position, List<String> entries) {}

    private final Path file;
    private final List<String> entries = new ArrayList<>();
    private Position applied = Position.NONE;
    private volatile Position durable = Position.NONE;
    final AtomicInteger installs = new AtomicInteger();
    final AtomicInteger pins = new AtomicInteger();
    volatile boolean broken;
    volatile Runnable onInstall = () -> {};

    ListMachine(Path folder) throws IOException {
        file = Files.createDirectories(folder).resolve("state");
        if (Files.exists(file)) {
            load();
        }
    }

    private void load() throws IOException {
        Stored stored = CODEC.decode(Files.readAllBytes(file));
        entries.clear();
        entries.addAll(stored.entries());
        applied = stored.position();
        durable = applied;
    }

    @Override
    public synchronized Object apply(Position position, byte[] entry) throws IOException {
        if (broken) {
            throw new IOException("No space left on device");
        }
        assertThat(position.index()).isGreaterThan(applied.index());
        entries.add(new String(entry, StandardCharsets.UTF_8));
        applied = position;
        return entries.size();
    }

    synchronized List<String> entries() {
        return List.copyOf(entries);
    }

    synchronized void commit() throws IOException {
        Path next = Files.write(file.resolveSibling("next"), CODEC.encode(new Stored(applied, entries)));
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        durable = applied;
    }

    @Override
    public Position durable() {
        return durable;
    }

    @Override
    public synchronized Snapshot snapshot() throws IOException {
        Path pinned = Files.createLink(file.resolveSibling(UUID.randomUUID().toString()), file);
        Path empty = Files.write(file.resolveSibling("empty"), new byte[0]);
        pins.incrementAndGet();
        return new Pinned(durable, Map.of("deep/down/state", pinned, "empty", empty), pins);
    }

    private record Pinned(Position position, Map<String, Path> files, AtomicInteger pins) implements Snapshot {
        @Override
        public void close() {
            pins.decrementAndGet();
        }
    }

    @Override
    public synchronized void install(Path folder) throws IOException {
        onInstall.run();
        assertThat(folder.resolve("empty")).isEmptyFile();
        Files.move(folder.resolve("deep/down/state"), file, StandardCopyOption.ATOMIC_MOVE);
        load();
        installs.incrementAndGet();
    }
}
