package io.cutline.joinindex.build;

import io.cutline.core.knob.Knob;
import io.cutline.core.wire.Codec;
import io.cutline.joinindex.slab.Blobs;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.joinindex.slab.SavedSlab;
import io.cutline.joinindex.slab.Sight;
import io.cutline.joinindex.slab.SlabImage;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One writing of an index's join indices to their folder. What has not changed since the last keeps its file. For one thread. */
final class Save implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Save.class);

    /** Tests lower it, to fill the disk. */
    private static final Knob MOST_KILOBYTES = new Knob("save.most_kilobytes", Integer.MAX_VALUE, 1 << 20);

    static final String CONTENTS = "contents";

    /** A dictionary only grows, so of pieces of this many values only the last is written again. */
    static final int PIECE_VALUES = 1 << 18;

    /** A save leaves this much of the disk to logs, merges and numberings, or so many times its own size if that is less. */
    private static final long SPARE_BYTES = 2L << 30;

    private static final int SPARE_FACTOR = 10;

    /** In place of the bounds of a content that is a whole run. */
    private static final int RUN = -1;

    /** Names what a file holds: this part of something that never changes there. */
    record Content(Object identity, int from, int to) {}

    private record Image(
            ProjectionDemand demand, List<Member> members, Sight sight, int orderedSlabs, List<SlabImage> slabs) {}

    private final Workshop workshop;
    private final Path folder;
    private final Blobs blobs;
    private final Runnable checkpoint;
    private final Map<Content, String> earlier;
    private final Map<Content, String> files = new HashMap<>();
    private final Set<String> used = new HashSet<>(Set.of(CONTENTS));
    private final List<Image> images = new ArrayList<>();
    private boolean published;

    Save(Workshop workshop, Path folder, Map<Content, String> earlier, Runnable checkpoint) throws IOException {
        this.workshop = workshop;
        this.folder = folder;
        this.earlier = earlier;
        this.checkpoint = checkpoint;
        blobs = new Blobs(folder, checkpoint);
    }

    /**
     * Gives the files that the next save can keep. Rows are taken first, then numbers, and then dictionaries, so each has all that
     * those before it refer to.
     */
    Map<Content, String> write(List<ProjectionDemand> all, List<ShardFolder> shards, boolean withRows)
            throws IOException {
        // One that has found no room must not be built first after a start, in the room of one that served.
        List<ProjectionDemand> demands = all.stream()
                .filter(demand -> demand.keeper.projection().isPresent() || demand.isPending())
                .toList();
        for (ProjectionDemand demand : demands) {
            demand.work.alone(
                    checkpoint,
                    () -> demand.keeper
                            .projection()
                            .filter(_ -> withRows)
                            .ifPresent(kept -> take(demand, kept, shards)));
        }
        List<KeyTranslator> learners = demands.stream()
                .flatMap(demand -> Stream.concat(Stream.of(demand.learner), demand.wanted.links().stream()))
                .distinct()
                .toList();
        if (!findRoom(learners) && !findRoomWithoutRows(learners)) {
            throw new IOException("the disk has too little room even for their keys");
        }
        List<SavedIndex.Join> joins = new ArrayList<>();
        for (ProjectionDemand demand : demands) {
            joins.add(write(demand, learners));
        }
        List<SavedIndex.Learnt> learnt = new ArrayList<>();
        for (KeyTranslator learner : learners) {
            learnt.add(write(learner, demands.stream().anyMatch(ProjectionDemand::isLarge)));
        }
        UUID mark = UUID.randomUUID();
        int[] numbers = shards.stream()
                .mapToInt(each -> each.shard().settings().shard())
                .toArray();
        if (Arrays.stream(numbers).distinct().count() < numbers.length) {
            // Two copies of a shard are open, as while one is salvaged, and the files could not say whose rows they
            // have.
            throw new CancellationException();
        }
        byte[] contents = Codec.of(SavedIndex.class)
                .encode(new SavedIndex(mark, numbers, writeDictionaries(learners), learnt, joins));
        List<ShardFolder> marked = images.isEmpty() ? List.of() : shards;
        for (ShardFolder shard : marked) {
            checkpoint.run();
            shard.mark(mark);
        }
        published = true;
        blobs.publish(CONTENTS, out -> blobs.put(MemorySegment.ofArray(contents), out));
        used.addAll(files.values());
        blobs.deleteAllBut(used);
        for (ShardFolder shard : marked) {
            shard.deleteMarksBut(mark);
        }
        return files;
    }

    /** Takes nothing while its slabs differ in their columns. */
    private void take(ProjectionDemand demand, Projection kept, List<ShardFolder> shards) {
        List<Member> members = shards.stream()
                .map(open -> kept.memberOf(open.shard()))
                .filter(Objects::nonNull)
                .toList();
        Sight sight = Projection.sightOf(members, Member::followed, 0);
        List<SlabImage> slabs = kept.slabs().images();
        if (slabs.stream().map(SlabImage::columns).distinct().count() == 1) {
            List<Member> whole = members.stream()
                    .filter(member ->
                            member.columns().containsAll(slabs.getFirst().columns()))
                    .toList();
            images.add(new Image(demand, whole, sight, kept.slabs().homes().orderedSlabs(), slabs));
        } else {
            slabs.forEach(SlabImage::close);
        }
    }

    /** Where there is no room for the new runs beside those that they replace, the last save is given up first. */
    private boolean findRoom(List<KeyTranslator> learners) throws IOException {
        List<SlabImage> slabs =
                images.stream().flatMap(image -> image.slabs().stream()).toList();
        long bytes = slabs.stream()
                        .filter(slab -> !isSaved(contentOf(slab)))
                        .mapToLong(SlabImage::runBytes)
                        .sum()
                + (earlier.isEmpty()
                        ? learners.stream().mapToLong(Save::bytesOf).sum()
                        : 0);
        long needed = bytes + spareBytes(bytes);
        if (usableBytes() < needed) {
            Set<Content> current = slabs.stream().map(Save::contentOf).collect(Collectors.toSet());
            List<Path> replaced = earlier.keySet().stream()
                    .filter(content -> content.to() == RUN && !current.contains(content))
                    .map(content -> folder.resolve(earlier.get(content)))
                    .toList();
            if (usableBytes()
                            + replaced.stream()
                                    .mapToLong(file -> file.toFile().length())
                                    .sum()
                    < needed) {
                return false;
            }
            Files.deleteIfExists(folder.resolve(CONTENTS));
            IOUtils.deleteFilesIfExist(replaced);
        }
        return true;
    }

    /** Keys are the smaller part, and spare a start the wait for its origins. Rows that were saved earlier are worth more, and stay. */
    private boolean findRoomWithoutRows(List<KeyTranslator> learners) throws IOException {
        if (images.isEmpty() || earlier.keySet().stream().anyMatch(content -> content.to() == RUN)) {
            return false;
        }
        LOG.warn(
                "The disk has too little room for the rows of the join indices in {}. A restart will copy them again",
                folder);
        closeImages();
        return findRoom(learners);
    }

    private void closeImages() {
        images.forEach(image -> image.slabs().forEach(SlabImage::close));
        images.clear();
    }

    private long usableBytes() {
        return Math.min(folder.toFile().getUsableSpace(), (long) MOST_KILOBYTES.value() << 10);
    }

    /** What should stay free beside saved files of this size. */
    static long spareBytes(long savedBytes) {
        return Math.min(SPARE_BYTES, SPARE_FACTOR * savedBytes);
    }

    /** About what its files take. Hash tables are not saved. */
    private static long bytesOf(KeyTranslator learner) {
        return learner.heapBytesWithKeys() / 4 * 3;
    }

    private boolean isSaved(Content content) {
        return earlier.containsKey(content) && Files.exists(folder.resolve(earlier.get(content)));
    }

    static Content contentOf(SlabImage slab) {
        return new Content(slab.runIdentity(), RUN, RUN);
    }

    private String file(Content content, IOSupplier<String> write) throws IOException {
        if (!files.containsKey(content)) {
            files.put(content, isSaved(content) ? earlier.get(content) : write.get());
        }
        return files.get(content);
    }

    private Optional<Image> imageBy(KeyTranslator learner) {
        return images.stream()
                .filter(image -> image.demand().learner.equals(learner))
                .findAny();
    }

    private SavedIndex.Join write(ProjectionDemand demand, List<KeyTranslator> learners) throws IOException {
        Optional<Image> image = imageBy(demand.learner);
        return new SavedIndex.Join(
                learners.indexOf(demand.learner),
                demand.wanted.links().stream()
                        .map(learners::indexOf)
                        .filter(position -> position >= 0)
                        .toList(),
                demand.wanted.fields().stream().map(SharedField::column).toList(),
                demand.wanted.filtered().stream().map(SharedField::column).toList(),
                image.isEmpty() ? Optional.empty() : Optional.of(write(image.get())));
    }

    private SavedIndex.SlabFiles write(Image image) throws IOException {
        List<SavedSlab> slabs = new ArrayList<>();
        for (SlabImage slab : image.slabs()) {
            try (slab) {
                slabs.add(slab.writeRest(
                        file(contentOf(slab), () -> slab.writeRun(blobs)), image.sight(), blobs, workshop.pool()));
                used.addAll(List.of(slabs.getLast().tail(), slabs.getLast().rest()));
            }
        }

        return new SavedIndex.SlabFiles(
                image.slabs().getFirst().columns().stream()
                        .map(column -> new SavedIndex.Held(column.field().column(), column.isText()))
                        .toList(),
                image.members().stream()
                        .map(member -> new SavedIndex.Shard(
                                member.shard.settings().shard(),
                                member.number,
                                image.sight().of(member.number)))
                        .toList(),
                IntStream.range(0, image.orderedSlabs()).toArray(),
                slabs);
    }

    private SavedIndex.Learnt write(KeyTranslator learner, boolean withClasses) throws IOException {
        List<SavedIndex.Numbers> numberings = new ArrayList<>();
        for (LearntNumbers numbers : learner.current()) {
            int sorted = numbers.name().sorted();
            long[] digests = numbers.digests();
            int count = sorted + digests.length - 1;
            numberings.add(new SavedIndex.Numbers(
                    numbers.name(),
                    file(
                            new Content(numbers.identity, -1, sorted),
                            () -> blobs.write(out -> blobs.put(numbers.ids(0, sorted), out))),
                    file(
                            new Content(numbers.identity, sorted, count),
                            () -> blobs.write(out -> {
                                blobs.put(MemorySegment.ofArray(digests), out);
                                blobs.put(numbers.ids(sorted, count), out);
                            }))));
        }
        CodeDictionary codes = learner.ids().numbers();
        List<String> pieces = codes == null
                ? List.of()
                : pieces(
                        codes.identity,
                        codes.size(),
                        (piece, out) -> blobs.put(MemorySegment.ofArray(codes.codes(piece.from(), piece.to())), out));
        Optional<SavedIndex.Classes> classes = learner.follower()
                .subject()
                .filter(_ -> withClasses)
                .map(subject -> new SavedIndex.Classes(subject.history(), subject.columns()));
        return new SavedIndex.Learnt(learner.field().column(), learner.origin(), pieces, numberings, classes);
    }

    private List<SavedIndex.Keywords> writeDictionaries(List<KeyTranslator> learners) throws IOException {
        List<Stored> coded = Stream.concat(
                        learners.stream()
                                .map(learner -> new Stored(
                                        learner.field(), learner.ids().dictionary())),
                        images.stream().flatMap(image -> image.slabs().getFirst().columns().stream()))
                .filter(column -> column.dictionary() != null)
                .distinct()
                .toList();
        List<SavedIndex.Keywords> all = new ArrayList<>();
        for (Stored column : coded) {
            Dictionary dictionary = column.dictionary();
            if (!dictionary.equals(column.field().dictionary())) {
                throw new CancellationException();
            }
            int size = dictionary.size();
            all.add(new SavedIndex.Keywords(
                    column.field().column(), size, pieces(dictionary.identity, size, (piece, out) -> {
                        int[] lengths = new int[piece.to() - piece.from()];
                        blobs.put(MemorySegment.ofArray(dictionary.copy(piece.from(), lengths)), out);
                        blobs.put(MemorySegment.ofArray(lengths), out);
                    })));
        }
        return all;
    }

    private interface PieceWriter {
        void write(Content piece, DataOutput out) throws IOException;
    }

    private List<String> pieces(Object identity, int size, PieceWriter writer) throws IOException {
        List<String> names = new ArrayList<>();
        for (int from = 0; from < size; from += PIECE_VALUES) {
            Content piece = new Content(identity, from, Math.min(size, from + PIECE_VALUES));
            names.add(file(piece, () -> blobs.write(out -> writer.write(piece, out))));
        }
        return names;
    }

    @Override
    public void close() throws IOException {
        closeImages();
        try (blobs) {
            if (!published) {
                blobs.deleteWritten();
            }
        }
    }
}
