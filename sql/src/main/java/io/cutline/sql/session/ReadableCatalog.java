package io.cutline.sql.session;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.sql.parse.Token;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The metadata without the indices that a caller may not read. A plan runs only if all its indices are found here, so
 * this one filter covers new, cached and prepared statements, and what their errors say.
 */
record ReadableCatalog(Catalog whole, Caller caller) implements Catalog {
    @Override
    public ClusterState state() {
        return readable(whole.state());
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return whole.sync().thenApply(this::readable);
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        return whole.leased().thenApply(this::readable);
    }

    @Override
    public boolean holdsLease() {
        return whole.holdsLease();
    }

    /** The caller is told that a hidden index does not exist, but the audit log is told that it was denied. */
    void auditHidden(List<Token> statement) {
        ClusterState state = whole.state();
        statement.stream()
                .filter(Token::isWord)
                .map(Token::text)
                .distinct()
                .flatMap(name -> state.named(name).stream())
                .map(IndexInfo::name)
                .filter(index -> !caller.may(Right.READ, index))
                .findFirst()
                .ifPresent(index -> caller.auditDenial(Right.READ, index));
    }

    private ClusterState readable(ClusterState state) {
        return caller.may(Right.READ, Rights.EVERY_INDEX)
                ? state
                : state.withOnly(index -> caller.may(Right.READ, index));
    }
}
