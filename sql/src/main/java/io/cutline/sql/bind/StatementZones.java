package io.cutline.sql.bind;

import io.cutline.core.expr.value.Zone;

/**
 * The time zones that a statement goes by. They differ once a session has changed its zone after preparing it.
 *
 * @param session for casts, arithmetic and functions
 * @param ofLiterals that in which it was prepared. As in PostgreSQL, a literal stays the instant that it was then
 */
public record StatementZones(Zone session, Zone ofLiterals) {
    public StatementZones(Zone both) {
        this(both, both);
    }

    public boolean differ() {
        return !session.name().equals(ofLiterals.name());
    }
}
