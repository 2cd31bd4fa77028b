package io.cutline.server.security;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.cutline.core.access.Audit;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One line of JSON for each {@link Audit.Event} on this node. Logins, changes and statements have files of their own, so that
 * a stranger who floods one cannot push the lines out of another. Each user's changes are also kept apart, where no other user's can push them out.
 * A request goes on if its line cannot be written. That of a change is tried again with each later line, and any other is counted as lost.
 */
public final class AuditLog implements AutoCloseable {
    /** Keeps nothing. */
    public static final AuditLog OFF = new AuditLog(Path.of(""), "", 0, Map.of());

    /** Of a request's body. A larger one is left out. */
    public static final int MOST_BYTES_OF_A_MEMBER = 16 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int MOST_CHARACTERS = 4100;
    private static final int MOST_UNWRITTEN_CHARACTERS = 4 << 20;

    /** All but printable ASCII is escaped, so no reader can take part of a value for a line break or a terminal's command. */
    private static final ObjectMapper JSON =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private final String node;
    private final Map<Audit.Event, RotatingFile> files;
    private final AtomicLong lost = new AtomicLong();

    private final Path folder;
    private final long fileBytes;

    private record Line(RotatingFile file, String text) {}

    /** Of changes, oldest first. Changed only under its own lock, as is its size. */
    private final Queue<Line> unwritten = new ConcurrentLinkedQueue<>();

    private long unwrittenCharacters;

    private AuditLog(Path folder, String node, long fileBytes, Map<Audit.Event, RotatingFile> files) {
        this.folder = folder;
        this.fileBytes = fileBytes;
        this.node = node;
        this.files = files;
    }

    public static AuditLog in(Path folder, String node, long fileBytes) {
        RotatingFile access = new RotatingFile(folder.resolve("access.log"), fileBytes);
        return new AuditLog(folder, node, fileBytes, Maps.toMap(List.of(Audit.Event.values()), event -> switch (event) {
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
                    write(event, line);
                };
    }

    private void write(Audit.Event event, ObjectNode line) {
        try {
            String text = JSON.writeValueAsString(line);
            if (event == Audit.Event.CHANGE) {
                writeInTurn(List.of(new Line(files.get(event), text), new Line(fileOfUser(line), text)));
            } else {
                files.get(event).append(text);
                if (!unwritten.isEmpty()) {
                    writeInTurn(List.of());
                }
            }
        } catch (IOException e) {
            countLost(e);
        }
    }

    /** Failures cost a user nothing, so they must not push out what it has done. */
    private RotatingFile fileOfUser(ObjectNode change) {
        boolean isMade = change.path("status").asText("200").equals("200")
                && change.path("sqlstate").asText("00000").equals("00000");
        String user = URLEncoder.encode(change.path("user").asText("-"), StandardCharsets.UTF_8);
        return new RotatingFile(folder.resolve(isMade ? "made" : "failed").resolve(user + ".log"), fileBytes);
    }

    private void writeInTurn(List<Line> lines) {
        long characters = lines.stream().mapToLong(line -> line.text().length()).sum();
        synchronized (unwritten) {
            Optional<IOException> failure = writeUnwritten();
            if (failure.isPresent() && unwrittenCharacters + characters > MOST_UNWRITTEN_CHARACTERS) {
                countLost(failure.get());
                return;
            }
            unwritten.addAll(lines);
            unwrittenCharacters += characters;
            if (failure.isEmpty()) {
                writeUnwritten().ifPresent(e -> LOG.warn("Changes wait in memory for the audit log: {}", e.toString()));
            }
        }
    }

    private Optional<IOException> writeUnwritten() {
        while (!unwritten.isEmpty()) {
            try (RotatingFile file = unwritten.element().file()) {
                file.append(unwritten.element().text());
            } catch (IOException e) {
                return Optional.of(e);
            }
            unwrittenCharacters -= unwritten.remove().text().length();
        }
        return Optional.empty();
    }

    private void countLost(IOException cause) {
        long count = lost.incrementAndGet();
        if (Long.bitCount(count) == 1) {
            LOG.warn("Could not write to the audit log, which now lacks {} lines: {}", count, cause.toString());
        }
    }

    public long lostLines() {
        return lost.get();
    }

    @Override
    public void close() {
        writeInTurn(List.of());
        files.values().forEach(RotatingFile::close);
    }
}
