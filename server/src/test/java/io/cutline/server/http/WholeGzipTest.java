package io.cutline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WholeGzipTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 20, 33, 1000})
    void aBodyIsReadWholeOrRefusedWhereverTheBufferEnds(int bufferBytes) throws IOException {
        byte[] first = member("first");
        byte[] second = member("second");
        assertThat(read(Bytes.concat(first, member(""), second), bufferBytes)).isEqualTo("firstsecond");
        for (int length = 1; length < second.length; length++) {
            byte[] cutShort = Bytes.concat(first, Arrays.copyOf(second, length));
            assertThatIOException().isThrownBy(() -> read(cutShort, bufferBytes));
        }
        second[0] = 0;
        assertThatIOException().isThrownBy(() -> read(Bytes.concat(first, second), bufferBytes));
    }

    private static String read(byte[] body, int bufferBytes) throws IOException {
        try (InputStream plain = new WholeGzip(new ByteArrayInputStream(body), bufferBytes)) {
            return new String(plain.readAllBytes(), UTF_8);
        }
    }

    private static byte[] member(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
