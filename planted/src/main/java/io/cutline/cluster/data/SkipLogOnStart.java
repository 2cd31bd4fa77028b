package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.planted.StandIn;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;

/** A replica that starts passes over the writes that are only in its log. */
public final class SkipLogOnStart {
    private SkipLogOnStart() {}

    @StandIn(in = GroupMachine.class)
    static List<WriteResult> apply(Shard shard, Shard.Stamp stamp, Mapping mapping, List<Write> writes)
            throws IOException {
        return stamp.timeMillis() < ManagementFactory.getRuntimeMXBean().getStartTime()
                ? Collections.nCopies(writes.size(), new WriteResult.Failed(ErrorCode.UNAVAILABLE, "skipped"))
                : shard.apply(stamp, mapping, writes);
    }
}
