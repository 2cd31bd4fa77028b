package io.cutline.shard.projection;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A column of text outside the heap, in pages laid out as {@link Texts} are. One thread fills it, and then any may read. */
final class PackedTexts {
    private static final int PAGE_VALUES = 4096;

    private record Page(MemorySegment bounds, MemorySegment bytes) {
        int bound(int at) {
            int bound = bounds.getAtIndex(JAVA_INT, at);
            return bound < 0 ? ~bound : bound;
        }
    }

    private final NativeMemory memory;
    private final List<Page> pages = new ArrayList<>();
    private Texts filling = new Texts(PAGE_VALUES);

    PackedTexts(NativeMemory memory) {
        this.memory = memory;
    }

    void add(String text) throws NoRoomException {
        filling.add(text);
        if (filling.size() == PAGE_VALUES) {
            endPage();
            filling.clear();
        }
    }

    void finish() throws NoRoomException {
        endPage();
        filling = null;
    }

    private void endPage() throws NoRoomException {
        MemorySegment bounds = filling.bounds();
        MemorySegment bytes = filling.utf8();
        pages.add(new Page(
                memory.allocate(bounds.byteSize()).copyFrom(bounds),
                memory.allocate(bytes.byteSize()).copyFrom(bytes)));
    }

    int sizeOf(int number) {
        Page page = pages.get(number / PAGE_VALUES);
        return page.bound(number % PAGE_VALUES + 1) - page.bound(number % PAGE_VALUES);
    }

    String get(int number) {
        Page page = pages.get(number / PAGE_VALUES);
        int start = page.bound(number % PAGE_VALUES);
        int end = page.bounds().getAtIndex(JAVA_INT, number % PAGE_VALUES + 1);
        if (end < 0) {
            return null;
        }
        byte[] utf8 = new byte[end - start];
        MemorySegment.copy(page.bytes(), JAVA_BYTE, start, utf8, 0, utf8.length);
        return new String(utf8, StandardCharsets.UTF_8);
    }
}
