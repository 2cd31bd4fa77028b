package io.cutline.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodecTest {
    sealed interface Tree {
        @Tag(0)
        record Leaf() implements Tree {}

        @Tag(1)
        record Branch(List<Tree> children, Map<String, Optional<Long>> notes, Set<Type> types, UUID id, double weight)
                implements Tree {}
    }

    private static final Tree SAMPLE = new Tree.Branch(
            List.of(new Tree.Leaf(), new Tree.Branch(List.of(), Map.of(), Set.of(), new UUID(-1, 1), -0.0)),
            Map.of("größe 😀", Optional.of(Long.MIN_VALUE), "", Optional.empty()),
            Set.of(Type.TEXT),
            new UUID(7, Long.MAX_VALUE),
            Double.NaN);

    @Test
    void recursiveRecordsComeBackEqual() {
        Codec<Tree> codec = Codec.of(Tree.class);
        assertThat(codec.decode(codec.encode(SAMPLE))).isEqualTo(SAMPLE);
    }

    @Test
    void batchesKeepTheirValuesAndNulls() {
        Batch batch = new Batch(
                2,
                List.of(
                        Vector.of(Type.BOOLEAN, Arrays.asList(true, null)),
                        Vector.of(Type.BIGINT, Arrays.asList(Long.MAX_VALUE, -1L)),
                        Vector.of(Type.DOUBLE, Arrays.asList(null, 1.5)),
                        Vector.of(Type.TEXT, Arrays.asList("", null)),
                        Vector.of(Type.NUMERIC, Arrays.asList(new BigDecimal("-1.50"), BigDecimal.ZERO)),
                        Vector.of(Type.INTERVAL, Arrays.asList(null, new Interval(1, -2, 3)))));
        Codec<Batch> codec = Codec.of(Batch.class);
        Batch copy = codec.decode(codec.encode(batch));
        assertThat(List.of(copy.row(0), copy.row(1))).isEqualTo(List.of(batch.row(0), batch.row(1)));
    }

    @Test
    void repeatedTextIsSentOnceAndTextThatOnlyHashesAlikeIsKeptApart() {
        List<String> words = Arrays.asList("Aa", "BB", "BB", null, "", "a long word that often repeats");
        List<String> values = IntStream.range(0, 3000)
                .mapToObj(row -> words.get(row % words.size()))
                .toList();
        byte[] bytes = Vector.CODEC.encode(Vector.of(Type.TEXT, values));
        Vector copy = Vector.CODEC.decode(bytes);
        assertThat(IntStream.range(0, copy.size()).mapToObj(copy::get).toList()).isEqualTo(values);
        assertThat(bytes.length).isLessThan(3 * values.size());
    }

    @Test
    void aTruncatedMessageIsNeverTakenForAWholeOne() {
        Codec<Tree> codec = Codec.of(Tree.class);
        byte[] whole = codec.encode(SAMPLE);
        for (int length = 0; length < whole.length; length++) {
            byte[] part = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> codec.decode(part)).isInstanceOf(RuntimeException.class);
        }
    }

    @Test
    void aFalseLengthAllocatesNothing() {
        WireOut out = new WireOut();
        out.writeCount(Integer.MAX_VALUE);
        assertThatThrownBy(() -> Codec.of(long[].class).decode(out.toBytes())).hasMessageContaining("past the end");
    }

    /** The header of such a record. */
    private static final int ONE_FIELD = 2;

    record Nest(List<Nest> inner) {}

    @Test
    void nestedListsCannotEachClaimTheRestOfTheMessage() {
        WireOut out = new WireOut();
        IntStream.range(0, 200).forEach(_ -> {
            out.writeCount(ONE_FIELD);
            out.writeCount(500_000);
        });
        out.writeCount(ONE_FIELD);
        out.writeCount(Integer.MAX_VALUE);
        byte[] message = Arrays.copyOf(out.toBytes(), 1 << 20);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThatThrownBy(() -> Codec.of(Nest.class).decode(message)).hasMessageContaining("past the end");
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(50L * message.length);
    }
}
