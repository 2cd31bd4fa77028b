package io.cutline.cluster.data;

import com.google.common.primitives.Longs;
import io.cutline.cluster.disk.KeptDefinition;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.settings.NodeSettings;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CommitMark;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.store.LuceneShardStore;
import io.cutline.shard.store.Rewind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Reads a replica that no group has any more. It needs no metadata. */
public final class ForgottenReplica {
    private static final Pattern NAME = Pattern.compile("([-\\p{XDigit}]{36})-[0-9]+");

    /** Only pins are tied to the real one. */
    private static final UUID ANY_INDEX = new UUID(0, 0);

    private static final ScanSpec IDS = new ScanSpec(List.of(Column.ID), Expr.TRUE, List.of(), List.of(0));

    public interface Sink {
        void accept(String id, byte[] source) throws IOException;
    }

    private ForgottenReplica() {}

    /**
     * Gives each document that a {@link Salvage} keeps. It works in a folder beside the replica's, and changes nothing in that.
     *
     * @return as {@link Salvage#copy}
     */
    public static List<String> read(Path folder, Sink sink) throws IOException {
        GroupInfo group = groupIn(folder.toRealPath());
        var index = new IndexInfo(
                folder.toString(), ANY_INDEX, 0, true, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(group));
        MemoryPool pool = MemoryPool.of(NodeSettings.inForce());
        Path copy = Files.createTempDirectory(folder.toRealPath().getParent(), "salvage-");
        try (ShardStore store = new LuceneShardStore(pool, System::nanoTime);
                ThreadScheduler holds = new ThreadScheduler("holds")) {
            GroupFiles.Opener opener = (path, shard) ->
                    store.open(path, new ShardStore.Settings(ANY_INDEX, group.firstShard(), shard, 1), _ -> {});
            List<String> flaws = new Salvage(
                            index,
                            group,
                            opener,
                            path -> new GroupMachine(path, group, opener, new Timeline(holds), GroupMemory.in(pool)))
                    .copy(folder, copy, "none");
            for (int number = group.firstShard(); group.holds(number); number++) {
                try (Shard shard = opener.open(Seed.shardIn(copy, number), number)) {
                    read(store, shard, sink);
                }
            }
            return flaws;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            IOUtils.rm(copy);
        }
    }

    private static void read(ShardStore store, Shard shard, Sink sink) {
        scanIds(store, ANY_INDEX, shard, id -> {
            try {
                sink.accept(id, ((Lookup.Found) shard.get(id)).source());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return true;
        });
    }

    /** @param goesOn is given each id, until it says no */
    private static void scanIds(ShardStore store, UUID index, Shard shard, Predicate<String> goesOn) {
        try (ShardReader reader = ((Shard.Opened.Ready) shard.openReader(shard.maxSeqNo())).reader()) {
            store.scanner(index, IDS)
                    .scan(
                            reader,
                            -1,
                            (rows, _) -> IntStream.range(0, rows.rows())
                                    .allMatch(row ->
                                            goesOn.test((String) rows.column(0).get(row))));
        }
    }

    /**
     * Whether it can speak for an index. A replica of the metadata cannot, nor one of a group that never started: that may have been replaced,
     * and has only what its index began with.
     *
     * @param isListed whether it noted that its group had started
     */
    public static boolean isOfAnIndex(Path folder, UUID group, boolean isListed) {
        return Files.isDirectory(GroupMachine.shardsIn(folder)) && (isListed || !Seed.hasTakenNoWrite(folder, group));
    }

    /**
     * Fills an empty folder, durably, with shards that another index can begin with, where {@link Seed#shardIn} says. They have all the
     * replica's log in them, and share its files, which stay as they are.
     *
     * @param wasGivenUp whether its group went on without it. Its mark of what was committed may then be out of date
     */
    public static PreparedReplica prepare(
            Path folder, boolean wasGivenUp, Path into, DataService data, ShardStore store) throws IOException {
        GroupInfo group = groupIn(folder);
        Optional<IndexInfo> definition = KeptDefinition.in(folder);
        // The store must not take these shards for those of an index that it serves.
        UUID scratch = UUID.randomUUID();
        Mapping defined = definition.map(IndexInfo::mapping).orElse(Mapping.EMPTY);
        var index = new IndexInfo(folder.toString(), scratch, 0, true, IndexSettings.DEFAULT, defined, List.of(group));
        List<String> flaws = data.salvage(index, group).copy(folder, into, "none");
        GroupFiles.Checkpoint reached = Salvage.soundCheckpointIn(into).orElseThrow();
        Map<String, Integer> ids = new TreeMap<>();
        // One entry orders the seals of all a group's shards.
        Seal seal = Seal.NONE;
        for (int number = group.firstShard(); group.holds(number); number++) {
            Path shard = Seed.shardIn(into, number);
            if (definition.isEmpty() && ids.size() < PreparedReplica.ENOUGH_IDS) {
                addIds(store, shard, new ShardStore.Settings(scratch, group.firstShard(), number, 1), ids);
            }
            seal = Rewind.to(reached.seqNos()[number - group.firstShard()], shard);
        }
        Path log = ReplicaFolder.logOfShardsIn(folder);
        long committed = CommitMark.of(log);
        Holdings logged = Holdings.in(folder, group.id(), Long.MAX_VALUE);
        return new PreparedReplica(
                group.id(),
                group.firstShard(),
                Longs.asList(reached.seqNos()),
                definition,
                reached.mapping(),
                new ClosedLog(log, group.id()).voters(),
                logged,
                wasGivenUp || committed == CommitMark.NONE ? logged : Holdings.in(folder, group.id(), committed),
                flaws,
                ids,
                Files.exists(folder.resolve(ReplicaFolder.Mark.SERVED_TO_THE_END.name())),
                Optional.of(seal));
    }

    private static void addIds(ShardStore store, Path folder, ShardStore.Settings settings, Map<String, Integer> ids)
            throws IOException {
        try (Shard shard = store.open(folder, settings, _ -> {})) {
            scanIds(store, settings.index(), shard, id -> {
                ids.put(id, settings.shard());
                return ids.size() < PreparedReplica.ENOUGH_IDS;
            });
        }
    }

    /** Only its id and its shards are of use. */
    private static GroupInfo groupIn(Path folder) throws IOException {
        Optional<IndexInfo> definition = KeptDefinition.in(folder);
        if (definition.isPresent()) {
            return definition.get().groups().getFirst();
        }
        Matcher name = NAME.matcher(String.valueOf(folder.getFileName()));
        IntSummaryStatistics shards = Stream.ofNullable(
                        GroupMachine.shardsIn(folder).toFile().list())
                .flatMap(Stream::of)
                .filter(child -> child.matches("shard-[0-9]{1,4}"))
                .mapToInt(child -> Integer.parseInt(child.substring("shard-".length())))
                .summaryStatistics();
        if (!name.matches()) {
            throw new IOException(folder + " is not named like a replica in forgotten/");
        } else if (shards.getCount() == 0) {
            throw new IOException(folder + " has no shards, and so no documents");
        }
        int count = shards.getMax() - shards.getMin() + 1;
        int had = Salvage.soundCheckpointIn(folder)
                .map(checkpoint -> checkpoint.seqNos().length)
                .orElse(count);
        if (had != count) {
            throw new IOException(folder + " had " + had + " shards, and has " + count
                    + ". Make an empty folder shards/shard-N for each that is missing");
        }
        return GroupInfo.unstarted(UUID.fromString(name.group(1)), shards.getMin(), count, List.of());
    }
}
