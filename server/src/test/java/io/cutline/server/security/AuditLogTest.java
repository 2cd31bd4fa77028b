package io.cutline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.access.Audit;
import java.io.File;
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
        assertThat(dir.toFile().listFiles(File::isFile)).hasSize(11).allMatch(file -> file.length() <= 1000);
        assertThat(dir.resolve("made").toFile().listFiles()).hasSize(1).allMatch(file -> file.length() <= 1000);
        assertThat(Files.readAllLines(dir.resolve("changes.log"))).hasSize(1);
        assertThat(Files.readAllLines(dir.resolve("access.log")).getLast()).endsWith("\"n\":499}");
    }

    @Test
    void noOtherUsersChangesAndNoFailuresPushOutAChange() {
        try (AuditLog log = AuditLog.in(dir, "a", 1000)) {
            Audit ann = log.of(Optional.of("ann"), "http", "here");
            Audit bob = log.of(Optional.of("bob"), "http", "here");
            ann.log(Audit.Event.CHANGE, Map.of("status", 200, "request", "DELETE /orders"));
            for (int n = 0; n < 200; n++) {
                bob.log(Audit.Event.CHANGE, Map.of("status", 200));
                ann.log(Audit.Event.CHANGE, Map.of("status", 400));
                ann.log(Audit.Event.CHANGE, Map.of("sqlstate", "42501"));
            }
        }
        assertThat(dir.resolve("made/ann.log")).content().contains("DELETE /orders");
        assertThat(dir.resolve("made").toFile().listFiles()).hasSize(11).allMatch(file -> file.length() <= 1000);
        assertThat(dir.resolve("failed").toFile().listFiles()).hasSize(10).allMatch(file -> file.length() <= 1000);
    }

    @Test
    void expectedToFailAUserCannotPushOutItsOwnChange() {
        try (AuditLog log = AuditLog.in(dir, "a", 1000)) {
            Audit ann = log.of(Optional.of("ann"), "http", "here");
            ann.log(Audit.Event.CHANGE, Map.of("request", "DELETE /orders"));
            IntStream.range(0, 200).forEach(_ -> ann.log(Audit.Event.CHANGE, Map.of()));
        }
        assertThat(dir.resolve("made").toFile().listFiles())
                .isNotEmpty()
                .allSatisfy(file -> assertThat(file).content().doesNotContain("DELETE /orders"));
    }

    @Test
    void aChangeIsWrittenOnceTheDiskTakesIt() throws IOException {
        Path file = Files.createDirectory(dir.resolve("changes.log"));
        try (AuditLog log = AuditLog.in(dir, "a", 1000)) {
            Audit audit = log.of(Optional.of("ann"), "http", "here");
            audit.log(Audit.Event.CHANGE, Map.of("request", "DELETE /orders"));
            Files.delete(file);
            audit.log(Audit.Event.LOGIN, Map.of());
            assertThat(file).content().containsOnlyOnce("DELETE /orders");
        }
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
