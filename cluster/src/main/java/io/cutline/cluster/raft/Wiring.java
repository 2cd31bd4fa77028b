package io.cutline.cluster.raft;

import io.cutline.cluster.state.Timings;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.rpc.Transport;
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
        Supplier<Timings> timings,
        Throttle throttle,
        ChildPool memory,
        LogFolder folder,
        Machine machine,
        RecoveryGate gate,
        Admissions admissions,
        Consumer<Throwable> fail) {}
