package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.sql.Prepared;
import io.cutline.sql.parse.Token;
import io.cutline.sql.session.Compiler.Planned;
import java.util.List;
import java.util.Optional;

/** A query, which is planned again whenever one of its indices has changed. */
final class PreparedQuery implements Prepared {
    private final Compiler compiler;
    private final List<Token> tokens;
    private final boolean described;
    private Planned planned;

    /** @param described whether the client may have been told its columns, which then must not change */
    PreparedQuery(Compiler compiler, List<Token> tokens, List<Type> declared, boolean described, Watch watch) {
        this.compiler = compiler;
        this.tokens = tokens;
        this.described = described;
        this.planned = compiler.compile(tokens, declared, watch);
    }

    List<Token> tokens() {
        return tokens;
    }

    Planned planned() {
        return planned;
    }

    /** The catalog's rows are part of the plan, so a statement that was prepared earlier must read them again. */
    void refreshCatalog(Watch watch) {
        if (described && planned.compiled().readsCatalog()) {
            planAgain(watch);
        }
    }

    void planAgain(Watch watch) {
        Planned fresh = compiler.compile(tokens, parameterTypes(), watch);
        if (described && !fresh.compiled().columns().equals(planned.compiled().columns())) {
            throw ErrorCode.UNSUPPORTED.error("cached plan must not change result type");
        }
        planned = fresh;
    }

    @Override
    public List<Type> parameterTypes() {
        return planned.parameterTypes();
    }

    @Override
    public Optional<List<Column>> columns() {
        return Optional.of(planned.compiled().columns());
    }

    @Override
    public boolean isEmpty() {
        return false;
    }
}
