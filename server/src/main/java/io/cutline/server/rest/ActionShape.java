package io.cutline.server.rest;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An action line but for its id. A line of the same shape asks the same of the same index, which is seen without parsing it. */
final class ActionShape {
    /** Of a line whose shape is taken, since the copies are charged to nothing. */
    static final int MOST_BYTES = 4 << 10;

    private static final Pattern ID = Pattern.compile("\"_id\" *: *\"([^\"]*)\"");

    private final byte[] before;
    private final byte[] after;
    private final boolean hasId;

    ActionShape(byte[] body, int start, int end) {
        Matcher id = ID.matcher(new String(body, start, end - start, StandardCharsets.ISO_8859_1));
        hasId = id.find();
        before = Arrays.copyOfRange(body, start, hasId ? start + id.start(1) : end);
        after = Arrays.copyOfRange(body, hasId ? start + id.end(1) : end, end);
    }

    /** Of a line that fits. Empty unless it is printable ASCII with no escape. */
    Optional<String> plainId(byte[] body, int start, int end) {
        int idStart = idStart(start);
        int idEnd = idEnd(end);
        return isPlain(body, idStart, idEnd)
                ? Optional.of(new String(body, idStart, idEnd - idStart, StandardCharsets.ISO_8859_1))
                : Optional.empty();
    }

    /** Whether the text is printable ASCII that needs no escape. */
    static boolean isPlain(byte[] text, int from, int to) {
        for (int i = from; i < to; i++) {
            if (text[i] < ' ' || text[i] == '\\' || text[i] == '"') {
                return false;
            }
        }
        return true;
    }

    /** In a line that fits, and starts there. */
    int idStart(int start) {
        return start + before.length;
    }

    /** In a line that fits, and ends there. */
    int idEnd(int end) {
        return end - after.length;
    }

    /** Whether its lines have an id of their own, as text. */
    boolean hasId() {
        return hasId;
    }

    boolean fits(byte[] body, int start, int end) {
        int idStart = idStart(start);
        int idEnd = idEnd(end);
        if (idStart > idEnd
                || !Arrays.equals(body, start, idStart, before, 0, before.length)
                || !Arrays.equals(body, idEnd, end, after, 0, after.length)) {
            return false;
        }
        for (int i = idStart; i < idEnd; i++) {
            if (body[i] == '"') {
                return false;
            }
        }
        return true;
    }
}
