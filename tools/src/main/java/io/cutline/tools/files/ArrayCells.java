package io.cutline.tools.files;

import io.cutline.core.CutlineException;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.TextFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Arrays in CSV, which are written as {@code COPY} writes them. */
final class ArrayCells {
    private static final Pattern MAY_BE_A_LIST = Pattern.compile("^\\s*[\\[{(]|^c\\(|[,;|\\n\\t]");

    private ArrayCells() {}

    static boolean isArray(String cell) {
        return parse(cell).isPresent();
    }

    /** The elements, with null for NULL. A lone value is one. Empty if it may be a list in some other form. */
    static Optional<List<String>> elementsOf(String cell) {
        return parse(cell).or(() -> MAY_BE_A_LIST.matcher(cell).find() ? Optional.empty() : Optional.of(List.of(cell)));
    }

    private static Optional<List<String>> parse(String cell) {
        if (!cell.stripLeading().startsWith("{")) {
            return Optional.empty();
        }
        try {
            var array = (SqlArray) TextFormat.parse(Type.TEXT.array(), cell);
            return Optional.of(array.stream().map(String.class::cast).toList());
        } catch (CutlineException _) {
            return Optional.empty();
        }
    }
}
