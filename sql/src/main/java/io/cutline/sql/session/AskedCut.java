package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.named.NamedLease;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutIds;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import java.util.Comparator;
import java.util.List;

/** A value of {@code cutline.cut}: the name of a cut, or its id. */
record AskedCut(String text) {
    static String canonical(String value) {
        if (!value.matches("[0-9]*") && !NamedCut.isName(value)) {
            throw ErrorCode.BAD_REQUEST.error("expected the id of a cut, or its name");
        }
        return value.isEmpty() || NamedCut.isName(value) ? value : Syntax.cutId(value);
    }

    /** For a leased state. Without this, a node that is out of touch could answer from a deleted cut whose name another has taken. */
    static void requireUndeleted(Cut cut, ClusterState state) {
        if (cut.name().isPresent()) {
            Cut.Name name = cut.name().get();
            if (NamedCut.withPin(name.pin(), state).filter(NamedCut::isReady).isEmpty()) {
                throw ErrorCode.CUT_NOT_FOUND.error("cut [", name.text(), "] has been deleted");
            }
        }
    }

    /** A named cut outlasts a loss of the metadata, after which its id says nothing of the newer cuts. */
    static boolean isOfThisHistory(Cut cut, ClusterState state) {
        return cut.name().isEmpty()
                || CutIds.blockOf(cut.id()) == state.history().lastLoss().cutIds();
    }

    boolean means(Cut cut) {
        return NamedCut.isName(text)
                ? cut.name().filter(name -> name.text().equals(text)).isPresent()
                : cut.id() == Long.parseLong(text);
    }

    CutLease lease(List<IndexInfo> indices, SqlService.Host host, CancellationToken watch) {
        if (!NamedCut.isName(text)) {
            return byId(Long.parseLong(text), indices, host, watch);
        }
        ClusterState known = watch.await(host.catalog().leased());
        ClusterState state = NamedCut.readyAs(text, known).isPresent()
                ? known
                : watch.await(host.catalog().syncWhileLeased().copy());
        NamedCut cut = NamedCut.readyAs(text, state).orElseThrow(() -> NamedCut.notFound(text));
        return leaseOn(cut, state, host);
    }

    private static CutLease leaseOn(NamedCut cut, ClusterState state, SqlService.Host host) {
        NamedLease lease = NamedLease.on(cut, state, host.clock());
        // A cut that was listed again after a loss of the metadata has no first age.
        return host.catalog()
                .listedFor(cut)
                .filter(_ -> cut.firstAgeMillis() > 0)
                .map(listed -> lease.olderThan(listed.plusMillis(cut.firstAgeMillis())))
                .orElse(lease);
    }

    /** An answer from a named cut gives its id too. Several may have one id, each for other indices. */
    private static CutLease byId(long id, List<IndexInfo> indices, SqlService.Host host, CancellationToken watch) {
        try {
            return watch.await(host.cuts().recall(id));
        } catch (CutlineException gone) {
            ClusterState state = host.catalog().state();
            return state.namedCuts().stream()
                    .filter(cut -> cut.isReady() && cut.cutId() == id && gone.code() == ErrorCode.CUT_DOES_NOT_COVER)
                    .max(Comparator.comparing((NamedCut cut) -> indices.stream()
                                    .allMatch(index -> cut.covered(index).isPresent()))
                            .thenComparingInt(cut -> cut.indices().size()))
                    .map(cut -> leaseOn(cut, state, host))
                    .orElseThrow(() -> gone);
        }
    }
}
