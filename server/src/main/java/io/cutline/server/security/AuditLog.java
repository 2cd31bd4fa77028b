package io.cutline.server.security;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.cutline.core.access.Audit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One line of JSON for each {@link Audit.Event} on this node. Logins, changes and statements have files of their own, so that
 * a stranger who floods one cannot push the lines out of another. A line that cannot be written is counted, and its request goes on.
 */
public final class AuditLog implements AutoCloseable {
    /** Keeps nothing. */
    public static final AuditLog OFF = new AuditLog("", Map.of());

    /** Of a request's body. A larger one is left out. */
    public static final int MOST_BYTES_OF_A_MEMBER = 16 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int MOST_CHARACTERS = 4100;

    /** All but printable ASCII is escaped, so no reader can take part of a value for a line break or a terminal's command. */
    private static final ObjectMapper JSON =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private final String node;
    private final Map<Audit.Event, RotatingFile> files;
    private final AtomicLong lost = new AtomicLong();

    private AuditLog(String node, Map<Audit.Event, RotatingFile> files) {
        this.node = node;
        this.files = files;
    }

    public static AuditLog in(Path folder, String node, long fileBytes) {
        RotatingFile access = new RotatingFile(folder.resolve("access.log"), fileBytes);
        return new AuditLog(node, Maps.toMap(List.of(Audit.Event.values()), event -> switch (event) {
            case LOGIN, LOGIN_FAILED, DENIED -> access;
            case CHANGE -> new RotatingFile(folder.resolve("changes.log"), fileBytes);
            case STATEMENT -> new RotatingFile(folder.resolve("statements.log"), fileBytes);
        }));
    }

    /** @param user empty for a stranger */
    public Audit of(Optional<String> user, String protocol, String address) {
        return files.isEmpty()
                ? Audit.NONE
                : (event, details) -> {
                    ObjectNode line = JSON.createObjectNode()
                            .put("time", Instant.now().toString())
                            .put("node", node)
                            .put("event", event.name().toLowerCase(Locale.ROOT))
                            .put("user", user.orElse(null))
                            .put("protocol", protocol)
                            .put("address", address);
                    details.forEach((name, value) -> line.putPOJO(
                            name, value instanceof String text ? Ascii.truncate(text, MOST_CHARACTERS, "...") : value));
                    write(files.get(event), line);
                };
    }

    private void write(RotatingFile file, ObjectNode line) {
        try {
            file.append(JSON.writeValueAsString(line));
        } catch (IOException e) {
            long count = lost.incrementAndGet();
            if (Long.bitCount(count) == 1) {
                LOG.warn("Could not write to the audit log, which now lacks {} lines: {}", count, e.toString());
            }
        }
    }

    public long lostLines() {
        return lost.get();
    }

    @Override
    public void close() {
        files.values().forEach(RotatingFile::close);
    }
}
