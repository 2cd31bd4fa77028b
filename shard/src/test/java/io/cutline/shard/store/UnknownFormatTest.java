package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.lucene.index.CorruptIndexException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A damaged replica is deleted and filled again. One that another version of Lucene wrote is whole, and so are all its copies. */
class UnknownFormatTest {
    @TempDir
    Path folder;

    /** The first changes the codec's name, and the others the version that follows a format's name. */
    @ParameterizedTest
    @CsvSource({"segments_, Cutline, 0", "segments_, segments, 11", ".si, SegmentInfo, 14"})
    void theSameByteIsDamageOnlyIfItsChecksumFails(String name, String landmark, int offset) throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.put(0, 10);
            one.shard.commit();
        }
        List<Path> before = files();
        Path file = before.stream()
                .filter(path -> path.getFileName().toString().contains(name))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(landmark) + offset] = 'X';

        Files.write(file, bytes);
        assertThatThrownBy(() -> new OneShard(folder, OneShard.ROOMY)).isInstanceOf(CorruptIndexException.class);

        CRC32 checksum = new CRC32();
        checksum.update(bytes, 0, bytes.length - Long.BYTES);
        ByteBuffer.wrap(bytes).putLong(bytes.length - Long.BYTES, checksum.getValue());
        Files.write(file, bytes);
        assertThatThrownBy(() -> new OneShard(folder, OneShard.ROOMY))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("another version");
        assertThat(files()).isEqualTo(before);
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
