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

/** Damages the files of a stopped or paused node, knowing nothing of what they are. */
final class Corruption {
    private static final int LARGEST = 30;
    private static final int FILES = 3;

    private Corruption() {}

    /** Flips a byte in some of the largest files, which hold the documents, and in some of any size. */
    static void deal(Path data, RandomGenerator random) {
        List<Path> files = largestFirst(data);
        for (int i = 0; i < FILES; i++) {
            report(flip(files.get(random.nextInt(Math.min(LARGEST, files.size()))), random));
            report(flip(files.get(random.nextInt(files.size())), random));
        }
    }

    /**
     * A running node reads little of what it has on disk, so for that it takes a flipped byte in every file. Those at the
     * top are spared: a node that cannot tell whose folder it has refuses to start, and waits for an operator.
     */
    static void everywhere(Path data, RandomGenerator random) {
        List<Path> files = largestFirst(data).stream()
                .filter(file -> !file.getParent().equals(data))
                .toList();
        files.forEach(file -> flip(file, random));
        report("a byte in each of " + files.size() + " files");
    }

    private static List<Path> largestFirst(Path data) {
        try (Stream<Path> paths = Files.walk(data)) {
            return paths.filter(path -> Files.isRegularFile(path) && size(path) > 0)
                    .sorted(Comparator.comparingLong(Corruption::size).reversed())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives which byte it was. */
    private static String flip(Path path, RandomGenerator random) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            long position = random.nextLong(file.length());
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(~old);
            return "byte " + position + " of " + path;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void report(String flipped) {
        System.out.printf("%10s  flipped %s%n", "", flipped);
    }

    private static long size(Path path) {
        return path.toFile().length();
    }
}
