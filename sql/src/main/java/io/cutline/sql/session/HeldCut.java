package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.metadata.IndexInfo;
import io.cutline.sql.CutReport;
import java.time.Duration;
import java.util.OptionalLong;

/** The cut of a REPEATABLE READ transaction, or one that was asked for by its id. Its lease ends when its holder and the statements have all let go. */
final class HeldCut implements AutoCloseable {
    private static final Duration LIFETIME = Duration.ofMinutes(10);

    private final CutLease lease;
    private final Scheduler.Timer expiry;
    private final String whose;

    /** The id that the cut was given for. After a loss of metadata, that can be above its own. */
    private final long leastId;

    private boolean held = true;
    private boolean wasRead;
    private int statements;

    /** @param whose what an error calls it, before its id */
    HeldCut(CutLease lease, long leastId, String whose, Scheduler scheduler) {
        this.whose = whose;
        this.lease = lease;
        this.leastId = leastId;
        this.expiry = scheduler.schedule(LIFETIME, this::letGo);
    }

    Cut cut() {
        return lease.cut();
    }

    long id() {
        return lease.cut().id();
    }

    synchronized Snapshot read(Cuts.Wanted wanted) {
        Cut cut = lease.cut();
        if (!held) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "a transaction holds its cut for ", LIFETIME.toMinutes(), " minutes, and those have passed");
        } else if (cut.id() < wanted.leastId() && wanted.leastId() != leastId) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(whose, cut.id(), " is older than cutline.min_cut");
        } else if (cut.metadataVersion() < wanted.leastVersion()) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "an alias has changed, or an index has been reshaped, since ", whose, cut.id());
        }
        for (IndexInfo index : wanted.indices()) {
            if (!cut.covers(index)) {
                throw ErrorCode.CUT_DOES_NOT_COVER.error(whose, cut.id(), " does not cover index ", index.name());
            }
        }
        statements++;
        OptionalLong age = wasRead ? lease.knownAgeMillis() : lease.grantedAgeMillis();
        wasRead = true;
        return new Snapshot(new CutReport(cut, age, wanted.indices()), this::statementEnded);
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
