package io.cutline.raft;

import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Runs this node's replicas of Raft groups. */
public interface RaftHost extends AutoCloseable {
    /**
     * Starts a replica. It is recovering at first, whatever the folder holds, since an old disk looks like a crash.
     *
     * @param folder for the log and the vote
     * @param members the voters, for a replica whose folder does not say. The first is preferred as the first leader. A
     *     replica that is not among them waits to be added
     * @param onFailure told once if the replica fails later
     * @throws CorruptReplicaException if the log is damaged, or does not join up with the machine's durable state
     */
    RaftReplica open(UUID group, Path folder, List<String> members, Machine machine, Consumer<Throwable> onFailure)
            throws IOException;

    @Override
    void close();
}
