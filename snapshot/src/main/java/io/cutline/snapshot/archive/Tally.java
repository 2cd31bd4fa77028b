package io.cutline.snapshot.archive;

import java.util.List;
import java.util.UUID;

/** The shards that a snapshot has, their files, and how many of those it had to send. */
public record Tally(int shards, int files, long bytes, int sentFiles, long sentBytes) {
    public static final Tally NONE = new Tally(0, 0, 0, 0, 0);

    public Tally plus(Manifest.Shard shard, UUID snapshot) {
        List<Manifest.File> sent = shard.files().stream()
                .filter(file -> file.pieces().getFirst().owner().equals(snapshot))
                .toList();
        return new Tally(
                shards + 1,
                files + shard.files().size(),
                bytes + bytesOf(shard.files()),
                sentFiles + sent.size(),
                sentBytes + bytesOf(sent));
    }

    private static long bytesOf(List<Manifest.File> files) {
        return files.stream().mapToLong(Manifest.File::bytes).sum();
    }
}
