package io.cutline.sql.session;

import com.google.common.collect.ImmutableMap;
import io.cutline.core.CutlineException;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Right;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.ViewChange;
import io.cutline.sql.Session;
import io.cutline.sql.ViewStore;
import java.util.ArrayList;
import java.util.List;

/** The changes to saved views that one transaction has made. They take no lock, so its commit fails if another's has got in their way. */
final class PendingViews {
    private static final long BYTES_PER_CHANGE = 256;

    /** With the object of each column. */
    private static final long BYTES_PER_CHARACTER = 8;

    /** One statement's. */
    private record Step(String sql, List<ViewChange> changes, Session.Subtransaction madeIn) {}

    private final SqlService.Host host;
    private final ViewStore store;
    private final List<Step> steps = new ArrayList<>();
    private List<ViewChange> changes = List.of();
    private long bytes;

    PendingViews(SqlService.Host host, ViewStore store) {
        this.host = host;
        this.store = store;
    }

    /** @param sql for the audit log */
    void add(String sql, List<ViewChange> more, Session.Subtransaction madeIn) {
        steps.add(new Step(sql, more, madeIn));
        show();
    }

    long sizeInBytes() {
        return bytes;
    }

    void dropRolledBack() {
        if (steps.removeIf(step -> step.madeIn.isRolledBack())) {
            show();
        }
    }

    /** None is pending afterwards, even if it throws. */
    void commit() {
        if (steps.isEmpty()) {
            return;
        }
        String sqlState = "00000";
        try {
            host.caller().catchUp().get().join();
            changes.forEach(change -> host.caller().require(Right.ADMIN, change.name()));
            store.change(changes).join();
        } catch (RuntimeException e) {
            sqlState = CutlineException.of(e).code().sqlState();
            throw CutlineException.of(e);
        } finally {
            for (Step step : steps) {
                host.caller().audit().log(Audit.Event.CHANGE, ImmutableMap.of("sql", step.sql, "sqlstate", sqlState));
            }
            steps.clear();
            show();
        }
    }

    private void show() {
        changes = steps.stream().flatMap(step -> step.changes.stream()).toList();
        bytes = changes.stream()
                .mapToLong(change -> BYTES_PER_CHANGE
                        + BYTES_PER_CHARACTER
                                * change.after().map(SavedView::size).orElse((long)
                                        change.name().length()))
                .sum();
        host.aliases().show(changes);
    }
}
