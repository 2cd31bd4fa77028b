package io.cutline.cluster.meta;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Measure;
import io.cutline.metadata.ClusterState;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The states that a leader has lately given out, so that a node which has one is sent only the difference. Not thread-safe. */
final class StateHistory {
    private static final int KEPT = 64;

    private final SequencedMap<MetadataCalls.Stamp, ClusterState> recent = new LinkedHashMap<>();

    /** By the stamp that it is for. Most nodes have one of a few. */
    private final Map<MetadataCalls.Stamp, MetadataCalls.StateUpdate> patches = new HashMap<>();

    private MetadataCalls.Stamp newest = MetadataCalls.Stamp.NONE;
    private long newestBytes;

    /** The newest state's encoding, which only a node that starts or has been away needs. */
    private Reference<byte[]> whole = new SoftReference<>(null);

    MetadataCalls.StateUpdate stateUpdateFor(MetadataCalls.Stamp held, ClusterState state) {
        if (state.version() != newest.version()) {
            issue(state);
        }
        if (state.version() <= held.version()) {
            return new MetadataCalls.Unchanged();
        }
        if (!recent.containsKey(held)) {
            return new MetadataCalls.Changed(newest, encoded(recent.get(newest)));
        }
        return patches.computeIfAbsent(
                held,
                _ -> new MetadataCalls.Patched(
                        newest, Codec.of(StateDelta.class).encode(StateDelta.between(recent.get(held), state))));
    }

    private byte[] encoded(ClusterState state) {
        byte[] bytes = whole.get();
        if (bytes == null) {
            bytes = Codec.of(ClusterState.class).encode(state, Math.toIntExact(newestBytes));
            whole = new SoftReference<>(bytes);
        }
        return bytes;
    }

    private void issue(ClusterState state) {
        Measure measure = Measure.of(ClusterState.class, state);
        newest = new MetadataCalls.Stamp(state.version(), measure.checksum());
        newestBytes = measure.bytes();
        whole.clear();
        patches.clear();
        recent.put(newest, state);
        if (recent.size() > KEPT) {
            recent.pollFirstEntry();
        }
    }
}
