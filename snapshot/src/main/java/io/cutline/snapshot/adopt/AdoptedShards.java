package io.cutline.snapshot.adopt;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.disk.Durable;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Restoring;
import io.cutline.snapshot.adopt.AdoptionCalls.PreparedShard;
import java.io.ByteArrayInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.apache.lucene.util.IOUtils;

/**
 * Gives a voter of an adopted index its shards. Lucene checks every file as the shard opens. Thread-safe.
 *
 * @param isListed says whether a node belongs to the cluster, and so may come back
 */
public record AdoptedShards(Transport transport, KeptReplicas own, Predicate<String> isListed) {
    /** A file is synced in such steps, or the logs' syncs would wait behind the whole of it. */
    private static final int SYNC_EVERY_BYTES = 8 << 20;

    /** What a copy calls as it goes. */
    public interface Pace {
        /** Waits until so many bytes may be added to the file, or throws. */
        void before(Path file, int bytes) throws IOException;
    }

    /** No node that has the shard has answered. It is waited for however long that takes, since nothing else has those writes. */
    public static final class SourceAway extends IOException {
        SourceAway(String message) {
            super(message);
        }
    }

    /** Makes the shard's folder, whole or not at all. */
    public void fetch(IndexInfo index, int shard, Path folder, Pace pace) throws IOException {
        Restoring restoring = index.restoring().orElseThrow();
        List<Adoption.Source> sources = restoring.adoption().orElseThrow().partOf(shard).stream()
                .flatMap(part -> part.sources().stream())
                .sorted(Comparator.comparing(source -> !source.node().equals(transport.self())))
                .toList();
        if (sources.isEmpty()) {
            Durable.syncFolder(Files.createDirectories(folder).getParent());
            return;
        }
        List<String> failures = new ArrayList<>();
        boolean isAway = false;
        for (Adoption.Source source : sources) {
            try {
                var prepared = new PreparedShard(restoring.snapshotId(), index.uuid(), source.folder(), shard);
                fetchFrom(source.node(), prepared, folder, pace);
                return;
            } catch (CompletionException e) {
                isAway |= CutlineException.of(e).code() != ErrorCode.RESTORE_FAILED && isListed.test(source.node());
                failures.add(source + ": " + CutlineException.of(e).getMessage());
            } catch (IOException e) {
                failures.add(source + ": " + e);
            }
        }
        String reason = "no replica could send shard " + shard + ": " + String.join("; ", failures);
        throw isAway ? new SourceAway(reason) : new IOException(reason);
    }

    /** It begins afresh, since replicas have the same documents in different files of the same names. */
    private void fetchFrom(String node, PreparedShard shard, Path folder, Pace pace) throws IOException {
        Path draft = folder.resolveSibling(folder.getFileName() + ".part");
        IOUtils.rm(draft);
        Files.createDirectories(draft);
        if (node.equals(transport.self())) {
            for (String name : own.sizesOf(shard).keySet()) {
                Files.createLink(draft.resolve(name), own.fileOf(shard, name));
            }
        } else {
            Map<String, Long> sizes = transport
                    .call(node, AdoptionCalls.FILES, shard, AdoptionCalls.TIMEOUT)
                    .join()
                    .byFile();
            for (Map.Entry<String, Long> file : sizes.entrySet()) {
                download(node, shard, draft.resolve(KeptReplicas.requireOfShard(file.getKey())), file.getValue(), pace);
            }
        }
        Durable.syncFolder(draft);
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(folder.getParent());
    }

    private void download(String node, PreparedShard shard, Path file, long size, Pace pace) throws IOException {
        try (FileOutputStream out = new FileOutputStream(file.toFile())) {
            for (long at = 0; at < size; ) {
                var read = new AdoptionCalls.Read(shard, file.getFileName().toString(), at);
                byte[] bytes = transport
                        .call(node, AdoptionCalls.READ, read, AdoptionCalls.TIMEOUT)
                        .join()
                        .bytes();
                if (bytes.length == 0) {
                    throw new IOException(read.file() + " is cut short");
                }
                pace.before(file, bytes.length);
                new ByteArrayInputStream(bytes).transferTo(out);
                at += bytes.length;
                if (at == size || at % SYNC_EVERY_BYTES == 0) {
                    out.getFD().sync();
                }
            }
        }
    }
}
