package io.cutline.joinindex.build;

import com.google.common.primitives.Ints;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.wire.Codec;
import io.cutline.joinindex.slab.Blobs;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.joinindex.slab.SlabImage;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.numbering.KnownNumbers;
import io.cutline.shard.part.LiveShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an index's saved join indices while its shards open, and then has them catch up with those. For one thread at a time. */
final class Restore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Restore.class);

    /** A shard that has had more writes since than one for this many rows is sooner copied again. */
    private static final int ROWS_PER_WRITE = 4;

    private static final int FEW_WRITES = 4096;

    /** What a key that is not text takes of the heap while it is read. The heap may be smaller than when it was saved. */
    private static final int BYTES_PER_CODE = 48;

    private final Workshop workshop;
    private final UUID index;
    private final SavedIndex saved;
    private final Map<Save.Content, String> files = new ConcurrentHashMap<>();
    private final Map<SharedField, Dictionary> dictionaries = new HashMap<>();
    private final List<KeyIds> ids = new ArrayList<>();
    private final List<List<LearntNumbers>> numberings = new ArrayList<>();

    /** By the position of their join, until a projection has them. */
    private final Map<Integer, Slabs> slabs = new HashMap<>();

    private boolean whole = true;

    private Restore(Workshop workshop, UUID index, SavedIndex saved) {
        this.workshop = workshop;
        this.index = index;
        this.saved = saved;
    }

    /** The fields are given their saved dictionaries at once. */
    static Restore read(Workshop workshop, UUID index, Path folder, Crew crew) throws IOException {
        try (Blobs blobs = new Blobs(folder, crew.checkpoint())) {
            SavedIndex saved = Codec.of(SavedIndex.class).decode(blobs.readPublished(Save.CONTENTS, Blobs::getBytes));
            Restore restore = new Restore(workshop, index, saved);
            saved.dictionaries().forEach(keywords -> restore.read(keywords, blobs, crew));
            saved.learnt().forEach(learnt -> restore.read(learnt, blobs, crew));
            IntStream.range(0, saved.joins().size()).forEach(join -> restore.readSlabs(join, blobs, crew));
            return restore;
        }
    }

    int[] shards() {
        return saved.shards();
    }

    boolean hasRows() {
        return !slabs.isEmpty();
    }

    /** Whether all the saved rows could be used. */
    boolean isWhole() {
        return whole;
    }

    /** Those that a save can keep. */
    Map<Save.Content, String> files() {
        return files;
    }

    private SharedField field(Column column) {
        return workshop.cache().field(index, column);
    }

    private void read(SavedIndex.Keywords keywords, Blobs blobs, Crew crew) {
        SharedField field = field(keywords.column());
        Dictionary dictionary = workshop.cache()
                .restoreDictionary(
                        field,
                        keywords.size(),
                        filler -> crew.map(
                                keywords.pieces().size(),
                                piece -> blobs.read(keywords.pieces().get(piece), in -> {
                                    filler.fill(piece * Save.PIECE_VALUES, Blobs.getBytes(in), blobs.getInts(in));
                                    return piece;
                                })));
        dictionaries.put(field, dictionary);
        notePieces(dictionary.identity, keywords.size(), keywords.pieces());
    }

    private void notePieces(Object identity, int size, List<String> pieces) {
        for (int piece = 0, from = 0; piece < pieces.size(); piece++, from += Save.PIECE_VALUES) {
            files.put(new Save.Content(identity, from, Math.min(size, from + Save.PIECE_VALUES)), pieces.get(piece));
        }
    }

    private void read(SavedIndex.Learnt learnt, Blobs blobs, Crew crew) {
        Type type = learnt.column().type();
        if (type == Type.TEXT) {
            ids.add(new KeyIds(type, dictionaries.get(field(learnt.column())), null));
        } else {
            if (!workshop.cache().hasRoomFor(BYTES_PER_CODE * (learnt.codes().size() - 1L) * Save.PIECE_VALUES)) {
                throw new NoRoomException();
            }
            List<long[]> pieces = crew.map(
                    learnt.codes().size(), piece -> blobs.read(learnt.codes().get(piece), blobs::getLongs));
            var codes = new CodeDictionary(pieces, workshop.cache()::hasRoomFor);
            notePieces(codes.identity, codes.size(), learnt.codes());
            ids.add(new KeyIds(type, null, codes));
        }
        numberings.add(crew.map(
                learnt.numberings().size(), i -> read(learnt.numberings().get(i), blobs)));
    }

    private LearntNumbers read(SavedIndex.Numbers numbering, Blobs blobs) throws IOException {
        int[] sorted = blobs.read(numbering.sorted(), blobs::getInts);
        LearntNumbers numbers = blobs.read(
                numbering.later(),
                in -> new LearntNumbers(
                        new KnownNumbers(numbering.name(), blobs.getLongs(in)),
                        Ints.concat(sorted, blobs.getInts(in))));
        files.put(new Save.Content(numbers.identity, -1, sorted.length), numbering.sorted());
        return numbers;
    }

    /** Rows that cannot be read are copied from the shards again. */
    private void readSlabs(int position, Blobs blobs, Crew crew) {
        SavedIndex.Join join = saved.joins().get(position);
        Queue<SlabImage> read = new ConcurrentLinkedQueue<>();
        try {
            join.rows().ifPresent(rows -> {
                List<Stored> columns = columnsOf(rows);
                List<SlabImage> images = crew.map(rows.slabs().size(), slab -> {
                    SlabImage image = SlabImage.read(rows.slabs().get(slab), columns, blobs, workshop.pool());
                    read.add(image);
                    files.put(Save.contentOf(image), rows.slabs().get(slab).run());
                    return image;
                });
                slabs.put(
                        position,
                        Slabs.of(
                                images,
                                rows.ordered().length,
                                ids.get(join.driving()),
                                workshop.pool(),
                                workshop.cache()));
            });
        } catch (RuntimeException e) {
            whole = false;
            LOG.warn("The saved rows of a join index of {} cannot be used: {}", index, e.toString());
        } finally {
            read.forEach(SlabImage::close);
        }
    }

    private List<Stored> columnsOf(SavedIndex.SlabFiles rows) {
        return rows.columns().stream()
                .map(held ->
                        new Stored(field(held.column()), held.asText() ? null : dictionaries.get(field(held.column()))))
                .toList();
    }

    /** Keeps the dictionaries from being started afresh while no projection has them yet. About once a second. */
    void holdDictionaries() {
        dictionaries.forEach((field, dictionary) -> field.learntAt(workshop.tick(), dictionary.size()));
    }

    /** Gives the node its join indices, with all that these shards have now. */
    void finish(Projections into, List<ShardFolder> shards, Crew crew) {
        List<KeyTranslator> learners = new ArrayList<>();
        for (SavedIndex.Learnt learnt : saved.learnt()) {
            KeyIds own = ids.get(learners.size());
            KeyTranslator learner = into.learner(field(learnt.column()), learnt.origin(), () -> own);
            if (!learner.ids().equals(own)) {
                throw new CancellationException();
            }
            numberings.get(learners.size()).forEach(learner::remember);
            learnt.classes().ifPresent(classes -> learner.follower().resume(classes.history(), classes.columns()));
            learners.add(learner);
        }
        List<ProjectionDemand> demands = new ArrayList<>();
        for (SavedIndex.Join join : saved.joins()) {
            ProjectionDemand demand = into.joinIndex(index, learners.get(join.driving()));
            demand.wanted.ask(
                    join.read().stream().map(this::field).toList(),
                    join.filtered().stream().map(this::field).toList(),
                    join.links().stream().map(learners::get).toList());
            demands.add(demand);
        }
        for (int position = 0; position < demands.size(); position++) {
            ProjectionDemand demand = demands.get(position);
            Optional<SavedIndex.SlabFiles> rows = saved.joins().get(position).rows();
            Optional<Slabs> read = Optional.ofNullable(slabs.remove(position));
            demand.work.start(
                    crew,
                    () -> read.ifPresent(
                            some -> demand.keeper.replace(catchUp(demand, some, rows.orElseThrow(), shards, crew))));
        }
    }

    private Projection catchUp(
            ProjectionDemand demand, Slabs read, SavedIndex.SlabFiles rows, List<ShardFolder> shards, Crew crew) {
        Projection projection = demand.keeper.over(read, demand.learner.ids(), crew.checkpoint());
        Map<LiveShard, SavedIndex.Shard> returning = new HashMap<>();
        for (SavedIndex.Shard member : rows.members()) {
            shards.stream()
                    .filter(open ->
                            open.shard().settings().shard() == member.shard() && open.has(saved.mark(), member.seqNo()))
                    .filter(open -> open.shard().maxSeqNo() - member.seqNo()
                            < FEW_WRITES + open.shard().count() / ROWS_PER_WRITE)
                    .filter(open -> !open.shard().isClosed())
                    .findFirst()
                    .ifPresent(open -> returning.put(open.shard(), member));
        }
        whole &= returning.size() == shards.size();
        try {
            projection.resume(returning, columnsOf(rows), crew);
            return projection;
        } catch (RuntimeException | Error e) {
            projection.close();
            throw e;
        }
    }

    @Override
    public void close() {
        slabs.values().forEach(Slabs::close);
    }
}
