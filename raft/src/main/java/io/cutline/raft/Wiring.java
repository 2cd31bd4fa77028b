package io.cutline.raft;

import io.cutline.core.memory.Shares;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.Timings;
import io.cutline.raft.recovery.Admissions;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryGate;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The parts of a replica that outlive one run of Ratis.
 *
 * @param fail fails the replica
 */
record Wiring(
        UUID group,
        Transport transport,
        RaftSettings settings,
        ElectionTimeout electionTimeout,
        Supplier<Timings> timings,
        Throttle throttle,
        Shares logCaches,
        LogFolder folder,
        Machine machine,
        RecoveryGate gate,
        Admissions admissions,
        Consumer<Throwable> fail) {}
