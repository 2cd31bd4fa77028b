package io.cutline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.access.Audit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @TempDir
    Path dir;

    @Test
    void aFloodOfLoginsIsBoundedAndPushesOutNoChange() throws IOException {
        try (AuditLog log = AuditLog.in(dir, "a", 1000)) {
            Audit audit = log.of(Optional.of("ann"), "sql", "here");
            audit.log(Audit.Event.CHANGE, Map.of());
            IntStream.range(0, 500).forEach(n -> audit.log(Audit.Event.LOGIN_FAILED, Map.of("n", n)));
        }
        assertThat(dir.toFile().listFiles()).hasSize(11).allMatch(file -> file.length() <= 1000);
        assertThat(Files.readAllLines(dir.resolve("changes.log"))).hasSize(1);
        assertThat(Files.readAllLines(dir.resolve("access.log")).getLast()).endsWith("\"n\":499}");
    }

    @Test
    void itCountsWhatItCannotWriteAndGoesOnAfterATornLine() throws IOException {
        Path file = Files.createDirectory(dir.resolve("access.log"));
        try (AuditLog log = AuditLog.in(dir, "a", 1000)) {
            Audit audit = log.of(Optional.empty(), "sql", "here");
            audit.log(Audit.Event.DENIED, Map.of());
            Files.delete(file);
            Files.writeString(file, "{\"time\":");
            audit.log(Audit.Event.DENIED, Map.of());
            assertThat(log.lostLines()).isOne();
        }
        assertThat(Files.readAllLines(file)).hasSize(2).last().asString().contains("denied");
    }
}
