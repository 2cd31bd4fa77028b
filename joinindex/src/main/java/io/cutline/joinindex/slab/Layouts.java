package io.cutline.joinindex.slab;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The layouts by which projections read and write their memory. Use these, and not {@link ValueLayout}'s own.
 *
 * <p>A layout links its accessors when they are first used, and only a linked one compiles to a plain load. The JVM compiles the
 * methods in its ahead-of-time cache before they have run, and never again, which made each read a chain of calls. It does wait
 * for this class to be initialised, so each accessor is used once here.
 */
final class Layouts {
    static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;
    static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED;
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;
    /** Fields are packed from the lowest bit of the first byte, whatever the machine. */
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    static {
        MemorySegment scratch = MemorySegment.ofArray(new long[1]);
        scratch.set(BYTE, 0, scratch.get(BYTE, 0));
        scratch.set(CHAR, 0, scratch.get(CHAR, 0));
        scratch.set(INT, 0, scratch.get(INT, 0));
        scratch.set(LONG, 0, scratch.get(LONG, 0));
    }

    private Layouts() {}
}
