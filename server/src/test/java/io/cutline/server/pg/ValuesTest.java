package io.cutline.server.pg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import io.cutline.server.encode.Cells;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.postgresql.util.ByteConverter;

class ValuesTest {
    private final long seed = Long.getLong("seed", System.nanoTime());
    private final Random random = new Random(seed);

    /** The values that took the fast path. The others are written by the plain one itself. */
    private final Multiset<Type> compared = EnumMultiset.create(Type.class);

    @Test
    void theFastTextFormsEqualThePlainOnes() {
        for (long edge : new long[] {Long.MIN_VALUE, Long.MAX_VALUE, 0, 9, 10, -10, 999_999_999_999_999_999L}) {
            assertSameText(Type.BIGINT, edge);
        }
        for (double edge : new double[] {0, -0.0, 1e-4, 9e-5, 1e11, 1e15, Double.NaN, Double.NEGATIVE_INFINITY}) {
            assertSameText(Type.DOUBLE, edge);
        }
        for (int i = 0; i < 20_000; i++) {
            long any = random.nextLong() >> random.nextInt(64);
            assertSameText(Type.BIGINT, any);
            assertSameText(Type.BOOLEAN, any > 0);
            assertSameText(Type.DOUBLE, any / Math.pow(10, random.nextInt(7)));
            assertSameText(Type.DATE, random.nextLong(-900_000, 3_100_000));
            long unit = List.of(1L, 1000L, 1_000_000L).get(random.nextInt(3));
            long micros = random.nextLong(-70_000_000_000_000_000L, 260_000_000_000_000_000L) / unit * unit;
            assertSameText(random.nextBoolean() ? Type.TIMESTAMP : Type.TIMESTAMPTZ, micros);
        }
        assertThat(compared.elementSet())
                .containsOnly(Type.BIGINT, Type.BOOLEAN, Type.DOUBLE, Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)
                .allSatisfy(
                        type -> assertThat(compared.count(type)).as("%s", type).isGreaterThan(1_000));
    }

    @Test
    void binaryNumericsAgreeWithTheJdbcDriver() {
        for (int i = 0; i < 20_000; i++) {
            BigInteger digits =
                    new BigInteger(random.nextInt(90), random).multiply(BigInteger.TEN.pow(random.nextInt(10)));
            BigDecimal value = new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(30));
            Bytes out = new Bytes();
            BinaryNumeric.write(out, value);
            assertThat(ByteConverter.numeric(drain(out))).as("seed %d", seed).isEqualTo(value);
            assertThat(BinaryNumeric.read(ByteBuffer.wrap(ByteConverter.numeric(value))))
                    .as("seed %d", seed)
                    .isEqualTo(value);
        }
    }

    @Test
    void everyTypeSurvivesTheBinaryFormat() {
        Map<Type, Object> samples = new EnumMap<>(Map.of(
                Type.BOOLEAN,
                true,
                Type.SMALLINT,
                -300L,
                Type.INTEGER,
                -70_000L,
                Type.BIGINT,
                Long.MIN_VALUE,
                Type.DOUBLE,
                -0.1,
                Type.TEXT,
                "é😀",
                Type.DATE,
                -5L,
                Type.TIMESTAMP,
                1L,
                Type.TIMESTAMPTZ,
                -1L,
                Type.INTERVAL,
                new Interval(1, -2, 3)));
        samples.forEach((type, value) -> assertThat(sentInBinary(type, value)).containsExactly(value));
    }

    @Test
    void anInfiniteTimeIsNotSupportedAndOneBeforeTheCalendarIsOutOfRange() {
        for (long infinity : new long[] {Long.MIN_VALUE, Long.MAX_VALUE}) {
            assertThatThrownBy(() -> sentInBinary(Type.TIMESTAMPTZ, infinity + PgType.EPOCH_MICROS))
                    .hasMessageContaining("not supported");
            assertThatThrownBy(() -> sentInBinary(Type.DATE, (infinity >> Integer.SIZE) + PgType.EPOCH_DAYS))
                    .hasMessageContaining("not supported");
        }
        assertThatThrownBy(() -> sentInBinary(Type.TIMESTAMP, Long.MIN_VALUE / 2))
                .hasMessageContaining("out of range");
    }

    private static List<Object> sentInBinary(Type type, Object value) {
        Bytes bind = new Bytes();
        List.of(1, 1, 1).forEach(bind::int16);
        bind.int32(0);
        BinaryValues.write(bind, Vector.of(type, List.of(value)), 0);
        bind.setInt32(6, bind.size() - 10);
        return Parameters.read(
                new Message(drain(bind)),
                new Statement(null, "", List.of(), List.of(PgType.of(type))),
                Zone.UTC,
                _ -> {});
    }

    private void assertSameText(Type type, Object value) {
        Zone zone = Zones.ofSetting(
                List.of("UTC", "Europe/Berlin", "America/St_Johns", "120").get(random.nextInt(4)));
        Cells cells = TextValues.cellsOf(Vector.of(type, List.of(value)), zone);
        if (cells.others() != null) {
            return;
        }
        compared.add(type);
        assertThat(new String(cells.bytes(), 0, cells.starts()[1], StandardCharsets.UTF_8))
                .as("seed %d", seed)
                .isEqualTo(TextFormat.format(type, value, zone));
    }

    private static byte[] drain(Bytes bytes) {
        return ByteBufUtil.getBytes(bytes.drainTo(Unpooled.buffer()));
    }
}
