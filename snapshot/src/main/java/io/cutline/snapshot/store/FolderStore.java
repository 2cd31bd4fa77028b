package io.cutline.snapshot.store;

import io.cutline.core.ErrorCode;
import io.cutline.core.disk.Durable;
import io.cutline.core.disk.PageCache;
import io.cutline.core.settings.NodeSetting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/**
 * A folder that every node has mounted.
 *
 * @param flaw why this node may not change it, if so. It may still restore from it
 */
record FolderStore(Path folder, Optional<String> flaw) implements BlobStore {
    /** Refuses a location that leads out of the root, by its name or by a link. */
    static FolderStore under(Optional<Path> root, String location) throws IOException {
        String setting = NodeSetting.SNAPSHOT_ROOT.key();
        Path top = root.orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                "a repository of type fs needs the node setting ", setting, " on every node"));
        if (!Files.isDirectory(top)) {
            throw new IOException(setting + " is " + top + ", which is no folder");
        }
        try {
            Path folder = top.resolve(location).normalize();
            Path existing = folder;
            while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
                existing = existing.getParent();
            }
            if (Files.exists(existing) && existing.toRealPath().startsWith(top.toRealPath())) {
                return new FolderStore(
                        folder, MountTable.ofProcess().describeCachingOfMissingNames(existing.toRealPath()));
            }
        } catch (InvalidPathException _) {
            // Refused like any other.
        }
        throw ErrorCode.BAD_REQUEST.error("location [", location, "] does not lie under ", setting, ", which is ", top);
    }

    @Override
    public void write(String key, byte[] bytes, int length) throws IOException {
        requireNoFlaw();
        Path file = folder.resolve(key);
        makeDurably(file.getParent());
        Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".part");
        try {
            // Through a stream, since a channel would keep a native buffer of the same size for each thread.
            try (OutputStream out = Files.newOutputStream(draft, StandardOpenOption.CREATE_NEW)) {
                new ByteArrayInputStream(bytes, 0, length).transferTo(out);
            }
            IOUtils.fsync(draft, false);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            IOUtils.deleteFilesIgnoringExceptions(draft);
        }
        // Another writer may have made these folders, and have yet to sync them.
        for (Path parent = file.getParent(); parent != null && parent.startsWith(folder); parent = parent.getParent()) {
            Durable.syncFolder(parent);
        }
    }

    private void requireNoFlaw() throws IOException {
        if (flaw.isPresent()) {
            throw new IOException(flaw.get());
        }
    }

    private static void makeDurably(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            makeDurably(path.getParent());
            Files.createDirectories(path);
            Durable.syncFolder(path.getParent());
        }
    }

    @Override
    public <T> Optional<T> read(String key, IOFunction<InputStream, T> reader) throws IOException {
        // A snapshot vouches for each piece that it has read, so that must be what the disk has.
        PageCache.evict(folder.resolve(key));
        try (InputStream in = Files.newInputStream(folder.resolve(key))) {
            return Optional.of(reader.apply(in));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    @Override
    public Map<String, Long> list(String below) throws IOException {
        Map<String, Long> sizes = new TreeMap<>();
        Files.walkFileTree(folder.resolve(below), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                sizes.put(folder.relativize(file).toString(), attributes.size());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return failure instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, failure);
            }
        });
        return sizes;
    }

    /** A folder goes with its last blob, as in S3. Those at the top stay, since others may be about to write there. */
    @Override
    public void delete(String key) throws IOException {
        requireNoFlaw();
        Path file = folder.resolve(key);
        Files.deleteIfExists(file);
        if (Path.of(key).getNameCount() > 2) {
            IOUtils.deleteFilesIgnoringExceptions(file.getParent());
        } else if (Files.isDirectory(file.getParent())) {
            // A piece that comes back is only garbage, but a snapshot's name must not.
            Durable.syncFolder(file.getParent());
        }
    }

    @Override
    public int callsAtOnce() {
        return 4;
    }
}
