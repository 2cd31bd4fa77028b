package io.cutline.planted;

import io.cutline.cluster.data.ApplyResentWrites;
import io.cutline.cluster.data.ServeAfterLoss;
import io.cutline.cluster.data.SkipLogOnStart;
import io.cutline.cluster.meta.ForgetLoss;
import io.cutline.cluster.recovery.CompareNothing;
import io.cutline.cluster.recovery.JoinAnyPeer;
import io.cutline.cut.LatestDoesNotWait;
import io.cutline.cut.NewestReaders;
import io.cutline.cut.NumbersAtOpening;
import io.cutline.cut.RareCuts;
import io.cutline.cut.ShareHeldCut;
import io.cutline.exec.coordinator.SharedKeyCountsOnce;
import io.cutline.exec.exchange.NoFailover;
import io.cutline.exec.task.RewindTooFar;
import io.cutline.ingest.WriteAsksEveryGroup;
import io.cutline.raft.recovery.TrustAnyDisk;
import io.cutline.shard.store.MisreadOnOneNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The bugs that can be planted in a node. Each has a class of {@link StandIn}s in each package that it breaks. */
public enum PlantedBug {
    NEWEST_READERS(NewestReaders.class),
    NUMBERS_AT_OPENING(NumbersAtOpening.class),
    REWIND_TOO_FAR(RewindTooFar.class),
    TRUST_ANY_DISK(TrustAnyDisk.class, JoinAnyPeer.class, ServeAfterLoss.class, ForgetLoss.class),
    APPLY_RESENT_WRITES(ApplyResentWrites.class),
    LATEST_DOES_NOT_WAIT(LatestDoesNotWait.class),
    SHARE_HELD_CUT(ShareHeldCut.class),
    RARE_CUTS(RareCuts.class),
    SKIP_LOG_ON_START(SkipLogOnStart.class, CompareNothing.class),
    SHARED_KEY_COUNTS_ONCE(SharedKeyCountsOnce.class),
    NO_FAILOVER(NoFailover.class),
    WRITE_ASKS_EVERY_GROUP(WriteAsksEveryGroup.class),
    MISREAD_ON_ONE_NODE(MisreadOnOneNode.class);

    @SuppressWarnings("ImmutableEnumChecker") // It comes from List.of.
    final List<Class<?>> standIns;

    PlantedBug(Class<?>... standIns) {
        this.standIns = List.of(standIns);
    }

    /** By a name such as {@code rare-cuts}. */
    public static PlantedBug named(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    /** The value of {@code CUTLINE_JAVA_OPTS} that plants it. */
    public String javaOption() {
        return "-javaagent:" + Path.of(System.getProperty("cutline.home"), "planted/target/cutline-planted.jar") + "="
                + name();
    }
}
