package io.cutline.server.reshape;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.FirstEpochs;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.WireLevel;
import io.cutline.cut.Cuts;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.ReshapeChange;
import io.cutline.metadata.SavedViews;
import io.cutline.sql.session.SqlService;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins and ends reshapes for this node's clients, and drives them while it leads the metadata. Its methods block. */
public final class Reshapes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reshapes.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    private final ClusterNode node;
    private final Cuts cuts;
    private final FollowerWarmer warmer;

    /** The names that have a driver here. */
    private final Set<String> driven = ConcurrentHashMap.newKeySet();

    private volatile boolean closed;

    public Reshapes(ClusterNode node, Cuts cuts, SqlService sql) {
        this.node = node;
        this.cuts = cuts;
        warmer = new FollowerWarmer(node, sql);
        node.metadata().listen(this::drive);
        drive(node.catalog().state());
    }

    /** Every node has a thread for each reshape, which waits until that node leads. So there is no timer while none runs. */
    private void drive(ClusterState state) {
        for (IndexInfo holder : Followers.holders(state)) {
            if (driven.add(holder.name())) {
                Thread.ofPlatform().name("reshape").daemon().start(() -> drive(holder.name()));
            }
        }
    }

    private void drive(String name) {
        Optional<ReshapeDriver> driver = Optional.empty();
        do {
            Duration rest = LOOK_EVERY;
            try {
                driver = node.metadataBlob().leadingTerm().isEmpty()
                        ? Optional.empty()
                        : driver.or(() -> Optional.of(new ReshapeDriver(newHost(), name)));
                rest = driver.flatMap(ReshapeDriver::step).orElse(LOOK_EVERY);
            } catch (RuntimeException e) {
                LOG.error("The driver of the reshape of index [{}] has failed, and another begins", name, e);
                driver = Optional.empty();
                rest = LOOK_EVERY.multipliedBy(50);
            }
            Uninterruptibles.sleepUninterruptibly(rest);
        } while (!closed
                && node.catalog().state().index(Followers.otherName(name)).isPresent());
        driven.remove(name);
        if (!closed) {
            drive(node.catalog().state());
        }
    }

    private ReshapeHost newHost() {
        return new ClusterReshapeHost(node, cuts, warmer);
    }

    public static void requireFinishedUpgrade(int level) {
        if (!WireLevel.allows(level)) {
            throw ErrorCode.UNSUPPORTED.error("a reshape needs a finished upgrade: cutline admin finish-upgrade");
        }
    }

    /** The change that would begin one. Throws whatever that would be refused for now. */
    public ReshapeChange.Begin plan(
            IndexInfo holder,
            IndexSettings settings,
            Mapping mapping,
            Reshape.Terms terms,
            boolean switches,
            Caller caller) {
        ClusterState state = node.catalog().state();
        IndexInfo follower = new IndexInfo(
                holder.name(),
                UUID.randomUUID(),
                FirstEpochs.unused(state),
                false,
                settings,
                mapping,
                node.admin().place(state, settings));
        Supplier<Set<String>> hidden = () -> SavedViews.hiddenFrom(state, index -> caller.may(Right.READ, index));
        ReshapeChange.requireNoViewInTheWay(
                state.requireIndex(holder.name()),
                follower,
                terms,
                state,
                view -> !hidden.get().contains(view));
        var begin = new ReshapeChange.Begin(follower, terms, switches);
        new Command.ChangeReshape(begin).applyTo(state);
        IndexRules.checkRoomForGroups(state, follower);
        return begin;
    }

    /** Gives a state that shows it. */
    public ClusterState submit(ReshapeChange change) {
        node.admin().submit(new Command.ChangeReshape(change)).join();
        return node.catalog().state();
    }

    /** Returns once no node can read by an earlier state than this one. */
    public void spread(ClusterState state) {
        node.metadata().spreadToLeased(state.version()).join();
    }

    /** Deletes the follower. Unless it is forced, the holder first shows that each of its groups serves. */
    public void discard(IndexInfo holder, boolean forced) {
        ReshapeHost host = newHost();
        var discard = new ReshapeChange.Discard(holder.name(), holder.uuid(), Optional.empty(), forced);
        discard.applyTo(host.state());
        if (!forced) {
            host.survey(holder);
        }
        submit(discard).current(holder).ifPresent(kept -> {
            try {
                host.setSeal(kept, kept.tenureSoFar().openTurn(), false);
                host.releaseDeletes(holder);
            } catch (CutlineException | CompletionException e) {
                LOG.debug(
                        "A writer will lift any seal of index [{}], and its hold on deletes will lapse",
                        kept.name(),
                        e);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
    }
}
