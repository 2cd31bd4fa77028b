package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.net.state.IndexInfo;
import java.time.Duration;

/** The cut of a REPEATABLE READ transaction. Its lease ends when the transaction and its statements have all let go. */
final class HeldCut implements AutoCloseable {
    private static final Duration LIFETIME = Duration.ofMinutes(10);

    private final CutLease lease;
    private final Scheduler.Timer expiry;

    /** The id that the cut was given for. After a loss of metadata, that can be above its own. */
    private final long leastId;

    private boolean held = true;
    private int statements;

    HeldCut(CutLease lease, long leastId, Scheduler scheduler) {
        this.lease = lease;
        this.leastId = leastId;
        this.expiry = scheduler.schedule(LIFETIME, this::letGo);
    }

    synchronized Snapshot read(Cuts.Wanted wanted) {
        Cut cut = lease.cut();
        if (!held) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "a transaction holds its cut for ", LIFETIME.toMinutes(), " minutes, and those have passed");
        } else if (cut.id() < wanted.leastId() && wanted.leastId() != leastId) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "the transaction's cut ", cut.id(), " is older than cutline.min_cut");
        } else if (cut.metadataVersion() < wanted.leastVersion()) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error("an alias has changed since the transaction's cut ", cut.id());
        }
        for (IndexInfo index : wanted.indices()) {
            if (!cut.covers(index)) {
                throw ErrorCode.CUT_DOES_NOT_COVER.error(
                        "the transaction's cut ", cut.id(), " does not cover index ", index.name());
            }
        }
        statements++;
        return new Snapshot(lease, wanted.indices(), this::statementEnded);
    }

    private synchronized void statementEnded() {
        if (--statements == 0 && !held) {
            lease.close();
        }
    }

    private synchronized void letGo() {
        if (held && statements == 0) {
            lease.close();
        }
        held = false;
    }

    @Override
    public void close() {
        expiry.cancel();
        letGo();
    }
}
