package io.cutline.server.pg;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.sql.Prepared;
import io.cutline.sql.ResultTypeChanged;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Optional;

/**
 * A connection's prepared statements, which its session keeps by name.
 *
 * <p>Drivers leave their last statement behind as the unnamed one, and hardly ever use it again. So once a long one has been used,
 * only its text is kept, and idle connections do not fill the memory for queries with tokens and plans.
 */
final class Statements {
    private static final int MOST_CHARACTERS_LEFT_PREPARED = 1024;

    /** What it takes to prepare a statement again, and to tell that it still is what the client was told. */
    private record Shelved(
            String sql, List<Optional<PgType>> declared, List<Type> parameterTypes, Optional<List<Column>> columns)
            implements Prepared {
        private static final int BYTES_PER_ITEM = 96;

        Shelved(Statement statement) {
            this(statement.sql(), statement.declared(), statement.parameterTypes(), statement.columns());
        }

        @Override
        public long extraBytes() {
            int items = declared.size()
                    + parameterTypes.size()
                    + columns.map(List::size).orElse(0);
            long names = columns.stream()
                    .flatMap(List::stream)
                    .mapToLong(column -> ObjectVector.widthOf(column.name()))
                    .sum();
            return 2 * ObjectVector.widthOf(sql) + names + (long) BYTES_PER_ITEM * items;
        }

        @Override
        public boolean isEmpty() {
            return false;
        }
    }

    private final Session session;

    /** Present if the unnamed statement is long, and has been used since it was prepared. */
    private Optional<Shelved> toShelve = Optional.empty();

    Statements(Session session) {
        this.session = session;
    }

    void prepare(String name, String sql, List<Optional<PgType>> declared) {
        if (name.isEmpty()) {
            forget(name);
        }
        session.remember(name, Statement.prepare(session, sql, declared));
    }

    Statement get(String name) {
        Prepared kept = session.recall(name);
        if (kept instanceof Statement statement) {
            return statement;
        }
        if (!(kept instanceof Shelved shelved)) {
            throw ErrorCode.UNSUPPORTED.error("statement \"", name, "\" was made by PREPARE, so only EXECUTE runs it");
        }
        Statement again = Statement.prepare(session, shelved.sql(), shelved.declared());
        if (!new Shelved(again).equals(shelved)) {
            throw new ResultTypeChanged();
        }
        session.remember(name, again);
        return again;
    }

    /** As {@link #get}, for a portal. */
    Statement use(String name) {
        Statement statement = get(name);
        if (name.isEmpty() && statement.sql().length() > MOST_CHARACTERS_LEFT_PREPARED) {
            toShelve = Optional.of(new Shelved(statement));
        }
        return statement;
    }

    void forget(String name) {
        toShelve = name.isEmpty() ? Optional.empty() : toShelve;
        session.forget(name);
    }

    /** For a connection that is outside any transaction, and about to wait for its client. */
    void shelveUnnamed() {
        try {
            toShelve.ifPresent(shelved -> session.remember("", shelved));
            toShelve = Optional.empty();
        } catch (CutlineException _) {
            // The text is charged before the rest is given back. With no room for that, the statement stays as it is.
        }
    }
}
