package io.cutline.server.pg;

import com.fasterxml.jackson.core.io.NumberInput;
import io.cutline.core.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * The binary form of a numeric: a count of base-10,000 digits, the power of the first, a sign, the number of decimal
 * places to show, and the digits.
 */
final class BinaryNumeric {
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_SCALE = 0x3FFF;

    private BinaryNumeric() {}

    static void write(Bytes out, BigDecimal value) {
        int scale = Math.max(value.scale(), 0);
        int fractionDigits = Math.ceilDiv(scale, 4);
        String decimal = value.abs()
                .setScale(4 * fractionDigits, RoundingMode.UNNECESSARY)
                .unscaledValue()
                .toString();
        String padded = "0".repeat(Math.floorMod(-decimal.length(), 4)) + decimal;
        int count = padded.length() / 4;
        int weight = count - fractionDigits - 1;
        while (count > 0 && padded.startsWith("0000", 4 * (count - 1))) {
            count--;
        }
        out.int16(count);
        out.int16(count == 0 ? 0 : weight);
        out.int16(value.signum() < 0 ? NEGATIVE : 0);
        out.int16(scale);
        for (int i = 0; i < count; i++) {
            out.int16(Integer.parseInt(padded, 4 * i, 4 * i + 4, 10));
        }
    }

    static BigDecimal read(ByteBuffer in) {
        require(in.remaining() >= 8);
        int count = Short.toUnsignedInt(in.getShort());
        int weight = in.getShort();
        int sign = Short.toUnsignedInt(in.getShort());
        int scale = Short.toUnsignedInt(in.getShort());
        if (sign != 0 && sign != NEGATIVE) {
            throw ErrorCode.UNSUPPORTED.error("a numeric that is NaN or infinite is not supported");
        }
        require(in.remaining() == 2 * count && scale <= MAX_SCALE);
        StringBuilder decimal = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
        for (int i = 0; i < count; i++) {
            int digit = in.getShort();
            require(digit >= 0 && digit < 10_000);
            decimal.append(Integer.toString(10_000 + digit), 1, 5);
        }
        return new BigDecimal(
                        NumberInput.parseBigInteger(decimal.toString(), /* useFastParser= */ true),
                        4 * (count - weight - 1))
                .setScale(scale, RoundingMode.DOWN);
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw ErrorCode.INVALID_BINARY.error("incorrect binary data format for a numeric");
        }
    }
}
