package io.cutline.harness.local;

import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Puts each local node on a small file system in memory, which can be filled. Needs Linux and root. */
public final class SmallDisks {
    private static final String SIZE = "2g";

    private final List<Path> mounts;

    SmallDisks(List<Path> mounts) {
        this.mounts = mounts;
        mounts.forEach(SmallDisks::mount);
    }

    static boolean available() {
        Path trial = Folders.temporary();
        try {
            mount(trial);
            unmount(trial);
            return true;
        } catch (IllegalStateException | UncheckedIOException _) {
            return false;
        } finally {
            Folders.delete(trial);
        }
    }

    /** Takes all the space that is free now. */
    public void fill(int node) {
        byte[] block = new byte[1 << 20];
        try (OutputStream out =
                Files.newOutputStream(ballast(node), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
                out.write(block);
            }
        } catch (IOException _) {
            // Full.
        }
    }

    public void free(int node) {
        Folders.delete(ballast(node));
    }

    void remove() {
        mounts.forEach(SmallDisks::unmount);
    }

    private Path ballast(int node) {
        return mounts.get(node).resolve("ballast");
    }

    private static void mount(Path folder) {
        folder.toFile().mkdirs();
        new Processes().run("mount", "-t", "tmpfs", "-o", "size=" + SIZE, "cutline", folder.toString());
    }

    private static void unmount(Path folder) {
        new Processes().run("umount", "-l", folder.toString());
    }
}
