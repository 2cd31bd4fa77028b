package io.cutline.snapshot.adopt;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.MoreFiles;
import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.data.ForgottenReplica;
import io.cutline.cluster.data.PreparedReplica;
import io.cutline.cluster.data.Seed;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.KeptDefinition;
import io.cutline.cluster.recovery.Listing;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.disk.Durable;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.store.Rewind;
import io.cutline.snapshot.adopt.AdoptionCalls.Kept;
import io.cutline.snapshot.adopt.AdoptionCalls.Prepare;
import io.cutline.snapshot.adopt.AdoptionCalls.Prepared;
import io.cutline.snapshot.adopt.AdoptionCalls.PreparedShard;
import io.cutline.snapshot.archive.SideBySide;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's side of an adoption: it lists the replicas that it has set aside, prepares them, and serves their files. Thread-safe. */
public final class KeptReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(KeptReplicas.class);

    private static final String ID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    static final Pattern INDEX = Pattern.compile("(?:(.*)-)?(" + ID + ")");
    private static final Pattern REPLICA = Pattern.compile("(" + ID + ")-[0-9]+");

    private static final int CHUNK_BYTES = 1 << 20;

    /** Each reads its shards through, and replays its log. */
    private static final int PREPARED_AT_ONCE = 2;

    private final ClusterNode node;
    private final DataFolder data;
    private final Path root;
    private final Cache<Prepare, CompletableFuture<Prepared>> preparations =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

    /** A shard can be open only once, so adoptions take turns. */
    private final Object turn = new Object();

    public KeptReplicas(ClusterNode node) {
        this.node = node;
        this.data = node.snapshots().dataFolder();
        this.root = data.deleted().path().getParent();
    }

    public void serve() {
        Transport transport = node.detours();
        transport.serve(AdoptionCalls.LIST, (_, _) -> inBackground(() -> new AdoptionCalls.AllKept(list())));
        transport.serve(
                AdoptionCalls.PREPARE,
                (_, order) -> inBackground(() -> hold(order)).thenCompose(folder -> progressOf(order, folder)));
        transport.serve(AdoptionCalls.FILES, (_, shard) -> inBackground(() -> new AdoptionCalls.Sizes(sizesOf(shard))));
        transport.serve(
                AdoptionCalls.READ,
                (_, read) -> inBackground(
                        () -> new AdoptionCalls.Chunk(MoreFiles.asByteSource(fileOf(read.shard(), read.file()))
                                .slice(read.offset(), CHUNK_BYTES)
                                .read())));
        data.deleted().endAdoptionsBy(() -> Optional.of(node.catalog().state()).filter(_ -> node.isInTouch()));
    }

    /** On a platform thread, which nothing interrupts. A failure has a code that says that the node did answer. */
    private static <T> CompletableFuture<T> inBackground(IOSupplier<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.get();
                    } catch (IOException e) {
                        throw ErrorCode.RESTORE_FAILED.error(e.toString());
                    }
                },
                Thread.ofPlatform().name("adopt").daemon()::start);
    }

    private List<Kept> list() throws IOException {
        List<Kept> kept = new ArrayList<>();
        for (Path replica : setAside()) {
            Matcher own = REPLICA.matcher(replica.getFileName().toString());
            try {
                if (own.matches()
                        && ForgottenReplica.isOfAnIndex(
                                replica,
                                UUID.fromString(own.group(1)),
                                Listing.indexOf(replica).isPresent())) {
                    kept.add(describe(replica, UUID.fromString(own.group(1))));
                }
            } catch (NoSuchFileException _) {
                // It has just expired.
            }
        }
        return kept;
    }

    /** All that lies where a forgotten or a deleted replica would. */
    private List<Path> setAside() {
        return Stream.concat(
                        data.forgotten().stream().map(root::resolve),
                        within(data.deleted().path()).flatMap(KeptReplicas::within))
                .toList();
    }

    private static Stream<Path> within(Path folder) {
        return Stream.ofNullable(folder.toFile().list())
                .flatMap(Stream::of)
                .sorted()
                .map(folder::resolve);
    }

    /** An earlier build left no definition, and an even earlier one no word of the index. Its group then stands for that. */
    private Kept describe(Path replica, UUID group) throws IOException {
        Optional<IndexInfo> definition = KeptDefinition.in(replica);
        Optional<Matcher> parent = Optional.of(
                        INDEX.matcher(replica.getParent().getFileName().toString()))
                .filter(Matcher::matches);
        return new Kept(
                definition
                        .map(IndexInfo::name)
                        .or(() -> parent.map(name -> name.group(1)))
                        .orElse(Kept.UNKNOWN),
                definition
                        .map(IndexInfo::uuid)
                        .or(() -> Listing.indexOf(replica))
                        .or(() -> parent.map(name -> UUID.fromString(name.group(2))))
                        .orElse(group),
                root.relativize(replica).toString(),
                // A move sets this time, and no other.
                ((FileTime) Files.getAttribute(replica, "unix:ctime")).toMillis());
    }

    private Path hold(Prepare order) throws IOException {
        return data.deleted().holdForAdoption(order.source(), order.index());
    }

    private CompletableFuture<AdoptionCalls.Progress> progressOf(Prepare order, Path folder) {
        return preparations
                .asMap()
                .computeIfAbsent(order, _ -> inBackground(() -> prepare(order, folder)))
                .thenApply(prepared -> new AdoptionCalls.Progress(Optional.of(prepared)))
                .completeOnTimeout(
                        new AdoptionCalls.Progress(Optional.empty()),
                        AdoptionCalls.ANSWER_WITHIN.toMillis(),
                        TimeUnit.MILLISECONDS);
    }

    private Prepared prepare(Prepare order, Path into) throws IOException {
        List<String> folders = list().stream()
                .filter(kept -> kept.index().equals(order.source()))
                .map(Kept::folder)
                .filter(folder -> Glob.selects(
                        order.from(), new Adoption.Source(node.detours().self(), folder).toString()))
                .toList();
        Prepared prepared = new Prepared(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
        synchronized (turn) {
            SideBySide.map(folders, PREPARED_AT_ONCE, folder -> {
                try {
                    prepared.replicas().put(folder, prepare(folder, into));
                } catch (IOException | RuntimeException e) {
                    LOG.warn("Cannot prepare {} for its adoption", folder, e);
                    prepared.unreadable().put(folder, e.toString());
                }
                return folder;
            });
        }
        return prepared;
    }

    /** What was prepared before has the same writes, and stays, since voters may be reading it. */
    private PreparedReplica prepare(String folder, Path into) throws IOException {
        Path replica = root.resolve(folder);
        Path done = into.resolve(replica.getFileName());
        Path draft = Files.createTempDirectory(into, "draft-");
        try {
            PreparedReplica prepared = ForgottenReplica.prepare(
                    replica, folder.startsWith("forgotten"), draft, node.data(), node.shardStore());
            if (Files.notExists(done)) {
                Files.move(draft, done, StandardCopyOption.ATOMIC_MOVE);
                Durable.syncFolder(into);
            }
            return prepared;
        } finally {
            IOUtils.rm(draft);
        }
    }

    Map<String, Long> sizesOf(PreparedShard shard) throws IOException {
        Map<String, Long> sizes = new TreeMap<>();
        for (Path file : MoreFiles.listFiles(folderOf(shard))) {
            if (Rewind.needs(file.getFileName().toString())) {
                sizes.put(file.getFileName().toString(), Files.size(file));
            }
        }
        return sizes;
    }

    Path fileOf(PreparedShard shard, String name) throws IOException {
        return folderOf(shard).resolve(requireOfShard(name));
    }

    /** No name from another node leads out of a folder. */
    static String requireOfShard(String name) throws IOException {
        if (!Rewind.needs(name)) {
            throw new IOException("a shard cannot have the file [" + name + "]");
        }
        return name;
    }

    private Path folderOf(PreparedShard shard) throws IOException {
        String replica = shard.folder().substring(shard.folder().lastIndexOf('/') + 1);
        if (!REPLICA.matcher(replica).matches()) {
            throw new IOException(shard.folder() + " is not named like a replica");
        }
        return Seed.shardIn(
                data.deleted().adoptionFolder(shard.source(), shard.index()).resolve(replica), shard.shard());
    }
}
