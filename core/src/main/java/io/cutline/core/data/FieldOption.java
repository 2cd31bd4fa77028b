package io.cutline.core.data;

import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;

/** What a mapping may say of a field beside its type. Each changes which value a source gives, so none can be changed later, but one can be added. */
public enum FieldOption {
    /**
     * Takes a value of another kind, such as "5" for a number, if that loses nothing.
     * A field that was mapped before this option existed lacks it, so
     * that a replay of the log refuses the same writes as its first run did.
     */
    @Tag(0)
    COERCE,
    /** The column is an array, and a lone value is an array of one. */
    @Tag(1)
    ARRAY,
    /** Its value is read from the field whose name is its own without the last step. */
    @Tag(2)
    SUB_FIELD,
    /** Text of more characters than this is NULL. */
    @Tag(3)
    IGNORE_ABOVE,
    /** A string, number or boolean that does not fit is NULL, and is not refused. So is any value from before the field was mapped. It can be added. */
    @Tag(4)
    IGNORE_MALFORMED,
    /** The formats of a date, with {@code ||} between them. */
    @Tag(5)
    FORMAT,
    /** As JSON, what stands for an explicit null. */
    @Tag(6)
    NULL_VALUE,
    /** A number is rounded to a multiple of one over this. */
    @Tag(7)
    SCALING_FACTOR,
    /** Beside {@link #COERCE}, where the mapping itself says {@code "coerce": true}: the value may change, as 19.99 does to 19. */
    @Tag(8)
    COERCE_WITH_LOSS,
    /** It is a field of each element of a nested field: see {@link Mapping.Field#nesting}. */
    @Tag(9)
    NESTING,
    /**
     * A number with a {@linkplain Mapping.Field#scale scale} is judged and rounded by its digits, and not as a double. A field that was mapped
     * before this option existed lacks it, as with {@link #COERCE}.
     */
    @Tag(10)
    DECIMAL,
    /**
     * In a number, an empty string is the {@link #NULL_VALUE} too, and that may itself be a string whatever {@link #COERCE} says. A field
     * that was mapped before this option existed lacks it.
     */
    @Since(8)
    @Tag(11)
    EMPTY_TAKES_NULL_VALUE
}
