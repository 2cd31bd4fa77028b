package io.cutline.raft.recovery;

import io.cutline.planted.StandIn;
import io.cutline.raft.RatisLink;
import java.util.Optional;

/** A replica that starts believes whatever its disk holds. */
public final class TrustAnyDisk {
    private TrustAnyDisk() {}

    @StandIn(in = RecoveryGate.class)
    static boolean isLoneVoter(RecoveryGate gate) {
        return true;
    }

    /** Or its leader would notice the new nonce, and make it doubt after all. */
    @StandIn(in = {Admissions.class, RatisLink.class})
    public static Optional<Long> of(Incumbents incumbents, String node) {
        return Optional.empty();
    }
}
