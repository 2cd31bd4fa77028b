package io.cutline.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.Ancestry;
import io.cutline.metadata.ClusterState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/** The plain truth about the states of a simulation: for each, the set of all that led to it. {@link Ancestry} must agree. */
final class Genealogy {
    private final List<ClusterState> states = new ArrayList<>();
    private final IdentityHashMap<ClusterState, BitSet> ancestors = new IdentityHashMap<>();
    private final BitSet byClients = new BitSet();

    Genealogy() {
        ancestors.put(ClusterState.EMPTY, new BitSet());
    }

    void add(ClusterState parent, ClusterState child, boolean byClient) {
        BitSet all = (BitSet) ancestors.get(parent).clone();
        all.set(states.size());
        byClients.set(states.size(), byClient);
        ancestors.put(child, all);
        states.add(child);
    }

    boolean descends(ClusterState state, ClusterState from) {
        return lacked(state, from).isEmpty();
    }

    boolean hasChangesOf(ClusterState state, ClusterState other) {
        return !lacked(state, other).intersects(byClients);
    }

    private BitSet lacked(ClusterState state, ClusterState other) {
        BitSet lacked = (BitSet) ancestors.get(other).clone();
        lacked.andNot(ancestors.get(state));
        return lacked;
    }

    void checkSomePair(RandomGenerator random) {
        ClusterState one = states.get(random.nextInt(states.size()));
        ClusterState other = states.get(random.nextInt(states.size()));
        assertThat(one.ancestry().contains(other.ancestry().tip()))
                .as("descent")
                .isEqualTo(descends(one, other));
        assertThat(one.ancestry().keepsChangesOf(other.ancestry()))
                .as("changes")
                .isEqualTo(hasChangesOf(one, other));
        long ids = one.history().lastLoss().cutIds();
        long otherIds = other.history().lastLoss().cutIds();
        assertThat(ids >= otherIds || !descends(one, other)).as("cut ids rise").isTrue();
    }
}
