package io.cutline.sql.session;

import com.google.common.collect.ImmutableMap;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Type;
import io.cutline.sql.Accounts;
import io.cutline.sql.CursorCommand;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.StatementText;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Carries out one session's statements that are no queries. */
final class Commands {
    interface Preparer {
        /** Plans a query, and keeps it under this name. */
        void prepare(String name, StatementText query, List<Type> declared);
    }

    private final SqlService.Host host;
    private final Settings settings;
    private final Transaction transaction;
    private final Queries queries;
    private final Accounts accounts;
    private final NamedStatements named;
    private final Preparer preparer;

    Commands(
            SqlService.Host host,
            Settings settings,
            Transaction transaction,
            Queries queries,
            Accounts accounts,
            NamedStatements named,
            Preparer preparer) {
        this.host = host;
        this.settings = settings;
        this.transaction = transaction;
        this.queries = queries;
        this.accounts = accounts;
        this.named = named;
        this.preparer = preparer;
    }

    /** @param amongSeveral whether it is one of several statements in a text. PostgreSQL takes those for a transaction block */
    Result obey(PreparedCommand prepared, boolean amongSeveral) {
        boolean recovers =
                prepared.command() instanceof Statement.End || prepared.command() instanceof Statement.RollbackTo;
        if (!recovers && !prepared.isEmpty()) {
            transaction.requireNotFailed();
        }
        return switch (prepared.command()) {
            case Statement.Empty _ -> TextResult.done("");
            case Statement.Assign assign -> assign("SET", List.of(assign));
            case Statement.SetModes set -> assign("SET", set.modes());
            case Statement.Reset(String name)
            when name != null -> assign("RESET", List.of(new Statement.Assign(name, null, false)));
            case Statement.Reset _ -> {
                settings.resetAll();
                yield TextResult.done("RESET");
            }
            case Statement.Show show -> shown(prepared, List.of(List.of(settings.get(show.name()))));
            case Statement.ShowAll _ -> {
                Map<String, String> all = settings.bySpelling(_ -> true);
                yield shown(prepared, List.of(List.copyOf(all.keySet()), List.copyOf(all.values())));
            }
            case Statement.Begin begin -> {
                transaction.begin();
                prepared.text()
                        .cutKey()
                        .ifPresent(key -> transaction.assign(new Statement.Assign(Setting.CUT_KEY.key, key, true)));
                yield assign(begin.tag(), begin.modes());
            }
            case Statement.End end -> TextResult.done(transaction.end(end.commit()) ? "COMMIT" : "ROLLBACK");
            case Statement.Savepoint(String name) -> {
                transaction.savepoint(name);
                yield TextResult.done("SAVEPOINT");
            }
            case Statement.Release(String name) -> {
                transaction.release(name);
                yield TextResult.done("RELEASE");
            }
            case Statement.RollbackTo(String name) -> {
                transaction.rollBackTo(name);
                yield TextResult.done("ROLLBACK");
            }
            case Statement.Fetch(String cursor, long rows, boolean move) -> new CursorCommand.Fetch(cursor, rows, move);
            case Statement.Close(String cursor) ->
                new CursorCommand.Close(cursor, cursor == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
            case Statement.Prepare prepare -> {
                preparer.prepare(prepare.name(), prepared.text().query(prepare.query()), prepare.types());
                yield TextResult.done("PREPARE");
            }
            case Statement.ImportCut(String id) -> {
                try (CancellationToken watch = queries.watch()) {
                    transaction.importCut(id, watch);
                }
                yield TextResult.done("SET");
            }
            case Statement.Unlisten _ -> TextResult.done("UNLISTEN");
            case Statement.Deallocate deallocate -> deallocate(deallocate.name());
            case Statement.Discard discard -> discard(discard.what(), amongSeveral);
            case Statement.Access access -> changeAccess(access, amongSeveral);
            case Statement.CreateView create -> new ViewCommands(host, settings, transaction, queries).create(create);
            case Statement.DropView drop -> new ViewCommands(host, settings, transaction, queries).drop(drop);
        };
    }

    /** It holds at once, and so could not be rolled back. */
    private Result changeAccess(Statement.Access statement, boolean amongSeveral) {
        Caller caller = host.caller();
        caller.require(Right.ADMIN, Rights.EVERY_INDEX);
        if (transaction.status() != Session.Status.IDLE || amongSeveral) {
            throw ErrorCode.ACTIVE_TRANSACTION.error(
                    statement.tag(),
                    " cannot run inside a transaction block",
                    amongSeveral ? ": send it by itself" : "");
        }
        settings.requireWritable(statement.tag());
        String sqlState = "00000";
        try {
            accounts.change(caller, statement.changes().apply(accounts));
            return TextResult.done(statement.tag());
        } catch (RuntimeException e) {
            sqlState = CutlineException.of(e).code().sqlState();
            throw e;
        } finally {
            caller.audit().log(Audit.Event.CHANGE, ImmutableMap.of("sql", statement.text(), "sqlstate", sqlState));
        }
    }

    private Result assign(String tag, List<Statement.Assign> assignments) {
        assignments.forEach(transaction::assign);
        return TextResult.done(tag);
    }

    private static Result shown(Prepared show, List<List<String>> values) {
        return TextResult.of("SHOW", show.columns(), values, Optional.empty());
    }

    private Result deallocate(String name) {
        if (name == null) {
            named.forgetAllButTheUnnamed();
            return TextResult.done("DEALLOCATE ALL");
        }
        named.recall(name);
        named.forget(name);
        return TextResult.done("DEALLOCATE");
    }

    private Result discard(String what, boolean amongSeveral) {
        if (what.equals("ALL")) {
            if (transaction.status() != Session.Status.IDLE || amongSeveral) {
                throw ErrorCode.ACTIVE_TRANSACTION.error("DISCARD ALL cannot run inside a transaction block");
            }
            deallocate(null);
            settings.resetAll();
            // As in PostgreSQL it commits at once, or a later error of its pipeline would bring the settings back.
            transaction.endImplicit();
            return new CursorCommand.Close(null, "DISCARD ALL");
        }
        return TextResult.done("DISCARD " + what);
    }
}
