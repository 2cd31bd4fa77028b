package io.cutline.cluster.data;

import io.cutline.raft.recovery.Machine;
import io.cutline.shard.WriteResult;
import java.util.List;

/** What applying one part of an entry gave: a result for each of its writes, in the part's order. */
record Outcome(Machine.Position position, Timeline.Note note, List<WriteResult> results) {}
