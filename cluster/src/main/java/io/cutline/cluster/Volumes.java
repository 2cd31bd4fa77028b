package io.cutline.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Tells a volume from a clone of it, which has the same bytes. Linux gives what a device is called outside those. */
final class Volumes {
    private Volumes() {}

    /** The names of the device that holds this file, which last through reboots and moves. Empty if it has none. */
    static List<String> namesOf(Path file) throws IOException {
        long device = (Long) Files.getAttribute(file, "unix:dev");
        long major = (device >>> 8) & 0xfff;
        long minor = (device & 0xff) | ((device >>> 12) & 0xfff00);
        return namesIn(Path.of("/sys/dev/block", major + ":" + minor));
    }

    /** A partition goes by its disk's, and a logical volume by those beneath it too. Several paths to one disk count once. */
    static List<String> namesIn(Path device) {
        Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
        Stream<String> own = Stream.of("wwid", "device/wwid", "serial", "dm/uuid", "loop/backing_file")
                .map(name -> read(disk.resolve(name)))
                .filter(name -> !name.isEmpty())
                .limit(1);
        Stream<String> beneath = Stream.ofNullable(
                        disk.resolve("slaves").toFile().listFiles())
                .flatMap(Stream::of)
                .flatMap(lower -> namesIn(lower.toPath()).stream());
        return Stream.concat(own, beneath).distinct().sorted().toList();
    }

    /** A driver that has no such name lacks the file, or fails the read. */
    private static String read(Path attribute) {
        try {
            return Files.readString(attribute, StandardCharsets.ISO_8859_1).strip();
        } catch (IOException _) {
            return "";
        }
    }
}
