package io.cutline.harness.check.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the files of a stopped node, knowing nothing of what they are. */
final class Corruption {
    private static final int LARGEST = 30;
    private static final int FILES = 3;

    private Corruption() {}

    /** Flips a byte in some of the largest files, which hold the documents, and in some of any size. */
    static void deal(Path data, RandomGenerator random) {
        try (Stream<Path> paths = Files.walk(data)) {
            List<Path> files = paths.filter(path -> Files.isRegularFile(path) && size(path) > 0)
                    .sorted(Comparator.comparingLong(Corruption::size).reversed())
                    .toList();
            for (int i = 0; i < FILES; i++) {
                flip(files.get(random.nextInt(Math.min(LARGEST, files.size()))), random);
                flip(files.get(random.nextInt(files.size())), random);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void flip(Path path, RandomGenerator random) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            long position = random.nextLong(file.length());
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(~old);
            System.out.printf("%10s  flipped byte %d of %s%n", "", position, path);
        }
    }

    private static long size(Path path) {
        return path.toFile().length();
    }
}
