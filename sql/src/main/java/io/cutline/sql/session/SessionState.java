package io.cutline.sql.session;

import io.cutline.sql.EndsWithRequest;
import io.cutline.sql.Prepared;
import io.cutline.sql.bind.Effect;
import io.cutline.sql.parse.Statement;
import java.util.Optional;

/** Tells which statements act on the state of their session, and so are of no use in one that serves a single request. */
final class SessionState {
    private SessionState() {}

    /** The part of that state which the statement changes. Empty if it only reads, or changes the cluster. */
    static Optional<EndsWithRequest.Subject> changedBy(Prepared statement) {
        return switch (statement) {
            case PreparedCommand prepared -> Optional.ofNullable(changedBy(prepared.command()));
            case PreparedQuery query ->
                query.planned().compiled().effects().stream()
                        .filter(Effect.Configure.class::isInstance)
                        .findFirst()
                        .map(effect -> new EndsWithRequest.ComputedSetting(((Effect.Configure) effect).name()));
            default -> Optional.empty();
        };
    }

    /** Null for none. A cursor's commands are refused by whoever has no cursors. */
    private static EndsWithRequest.Subject changedBy(Statement.Command command) {
        return switch (command) {
            case Statement.Assign(String name, String value, boolean local) ->
                local ? new EndsWithRequest.Transaction() : setting(name, value);
            case Statement.Reset(String name) -> name == null ? new EndsWithRequest.AllSettings() : setting(name, null);
            case Statement.Discard(String what) ->
                what.equals("ALL") ? new EndsWithRequest.AllSettings() : new EndsWithRequest.Connection();
            case Statement.Begin _,
                    Statement.SetModes _,
                    Statement.End _,
                    Statement.Savepoint _,
                    Statement.Release _,
                    Statement.RollbackTo _ -> new EndsWithRequest.Transaction();
            case Statement.ImportCut _ -> new EndsWithRequest.Transaction();
            case Statement.Prepare _, Statement.Deallocate _, Statement.Unlisten _ -> new EndsWithRequest.Connection();
            case Statement.Access _,
                    Statement.CreateView _,
                    Statement.DropView _,
                    Statement.Empty _,
                    Statement.Show _,
                    Statement.ShowAll _,
                    Statement.Fetch _,
                    Statement.Close _ -> null;
        };
    }

    private static EndsWithRequest.Subject setting(String name, String value) {
        return Setting.isOfTransaction(name)
                ? new EndsWithRequest.Transaction()
                : new EndsWithRequest.OneSetting(name, Optional.ofNullable(value));
    }
}
