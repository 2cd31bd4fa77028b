package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * A call that changes something. The engine may evaluate an expression on any node, twice or not at all, so such a call
 * must be a whole column of the outermost SELECT. The plan computes its argument, and the session acts on each row that it sends.
 */
public sealed interface Effect {
    int column();

    /** {@code pg_cancel_backend}, or {@code pg_terminate_backend}. The plan gives the pid. */
    record Cancel(int column, boolean endsSession) implements Effect {}

    /** {@code pg_export_snapshot}. */
    record ExportCut(int column) implements Effect {}

    /** {@code set_config}. The plan gives the value. */
    record Configure(int column, String name, boolean local) implements Effect {}

    /** Refuses a statement that would read a setting after changing it. Its plan has the value from before. */
    static void requireUnchanged(String setting, List<Effect> effects) {
        if (effects.stream()
                .anyMatch(effect ->
                        effect instanceof Configure change && change.name().equalsIgnoreCase(setting))) {
            throw ErrorCode.UNSUPPORTED.error(
                    "set_config of \"",
                    setting,
                    "\" in a statement that also goes by it is not supported: use two statements");
        }
    }

    /** The plan's columns, as the client gets them. */
    static List<Column> typed(List<Column> columns, List<Effect> effects) {
        List<Column> typed = new ArrayList<>(columns);
        for (Effect effect : effects) {
            if (effect instanceof Cancel(int column, boolean _)) {
                typed.set(column, new Column(columns.get(column).name(), Type.BOOLEAN));
            }
        }
        return List.copyOf(typed);
    }
}
