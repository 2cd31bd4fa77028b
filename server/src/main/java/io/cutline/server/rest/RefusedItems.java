package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.core.CutlineException;
import io.cutline.ingest.WriteOutcome;
import io.cutline.server.http.Json;
import io.cutline.shard.WriteResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the items of a bulk that is refused whole, as {@link BulkItems#write} would. They differ only in their ids, so the rest is copied.
 * A flood has several for each write that is saved, and on a fresh node none of this code is compiled yet. For one thread.
 */
final class RefusedItems implements BulkSkimmer.Visitor {
    private static final String BEFORE_ID = "\"_id\":\"";

    private record Frame(Action action, String index, byte[] beforeId, byte[] afterId) {}

    private final JsonGenerator json;
    private final WriteOutcome first;
    private final WriteOutcome others;
    private final boolean mayCopy;

    /** At most one for each kind that the skimmer knows. */
    private final List<Frame> frames = new ArrayList<>();

    private final byte[] copied = new byte[4 * ActionShape.MOST_BYTES];
    private int length;
    private int count;

    /** @param json is inside the array of items, and has written none */
    RefusedItems(JsonGenerator json, CutlineException refusal) {
        this.json = json;
        first = new WriteOutcome.NoIndex(new WriteResult.Failed(refusal.code(), refusal.getMessage()));
        others = new WriteOutcome.NoIndex(new WriteResult.Failed(refusal.code(), "try again shortly"));
        mayCopy = json.getPrettyPrinter() == null && json.getOutputTarget() instanceof OutputStream;
    }

    @Override
    public void visit(Action action, String index, String id) throws IOException {
        flush();
        BulkItems.write(json, action, index, id, count++ == 0 ? first : others);
    }

    @Override
    public void visitPlain(Action action, String index, byte[] text, int from, int to) throws IOException {
        Frame frame = count > 0 && mayCopy ? frameFor(action, index) : null;
        int bytes = frame == null ? 0 : frame.beforeId.length + to - from + frame.afterId.length;
        if (frame == null || bytes > copied.length) {
            visit(action, index, new String(text, from, to - from, StandardCharsets.US_ASCII));
            return;
        }
        if (length + bytes > copied.length) {
            flush();
        }
        System.arraycopy(frame.beforeId, 0, copied, length, frame.beforeId.length);
        System.arraycopy(text, from, copied, length + frame.beforeId.length, to - from);
        length += bytes;
        System.arraycopy(frame.afterId, 0, copied, length - frame.afterId.length, frame.afterId.length);
        count++;
    }

    /** Gives how many items there were. */
    int finish() throws IOException {
        flush();
        return count;
    }

    private void flush() throws IOException {
        if (length > 0) {
            json.flush();
            ((OutputStream) json.getOutputTarget()).write(copied, 0, length);
            length = 0;
        }
    }

    private Frame frameFor(Action action, String index) throws IOException {
        for (int at = 0; at < frames.size(); at++) {
            Frame frame = frames.get(at);
            if (frame.action == action && frame.index.equals(index)) {
                return frame;
            }
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        text.write(',');
        try (JsonGenerator one = Json.MAPPER.createGenerator(text)) {
            BulkItems.write(one, action, index, "", others);
        }
        byte[] item = text.toByteArray();
        int id = text.toString(StandardCharsets.ISO_8859_1).lastIndexOf(BEFORE_ID) + BEFORE_ID.length();
        frames.add(new Frame(action, index, Arrays.copyOf(item, id), Arrays.copyOfRange(item, id, item.length)));
        return frames.getLast();
    }
}
