package io.cutline.cluster.meta;

import io.cutline.core.wire.Codec;
import io.cutline.net.state.ClusterState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/** The states that a leader has lately given out, so that a node which has one is sent only the difference. Not thread-safe. */
final class StateHistory {
    private static final int KEPT = 64;

    private final SequencedMap<MetadataCalls.Stamp, ClusterState> recent = new LinkedHashMap<>();

    /** By the stamp that it is for. Most nodes have one of a few. */
    private final Map<MetadataCalls.Stamp, MetadataCalls.StateUpdate> patches = new HashMap<>();

    private MetadataCalls.Changed newest = new MetadataCalls.Changed(MetadataCalls.Stamp.NONE, new byte[0]);

    MetadataCalls.StateUpdate stateUpdateFor(MetadataCalls.Stamp held, ClusterState state) {
        if (state.version() != newest.stamp().version()) {
            issue(state);
        }
        if (state.version() <= held.version()) {
            return new MetadataCalls.Unchanged();
        }
        if (!recent.containsKey(held)) {
            return newest;
        }
        return patches.computeIfAbsent(
                held,
                _ -> new MetadataCalls.Patched(
                        newest.stamp(),
                        Codec.of(StateDelta.class).encode(StateDelta.between(recent.get(held), state))));
    }

    private void issue(ClusterState state) {
        byte[] bytes = Codec.of(ClusterState.class).encode(state);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        newest = new MetadataCalls.Changed(new MetadataCalls.Stamp(state.version(), checksum.getValue()), bytes);
        patches.clear();
        recent.put(newest.stamp(), state);
        if (recent.size() > KEPT) {
            recent.pollFirstEntry();
        }
    }
}
