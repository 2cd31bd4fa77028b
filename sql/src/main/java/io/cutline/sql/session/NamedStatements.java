package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.sql.Prepared;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The prepared statements that one session keeps, and is charged for. The one with the empty name may be replaced. */
final class NamedStatements {
    private static final int MOST = 10_000;

    private final Map<String, Prepared> byName = new HashMap<>();
    private final SessionMemory memory;

    NamedStatements(SessionMemory memory) {
        this.memory = memory;
    }

    void remember(String name, Prepared statement) {
        if (!name.isEmpty() && byName.containsKey(name)) {
            throw ErrorCode.DUPLICATE_STATEMENT.error("prepared statement \"", name, "\" already exists");
        } else if (!name.isEmpty() && byName.size() >= MOST) {
            throw ErrorCode.TOO_LARGE.error("a session can keep at most ", MOST, " statements");
        }
        memory.keep(name, statement);
        byName.put(name, statement);
    }

    Optional<Prepared> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Prepared recall(String name) {
        return find(name)
                .orElseThrow(
                        () -> ErrorCode.UNDEFINED_STATEMENT.error("prepared statement \"", name, "\" does not exist"));
    }

    void forget(String name) {
        byName.remove(name);
        memory.release(name::equals);
    }

    void forgetAllButTheUnnamed() {
        byName.keySet().removeIf(name -> !name.isEmpty());
        memory.release(name -> !name.isEmpty());
    }
}
