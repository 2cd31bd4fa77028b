package io.cutline.sql.bind;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.typing.Typing;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.Declared;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/**
 * The uses of a parameter of type {@code char(n)} or {@code name}. It is held as a text, which is right wherever
 * PostgreSQL converts it to one at once. Any use that does not come through here is refused.
 */
final class Conversions {
    private final Binder binder;
    private final Typing typing;

    Conversions(Binder binder) {
        this.binder = binder;
        this.typing = binder.typing();
    }

    /** For a use in which the value keeps its type. */
    Expr kept(Field field) {
        if (isLacking(field)) {
            throw refusal(field);
        } else if (field.declared() == Declared.VARCHAR) {
            binder.noteOtherText();
        }
        return field.value();
    }

    /** As a text. A {@code char(n)} loses its padding. */
    Expr converted(Field field) {
        return field.declared() == Declared.CHAR ? typing.function("rtrim", List.of(field.value())) : field.value();
    }

    /** One side of a comparison. A literal takes the parameter's type, and so does a {@code varchar} beside a {@code char(n)}. */
    Expr compared(Field field, Field other) {
        boolean converts = switch (field.declared()) {
            case CHAR ->
                other.value().type() == Type.UNKNOWN
                        ? isUnpadded(other.value())
                        : other.declared() != Declared.VARCHAR && !binder.hasOtherText();
            case NAME -> other.value().type() != Type.UNKNOWN || isShort(other.value());
            case PLAIN, VARCHAR, OID -> true;
        };
        return converts ? converted(field) : kept(field);
    }

    /** One of the values that must have one type. Of two kinds of text the first one wins. */
    Expr among(Field field, List<Field> all) {
        boolean converts = switch (field.declared()) {
            case CHAR, NAME -> isPlainText(all.getFirst()) && !binder.hasOtherText();
            case PLAIN, VARCHAR, OID -> false;
        };
        return converts ? converted(field) : kept(field);
    }

    private static boolean isLacking(Field field) {
        return field.declared() == Declared.CHAR || field.declared() == Declared.NAME;
    }

    private static boolean isPlainText(Field field) {
        return field.declared() == Declared.PLAIN && field.value().type() == Type.TEXT;
    }

    /** A name has at most 63 bytes. */
    private static boolean isShort(Expr value) {
        return value instanceof Expr.Literal literal
                && !(literal.value() instanceof String text && text.getBytes(StandardCharsets.UTF_8).length > 63);
    }

    private static boolean isUnpadded(Expr value) {
        return value instanceof Expr.Literal literal && !(literal.value() instanceof String text && text.endsWith(" "));
    }

    private static CutlineException refusal(Field field) {
        return ErrorCode.UNSUPPORTED.error(
                "this use of a parameter of type ",
                field.declared().name().toLowerCase(Locale.ROOT),
                " is not supported: cast it to ",
                field.value().type().sqlName());
    }
}
