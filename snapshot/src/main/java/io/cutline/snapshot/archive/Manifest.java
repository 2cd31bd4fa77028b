package io.cutline.snapshot.archive;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.IndexSettings;
import io.cutline.shard.store.Rewind;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One index in one snapshot. */
public record Manifest(IndexSettings settings, Mapping mapping, Map<String, AliasWrites> aliases, List<Shard> shards) {
    /**
     * A commit that can be rewound to {@code seqNo}.
     *
     * @param sender the node whose files these are. Other replicas have the same documents in other files
     */
    public record Shard(long seqNo, String sender, List<File> files) {}

    /** @param fingerprint tells it from any other file of its name and size, without reading it through */
    public record File(String name, long bytes, String fingerprint, List<Piece> pieces) {
        public File {
            if (!Rewind.needs(name) || bytes <= 0 || pieces.size() != Math.ceilDiv(bytes, Piece.BYTES)) {
                throw new IllegalArgumentException("a shard cannot have the file [" + name + "]");
            }
        }

        public static int sizeOfPiece(long bytes, int position) {
            return (int) Math.min(Piece.BYTES, bytes - (long) position * Piece.BYTES);
        }

        /** @param sizes of the repository's blobs, by key */
        boolean isWholeAmong(Map<String, Long> sizes) {
            return IntStream.range(0, pieces.size())
                    .allMatch(i -> sizes.getOrDefault(pieces.get(i).key(), -1L) == sizeOfPiece(bytes, i));
        }
    }

    Stream<File> files() {
        return shards.stream().flatMap(shard -> shard.files().stream());
    }

    Manifest withOnly(Predicate<File> kept) {
        return new Manifest(
                settings,
                mapping,
                aliases,
                shards.stream()
                        .map(shard -> new Shard(
                                shard.seqNo(),
                                shard.sender(),
                                shard.files().stream().filter(kept).toList()))
                        .toList());
    }
}
