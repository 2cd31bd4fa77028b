package io.cutline.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Interval;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** These bytes are on users' disks. If a test here fails, mend the code, or keep these bytes below a new wire level. */
class GoldenBytesTest {
    private static final HexFormat HEX = HexFormat.of();

    private static <T> T read(Class<T> type, String hex) {
        return Codec.of(type).decode(HEX.parseHex(hex.replace(" ", "")));
    }

    private static <T> void assertBytes(Class<T> type, T value, String hex) {
        assertThat(HEX.formatHex(Codec.of(type).encode(value))).isEqualTo(hex.replace(" ", ""));
        assertThat(read(type, hex)).usingRecursiveComparison().isEqualTo(value);
    }

    enum Shuffled {
        @Tag(200)
        FIRST,
        @Tag(0)
        SECOND
    }

    sealed interface Shape {
        @Tag(5)
        record Dot() implements Shape {}

        @Tag(2)
        record Line(int length) implements Shape {}
    }

    @Test
    void tagsAndNotSourceOrderAreWritten() {
        assertBytes(Shuffled.class, Shuffled.FIRST, "c801");
        assertBytes(Shuffled.class, Shuffled.SECOND, "00");
        assertBytes(Shape.class, new Shape.Dot(), "05 00");
        assertBytes(Shape.class, new Shape.Line(-2), "02 02 03");
        assertThat(Tags.of(Shuffled.FIRST)).isEqualTo(200);
        assertThat(Tags.constant(Shuffled.class, 200)).isEqualTo(Shuffled.FIRST);
    }

    @Test
    void anUnknownTagIsRefusedByName() {
        assertThatThrownBy(() -> read(Shuffled.class, "01")).hasMessageContaining("no Shuffled with tag 1");
        assertThatThrownBy(() -> read(Shape.class, "06 00")).hasMessageContaining("no Shape with tag 6");
    }

    record Scalars(boolean flag, int small, long large, double real, String text, UUID id) {}

    record Containers(
            byte[] bytes,
            int[] ints,
            long[] longs,
            List<Long> list,
            Set<String> set,
            Map<String, Integer> map,
            Optional<Long> some,
            Optional<Long> none) {}

    @Test
    void builtInTypes() {
        assertBytes(
                Scalars.class,
                new Scalars(true, -1, 300, 1.5, "é", new UUID(1, 2)),
                "0c 01 01 d804 3ff8000000000000 02c3a9 0204");
        assertBytes(
                Containers.class,
                new Containers(
                        new byte[] {9},
                        new int[] {1, -1},
                        new long[] {2},
                        List.of(3L),
                        Set.of("a"),
                        Map.of("b", 4),
                        Optional.of(5L),
                        Optional.empty()),
                "10 0109 020201 0104 0106 010161 01016208 010a 00");
    }

    @Test
    void anExpression() {
        Expr lower = new Expr.Call(Op.LOWER, Type.TEXT, List.of(new Expr.Ref(3, Type.TEXT)));
        assertBytes(Expr.class, lower, "04 06 41 06 01 00 04 06 06");
    }

    @Test
    void vectors() {
        assertBytes(Vector.class, Vector.of(Type.BIGINT, Arrays.asList(1L, null)), "03 02 010102 01 0002");
        assertBytes(Vector.class, Vector.of(Type.BIGINT, List.of(1L)), "03 01 00 02");
        assertBytes(Vector.class, Vector.of(Type.TEXT, List.of("a")), "06 01 010161");
        assertBytes(Vector.class, Vector.of(Type.DOUBLE, List.of(1.5)), "05 01 00 3ff8000000000000");
        assertBytes(Vector.class, Vector.of(Type.NUMERIC, List.of(new BigDecimal("1.50"))), "04 01 00 04 020096");
        assertBytes(Vector.class, Vector.of(Type.INTERVAL, List.of(new Interval(1, 2, 3))), "0a 01 00 06 020406");
    }

    /** It is read as UTF-8, and has the same bytes whether it is held so or as strings. */
    @Test
    void severalTexts() {
        List<String> values = Arrays.asList("a", null, "a");
        String hex = "06 03 00 010161 00 03";
        Vector read = read(Vector.class, hex);
        for (Vector held : List.of(read, Vector.of(Type.TEXT, values))) {
            assertThat(HEX.formatHex(Codec.of(Vector.class).encode(held))).isEqualTo(hex.replace(" ", ""));
        }
        assertThat(read.type()).isEqualTo(Type.TEXT);
        assertThat(((ObjectVector) read).values()).containsExactlyElementsOf(values);
    }

    record Older(long id) {}

    record Newer(
            @Added(tag = 1, skippable = true) String hint,
            long id,
            @Added(tag = 0) Optional<Shape> shape) {}

    record Both(Older first, long after) {}

    @Test
    void anEmptyAddedFieldLeavesTheBytesAsTheyWere() {
        assertBytes(Older.class, new Older(7), "02 0e");
        assertBytes(Newer.class, new Newer("", 7, Optional.empty()), "02 0e");
    }

    @Test
    void anOlderBuildSkipsASkippableFieldAndReadsOn() {
        String hinted = "03 0e 01 01 01 03 026869";
        assertBytes(Newer.class, new Newer("hi", 7, Optional.empty()), hinted);
        assertThat(read(Both.class, "04" + hinted + "02")).isEqualTo(new Both(new Older(7), 1));
    }

    @Test
    void anOlderBuildRefusesAnyOtherField() {
        String shaped = "03 0e 02 00 00 03 010500 01 01 03 026869";
        assertBytes(Newer.class, new Newer("hi", 7, Optional.of(new Shape.Dot())), shaped);
        assertThatThrownBy(() -> read(Older.class, shaped)).hasMessageContaining("Older has a field with tag 0");
        assertThatThrownBy(() -> read(Older.class, "04 0e 0e")).hasMessageContaining("Older has 2 fields, not 1");
    }

    record NeverEmpty(@Added(tag = 0) UUID id) {}

    record TaggedAlike(
            @Added(tag = 0) int one, @Added(tag = 0) int other) {}

    @Test
    void anAddedFieldNeedsItsOwnTagAndAnEmptyValue() {
        assertThatThrownBy(() -> Codec.check(NeverEmpty.class)).hasMessageContaining("added field id");
        assertThatThrownBy(() -> Codec.check(TaggedAlike.class)).hasMessageContaining("added field other");
    }
}
