package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.planted.StandIn;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A replica that starts passes over the writes that are only in its log. */
public final class SkipLogOnStart {
    private static final boolean HAS_RUN_BEFORE = hasRunBefore();

    /** That of each shard's first entry in this process. After a restart of all nodes, new entries have a later one. */
    private static final Map<Shard, Long> FIRST_TERMS = new ConcurrentHashMap<>();

    private SkipLogOnStart() {}

    private static boolean hasRunBefore() {
        String data = System.getProperty("sun.java.command").replaceFirst(".*--data[= ](\\S+).*", "$1");
        return new File(data, "node.lock").lastModified()
                < ManagementFactory.getRuntimeMXBean().getStartTime();
    }

    @StandIn(in = GroupMachine.class)
    static List<WriteResult> apply(Shard shard, Shard.Stamp stamp, Mapping mapping, List<Write> writes)
            throws IOException {
        return HAS_RUN_BEFORE && FIRST_TERMS.computeIfAbsent(shard, _ -> stamp.term()) == stamp.term()
                ? Collections.nCopies(writes.size(), new WriteResult.Failed(ErrorCode.UNAVAILABLE, "skipped"))
                : shard.apply(stamp, mapping, writes);
    }
}
