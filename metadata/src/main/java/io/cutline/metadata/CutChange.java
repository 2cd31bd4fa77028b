package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Tag;
import io.cutline.metadata.NamedCut.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/** One step in the life of a {@link NamedCut}. */
public sealed interface CutChange {
    int MAX_CUTS = 100;

    /** Every node stores the metadata whole, each time that it changes. */
    int MAX_TOTAL_BYTES = 1 << 20;

    /** The state afterwards. A refusal is thrown. */
    ClusterState applyTo(ClusterState state);

    /** Takes the name, and keeps the indices from being deleted. */
    @Tag(0)
    record Begin(NamedCut cut) implements CutChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            NamedCut.called(cut.name(), state).ifPresent(old -> {
                throw ErrorCode.CUT_EXISTS.error(
                        "cut [",
                        cut.name(),
                        "] ",
                        switch (old.status()) {
                            case MAKING -> "is being made";
                            case READY -> "already exists";
                            case DELETING -> "is being deleted, which ends when each of its shards has a leader";
                        });
            });
            for (NamedCut.Covered index : cut.indices()) {
                if (index.in(state).isEmpty()) {
                    throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", index.name(), "]");
                }
            }
            return withinLimits(with(cut, state));
        }
    }

    /**
     * Offers it to queries, once every group has its pin.
     *
     * @param history that of the metadata when it was begun. Another may have forgotten that its pins are being released
     */
    @Tag(1)
    record Finish(NamedCut cut, long history) implements CutChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            if (state.history().id() != history) {
                throw ErrorCode.UNAVAILABLE.error("the metadata was lost while cut [", cut.name(), "] was being made");
            }
            return stillWanted(cut, state).isReady() ? state : withinLimits(with(cut, state));
        }
    }

    /** Takes it from queries. The name stays taken until every group has let go. */
    @Tag(2)
    record Withdraw(UUID pin) implements CutChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return NamedCut.withPin(pin, state)
                    .map(cut -> with(cut.with(Status.DELETING), state))
                    .orElse(state);
        }
    }

    /** The same, unless it has been made whole. Somebody may then have read it. */
    @Tag(5)
    record GiveUp(UUID pin) implements CutChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return NamedCut.withPin(pin, state).filter(NamedCut::isReady).isPresent()
                    ? state
                    : new Withdraw(pin).applyTo(state);
        }
    }

    @Tag(3)
    record Forget(UUID pin) implements CutChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withNamedCuts(state.namedCuts().stream()
                    .filter(cut -> !cut.pin().equals(pin) || cut.status() != Status.DELETING)
                    .toList());
        }
    }

    /**
     * Lists cuts as their groups were found to have them, since their makers died or the metadata forgot them.
     *
     * @param seen the version of the metadata from before the groups were asked
     */
    @Tag(4)
    record Adopt(long seen, List<NamedCut> cuts) implements CutChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            if (state.version() != seen) {
                throw ErrorCode.VERSION_CONFLICT.error("the metadata changed while the groups were asked: look again");
            }
            ClusterState next = state;
            for (NamedCut cut : cuts) {
                boolean taken = NamedCut.called(cut.name(), next)
                        .filter(other -> !other.pin().equals(cut.pin()))
                        .isPresent();
                next = with(taken ? cut.renamed() : cut, next);
            }
            return next;
        }
    }

    /** A cut that is being made, as the state lists it. Throws if it has been called off. */
    static NamedCut stillWanted(NamedCut cut, ClusterState state) {
        return NamedCut.withPin(cut.pin(), state)
                .filter(listed -> listed.status() != Status.DELETING)
                .orElseThrow(() -> ErrorCode.VERSION_CONFLICT.error(
                        "cut [", cut.name(), "] was deleted or given up while it was being made"));
    }

    private static ClusterState with(NamedCut cut, ClusterState state) {
        List<NamedCut> all = new ArrayList<>(state.namedCuts());
        all.removeIf(old -> old.pin().equals(cut.pin()));
        all.add(cut);
        all.sort(Comparator.comparing(NamedCut::name));
        return state.withNamedCuts(all);
    }

    private static ClusterState withinLimits(ClusterState state) {
        long bytes = state.namedCuts().stream()
                .mapToLong(cut -> Codec.of(NamedCut.class).encode(cut).length)
                .sum();
        if (state.namedCuts().size() > MAX_CUTS || bytes > MAX_TOTAL_BYTES) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a cluster may have ",
                    MAX_CUTS,
                    " named cuts, whose numbers and aliases take ",
                    MAX_TOTAL_BYTES >> 20,
                    " MB in all");
        }
        return state;
    }
}
