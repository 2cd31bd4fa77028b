package io.cutline.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;

/** The hidden indices of {@link Reshape}s. They are placed, repaired and cut like any other, under names that no client can use. */
public final class Followers {
    static final String PREFIX = "_reshape:";

    private Followers() {}

    public static boolean isHidden(String name) {
        return name.startsWith(PREFIX);
    }

    /** A holder's name for its follower's, and the other way round. */
    public static String otherName(String name) {
        return isHidden(name) ? name.substring(PREFIX.length()) : PREFIX + name;
    }

    public static Optional<IndexInfo> of(IndexInfo holder, ClusterState state) {
        return state.index(otherName(holder.name()));
    }

    /** A holder's follower with all that the holder has gained, as the metadata has it after the reshape's next step. */
    public static IndexInfo upToDate(IndexInfo holder, ClusterState state) {
        return FollowerDefinition.of(
                holder,
                of(holder, state).orElseThrow(),
                holder.reshape().orElseThrow().terms());
    }

    /** What an operator runs to go on without what an index has lost. A follower cannot be told to do that, so it is given up. */
    public static String overrideFor(String name, ClusterState state) {
        String shown = isHidden(name) ? otherName(name) : name;
        Optional<IndexInfo> holder = state.index(shown).filter(_ -> isHidden(name));
        return holder.flatMap(IndexInfo::reshape)
                .filter(reshape -> !reshape.isInDoubt(state))
                .map(reshape -> "DELETE /" + shown + "/_reshape"
                        + (reshape.needsForceToDiscard(holder.orElseThrow(), state) ? "?force=true" : ""))
                .orElse("cutline admin accept-data-loss " + shown);
    }

    /** The indices that are being reshaped. */
    public static List<IndexInfo> holders(ClusterState state) {
        return state.followers().stream()
                .flatMap(follower -> state.index(otherName(follower.name())).stream())
                .toList();
    }

    /** Whichever index has the documents and the name of that one now. Empty if they have been deleted. */
    public static Optional<IndexInfo> holderFor(IndexInfo then, ClusterState state) {
        return state.index(then.name()).filter(now -> now.line().equals(then.line()));
    }

    /** Whether a reshape has moved that index's name since then, if only there and back. */
    public static boolean hasSwitchedSince(IndexInfo then, ClusterState state) {
        return holderFor(then, state)
                .filter(now -> !now.uuid().equals(then.uuid()) || now.namedIn() != then.namedIn())
                .isPresent();
    }

    /**
     * The state for a reader of an earlier time, in which each follower that then held its name has it again.
     *
     * @param heldSince takes a holder and its follower. It gives the version from which the follower counts as named, if it is to be
     */
    public static ClusterState withNamesBack(
            ClusterState state, BiFunction<IndexInfo, IndexInfo, OptionalLong> heldSince) {
        ClusterState shown = state;
        for (IndexInfo holder : holders(state)) {
            IndexInfo follower = of(holder, state).orElseThrow();
            OptionalLong since = heldSince.apply(holder, follower);
            if (since.isPresent()) {
                shown = traded(
                        shown, holder, follower.with(follower.tenureSoFar().since(since.getAsLong())));
            }
        }
        return shown;
    }

    static ClusterState traded(ClusterState state, IndexInfo holder, IndexInfo follower) {
        return state.withIndex(follower.named(holder.name()).withAliases(holder.aliases(), holder.aliasedIn()))
                .withIndex(holder.named(follower.name()).withAliases(Map.of(), 0));
    }
}
