package io.cutline.shard.shape;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOFunction;

/**
 * Makes shapes of sources. Each is spelled back and compared with its source, which is kept whole if they differ. So whatever this
 * misreads costs only room. For one thread.
 */
public final class ShapeCutter {
    private static final int DEEPEST = 128;
    private static final int LONGEST_NAME = 1024;

    /** Marks and names can take more than the values that they stand for. */
    private static final int MOST_ADDED_BYTES = 1 << 20;

    private final Slots slots;
    private final ShapeSpeller speller;
    private final BytesRefBuilder spelled = new BytesRefBuilder();
    private final StyleFinder styles = new StyleFinder(spelled);
    private final Cell.Value value = new Cell.Value();

    /** Of the column that would hold the current value. Its first letter is set as it is needed. */
    private final BytesRefBuilder name = new BytesRefBuilder();

    // For each open object or array.
    private final int[] nameLengths = new int[DEEPEST + 1];
    private final boolean[] isArray = new boolean[DEEPEST + 1];
    private final boolean[] liesInArray = new boolean[DEEPEST + 1];

    private BytesRefBuilder shape;
    private byte[] json;
    private int depth;

    /** Up to here the source is in the shape. */
    private int copied;

    private boolean runHasElement;

    /** While rows keep having one shape, it is tried before any cutting. */
    private BytesRef last = new BytesRef();

    private boolean lastWasRepeated;

    /** @param cells as for a {@link ShapeSpeller} */
    public ShapeCutter(IOFunction<String, Cell> cells) {
        slots = new Slots(cells);
        speller = new ShapeSpeller(cells);
        name.append((byte) 0);
        nameLengths[0] = name.length();
    }

    /** The shape of the row that the cells are at. */
    public BytesRef cut(BytesRef source) throws IOException {
        spelled.growNoCopy(source.length);
        if (lastWasRepeated && spellsBack(last, source)) {
            return last;
        }
        shape = new BytesRefBuilder();
        shape.growNoCopy(source.length);
        if (!walk(source) || !spellsBack(shape.get(), source)) {
            shape.clear();
            shape.append(Shape.WHOLE);
            shape.append(source);
        }
        lastWasRepeated = last.bytesEquals(shape.get());
        last = shape.get();
        return last;
    }

    private boolean spellsBack(BytesRef candidate, BytesRef source) throws IOException {
        spelled.clear();
        return speller.spell(candidate, spelled) && spelled.get().bytesEquals(source);
    }

    /** False if it gave up. */
    private boolean walk(BytesRef source) throws IOException {
        json = source.bytes;
        copied = source.offset;
        depth = 0;
        runHasElement = false;
        slots.rewind();
        int end = source.offset + source.length;
        if (Shape.nextMark(json, copied, end, Shape.SLOT) < end) {
            return false;
        }
        boolean keyIsNext = false;
        for (int at = copied, next; at < end; at = next) {
            next = at + 1;
            switch (json[at]) {
                case ' ', '\t', '\n', '\r' -> {}
                case ':' -> keyIsNext = false;
                case '{', '[' -> {
                    keyIsNext = json[at] == '{';
                    open(!keyIsNext);
                }
                case ',' -> {
                    keyIsNext = !isArray[depth];
                    endMember(at);
                }
                case '}', ']' -> {
                    endMember(at);
                    depth--;
                }
                case '"' -> {
                    next = closingQuote(at + 1, end) + 1;
                    if (keyIsNext) {
                        addKey(at + 1, next - 1);
                    } else {
                        cutValue(at + 1, next - 1);
                    }
                }
                case 'n' -> next = endOfWord(next, end);
                default -> {
                    next = endOfWord(next, end);
                    cutValue(at, next);
                }
            }
            if (depth < 0 || depth == DEEPEST || shape.length() - source.length > MOST_ADDED_BYTES) {
                return false;
            }
        }
        shape.append(json, copied, end - copied);
        return true;
    }

    private void open(boolean array) {
        depth++;
        nameLengths[depth] = depth == 1 ? nameLengths[0] : name.length();
        isArray[depth] = array;
        liesInArray[depth] = array || liesInArray[depth - 1];
    }

    private void addKey(int from, int to) {
        name.setLength(nameLengths[depth]);
        name.append((byte) '.');
        name.append(json, from, Math.min(to - from, LONGEST_NAME));
    }

    private void endMember(int at) {
        name.setLength(nameLengths[depth]);
        if (runHasElement && isArray[depth]) {
            mark(at, Shape.RUN_START);
            runHasElement = false;
        }
    }

    private int closingQuote(int from, int end) {
        int at = from;
        while (at < end && json[at] != '"') {
            if (json[at++] == '\\') {
                at++;
            }
        }
        return Math.min(at, end);
    }

    private int endOfWord(int from, int end) {
        int at = from;
        while (at < end && json[at] > ' ' && json[at] != ',' && json[at] != '}' && json[at] != ']') {
            at++;
        }
        return at;
    }

    private void cutValue(int from, int to) throws IOException {
        boolean listed = liesInArray[depth];
        name.setByteAt(0, (byte) (listed ? Shape.LIST : Shape.FIELD).charAt(0));
        Slots.Slot slot = name.length() > LONGEST_NAME ? null : slots.find(name.bytes(), 0, name.length());
        if (slot != null && slot.take(value)) {
            Style style = styles.find(value, slot.style, json, from, to);
            if (style != null) {
                slot.style = style;
                addSlot(from, style);
                copied = styles.end();
                runHasElement |= listed;
                return;
            }
            if (listed) {
                addSlot(from, Style.SKIPPED);
            }
        }
        mark(from, Shape.RUN_END);
        mark(to, Shape.RUN_START);
        runHasElement = false;
    }

    private void addSlot(int at, Style style) {
        mark(at, Shape.SLOT);
        style.write(shape);
        shape.append(name);
        shape.append(Shape.SLOT_END);
    }

    private void mark(int at, byte mark) {
        shape.append(json, copied, at - copied);
        shape.append(mark);
        copied = at;
    }
}
