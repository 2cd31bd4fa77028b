package io.cutline.tools.files;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import com.sun.net.httpserver.HttpServer;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TombstonesTest {
    private volatile String page = pageOf("first", "0-0");

    /** The name has gone to another index, or has gone and come back. */
    @ParameterizedTest
    @CsvSource({"second, 0-0", "first, 0-9"})
    void aPageFromAfterAMoveOfTheNameStartsTheBackupAgain(String uuid, String tenure, @TempDir Path dir)
            throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(page.getBytes(StandardCharsets.UTF_8));
            }
        });
        node.start();
        try (BackupWriter writer = new BackupWriter(dir.resolve("backup"))) {
            var index = new RemoteIndex(
                    new RestClient("127.0.0.1:" + node.getAddress().getPort()), "t");
            var tombstones = new Tombstones(index, new TextNode("first"), 1);
            tombstones.copyTo(writer);
            tombstones.copyTo(writer);

            page = pageOf(uuid, tenure);

            assertThatThrownBy(() -> tombstones.copyTo(writer)).isInstanceOf(BackupAttempt.NamesChanged.class);
        } finally {
            node.stop(0);
        }
    }

    private static String pageOf(String uuid, String tenure) {
        return "{\"uuid\": \"%s\", \"tenure\": \"%s\", \"more\": false, \"tombstones\": []}".formatted(uuid, tenure);
    }
}
