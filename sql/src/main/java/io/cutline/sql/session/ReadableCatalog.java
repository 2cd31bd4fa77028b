package io.cutline.sql.session;

import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.SavedViews;
import io.cutline.sql.parse.Token;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The metadata without the indices that a caller may not read, and without the views of those. A plan runs only if all its indices are found here, so
 * this one filter covers new, cached and prepared statements, and what their errors say.
 */
record ReadableCatalog(MetadataView whole, Caller caller) implements MetadataView {
    @Override
    public ClusterState state() {
        return readable(whole.state());
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return whole.sync().thenApply(this::readable);
    }

    @Override
    public Optional<Duration> listedFor(NamedCut cut) {
        return whole.listedFor(cut);
    }

    @Override
    public OtherClocks otherClocks() {
        return whole.otherClocks();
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
    static void auditHidden(MetadataView catalog, RuntimeException failure, List<Token> statement) {
        if (CutlineException.of(failure).code() == ErrorCode.INDEX_NOT_FOUND
                && catalog instanceof ReadableCatalog readable) {
            readable.auditHidden(statement);
        }
    }

    private void auditHidden(List<Token> statement) {
        ClusterState state = whole.state();
        statement.stream()
                .filter(Token::isWord)
                .map(Token::text)
                .distinct()
                .flatMap(name -> Stream.concat(Stream.of(name), ViewTables.tablesUnder(state, name)))
                .flatMap(name -> SavedViews.indicesNamed(state, name).stream())
                .map(IndexInfo::name)
                .filter(index -> !caller.may(Right.READ, index))
                .findFirst()
                .ifPresent(index -> caller.auditDenial(Right.READ, index));
    }

    private ClusterState withReadableViews(ClusterState state) {
        if (state.views().isEmpty()) {
            return state;
        }
        Set<String> hidden = SavedViews.hiddenFrom(state, index -> caller.may(Right.READ, index));
        return hidden.isEmpty()
                ? state
                : state.withViews(Maps.filterKeys(state.views(), view -> !hidden.contains(view)));
    }

    /** An alias that a hidden index shares is hidden too, or a part of it would pass for the whole. */
    private ClusterState readable(ClusterState state) {
        if (caller.may(Right.READ, Rights.EVERY_INDEX)) {
            return state;
        }
        ClusterState shown = withReadableViews(state).withOnly(index -> caller.may(Right.READ, index));
        Set<String> hidden = state.indices().values().stream()
                .filter(index ->
                        !index.aliases().isEmpty() && shown.index(index.name()).isEmpty())
                .flatMap(index -> index.aliases().keySet().stream())
                .collect(Collectors.toSet());
        return hidden.isEmpty()
                ? shown
                : shown.withEachIndex(index -> index.withAliases(
                        Maps.filterKeys(index.aliases(), alias -> !hidden.contains(alias)), index.aliasedIn()));
    }
}
