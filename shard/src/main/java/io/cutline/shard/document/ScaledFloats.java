package io.cutline.shard.document;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Rounds the numbers of a search by the code that rounds those of documents. */
public final class ScaledFloats {
    private ScaledFloats() {}

    /** What a {@code scaled_float} holds for this number. One beyond its range is left as it is. */
    public static BigDecimal rounded(Mapping.Field field, BigDecimal number) {
        try {
            return Json.readObject(("{\"\":" + number + "}").getBytes(StandardCharsets.UTF_8), json -> {
                json.nextValue();
                Object stored = new FieldValues(field).read(json);
                json.nextToken();
                return switch (stored) {
                    case Long units ->
                        BigDecimal.valueOf(units).movePointLeft(field.scale().getAsInt());
                    case Double value -> BigDecimal.valueOf(value);
                    case null, default -> number;
                };
            });
        } catch (CutlineException _) {
            return number;
        }
    }
}
