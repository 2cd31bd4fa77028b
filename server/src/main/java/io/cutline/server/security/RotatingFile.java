package io.cutline.server.security;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.apache.lucene.util.IOUtils;

/** A file of lines that only its owner can read. When it is full it becomes {@code NAME.1}, which becomes {@code NAME.2}, and so on. */
final class RotatingFile implements AutoCloseable {
    static final int OLDER_KEPT = 9;

    private final Path path;
    private final long mostBytes;

    /** Null until the first line, and after a failure. Not a channel, which an interrupt would close. */
    private OutputStream out;

    private long bytes;

    RotatingFile(Path path, long mostBytes) {
        this.path = path;
        this.mostBytes = mostBytes;
    }

    /** The line is with the operating system when this returns, and is not synced. */
    synchronized void append(String line) throws IOException {
        byte[] encoded = (line + "\n").getBytes(StandardCharsets.UTF_8);
        try {
            if (out == null) {
                open();
            }
            if (bytes > 0 && bytes + encoded.length > mostBytes) {
                rotate();
            }
            out.write(encoded);
            bytes += encoded.length;
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    private void open() throws IOException {
        Files.createDirectories(
                path.getParent(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        out = new FileOutputStream(path.toFile(), true);
        bytes = Files.size(path);
        if (bytes > 0 && !endsWithLineBreak()) {
            // A crash or a full disk tore the last line, which must not spoil the next.
            out.write('\n');
            bytes++;
        }
    }

    private boolean endsWithLineBreak() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(bytes - 1);
            return file.read() == '\n';
        }
    }

    private void rotate() throws IOException {
        close();
        for (int age = OLDER_KEPT; age > 0; age--) {
            if (Files.exists(aged(age - 1))) {
                Files.move(aged(age - 1), aged(age), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        open();
    }

    private Path aged(int age) {
        return age == 0 ? path : path.resolveSibling(path.getFileName() + "." + age);
    }

    /** The next line opens it again. */
    @Override
    public synchronized void close() {
        IOUtils.closeWhileHandlingException(out);
        out = null;
    }
}
