package io.cutline.server.pg;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.Prepared;
import io.cutline.sql.Session;
import io.cutline.sql.parse.Declared;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A prepared statement, with what the protocol must remember of it. It is a {@link Prepared} so that the session can
 * keep it by name, where DEALLOCATE finds it.
 *
 * @param wireTypes as the client declared them, which it expects to be told back and uses for binary values
 */
record Statement(Prepared prepared, String sql, List<Optional<PgType>> declared, List<PgType> wireTypes)
        implements Prepared {
    /** Its places in the lists here, in the session and in the plan. */
    private static final int BYTES_PER_PARAMETER = 48;

    static Statement prepare(Session session, String sql, List<Optional<PgType>> declared) {
        Prepared prepared = session.prepare(
                sql,
                Lists.map(declared, type -> type.map(PgType::type).orElse(null)),
                Lists.map(declared, type -> type.map(PgType::declared).orElse(Declared.PLAIN)));
        List<Type> types = prepared.parameterTypes();
        List<PgType> wireTypes = new ArrayList<>();
        for (int i = 0; i < Math.max(types.size(), declared.size()); i++) {
            PgType inferred = PgType.of(i < types.size() ? types.get(i) : Type.TEXT);
            wireTypes.add(i < declared.size() ? declared.get(i).orElse(inferred) : inferred);
        }
        return new Statement(prepared, sql, declared, wireTypes);
    }

    @Override
    public List<Type> parameterTypes() {
        return prepared.parameterTypes();
    }

    @Override
    public Optional<List<Column>> columns() {
        return prepared.columns();
    }

    @Override
    public long textBytes() {
        return prepared.textBytes();
    }

    @Override
    public long extraBytes() {
        return prepared.extraBytes() + (long) BYTES_PER_PARAMETER * wireTypes.size();
    }

    @Override
    public Optional<String> fetchesFrom() {
        return prepared.fetchesFrom();
    }

    @Override
    public boolean isEmpty() {
        return prepared.isEmpty();
    }
}
