package io.cutline.harness.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The workload's queries, with {@code ?} for each parameter. */
public enum QueryKind {
    LATEST("""
            SELECT o._id, o.amount_cents, o.created_at, s.name
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.country = ? AND s.rating >= ?
            ORDER BY o.created_at DESC, o._id, s._id LIMIT 100"""),
    SPEND("""
            SELECT s.category, count(*), sum(o.amount_cents)
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.country = ? AND s.rating >= ? AND o.created_at >= ?
            GROUP BY 1"""),
    TOP("""
            SELECT s.domain, sum(o.amount_cents)
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.category = ? AND s.verified AND o.status = 'open'
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"""),
    BUYER("""
            SELECT o._id, o.status, s.name, s.rating
            FROM orders o LEFT JOIN suppliers s ON o.domain = s.domain
            WHERE o.buyer_id = ? AND o.created_at >= ?"""),
    SEARCH("""
            SELECT count(*), sum(o.amount_cents)
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE match(s.name, ?) AND o.status <> 'cancelled'"""),
    THREEWAY("""
            SELECT b.region, count(*), sum(o.amount_cents)
            FROM orders o JOIN suppliers s ON o.domain = s.domain JOIN buyers b ON o.buyer_id = b.buyer_id
            WHERE s.country = ? AND s.rating >= ? AND b.tier = ? AND o.created_at >= ?
            GROUP BY 1"""),
    IDLE("""
            SELECT count(*) FROM suppliers s
            WHERE s.country = ?
            AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.domain = s.domain AND o.created_at >= ?)"""),
    EXPORT("""
            SELECT o._id, o.amount_cents, o.status, s.name, s.rating
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.country = 'DE' AND s.rating >= 4"""),
    /** In {@code explosion}, the join with 2,000,000 keys. */
    AGGREGATE("""
            SELECT s.category, count(*), sum(o.amount_cents)
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.country = 'DE' AND s.rating >= 4
            GROUP BY 1"""),
    // The wide mix, which WideMix spells anew for each query.
    TREND,
    MATRIX,
    OVERVIEW,
    LEADERS,
    REACH,
    SPREAD,
    PIVOT,
    LARGEST,
    REGIONS,
    STRAYS,
    /** {@link #SPEND} with a word of the order's description. */
    WORDS,
    /** {@link #SPEND} at a cut that was named before the run. */
    MONTH_END;

    /** Null for a kind of the wide mix. */
    private final String sql;

    QueryKind() {
        this(null);
    }

    QueryKind(String sql) {
        this.sql = sql;
    }

    /** Those that have one text, and a handwritten loop that checks them. */
    public static List<QueryKind> usual() {
        return Stream.of(values()).filter(kind -> !kind.isWide()).toList();
    }

    public boolean isWide() {
        return sql == null;
    }

    public String sql() {
        if (isWide()) {
            throw new IllegalStateException(this + " has no one text");
        }
        return sql;
    }

    /** Whether the order of the rows is part of the answer. Every ORDER BY above leaves no tie. */
    public boolean isOrdered() {
        return isWide() ? WideMix.SHAPES.contains(this) : sql.contains("ORDER BY");
    }

    /** Whether its cost is that of a large share of the data, and not that of a dashboard. */
    public boolean isHeavy() {
        return this == EXPORT || this == AGGREGATE;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
