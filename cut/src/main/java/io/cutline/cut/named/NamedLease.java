package io.cutline.cut.named;

import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NamedCut;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * A named cut in use. It leases nothing, since the pins keep the rows.
 *
 * @param isAgeKnown false if only wall clocks reach back to the naming
 */
public record NamedLease(Cut cut, long ageMillis, boolean isAgeKnown) implements CutLease {
    /** A shard is asked for the pin, and not for a number that it may have used again. So the cut holds in later epochs too. */
    public static NamedLease on(NamedCut named, ClusterState state, InstantSource clock) {
        Map<UUID, Cut.Numbers> numbers = new LinkedHashMap<>();
        for (NamedCut.Covered then : named.indices()) {
            long[] seqNos = then.seqNos().stream().mapToLong(Long::longValue).toArray();
            then.in(state).ifPresent(now -> numbers.put(now.uuid(), new Cut.Numbers(now.epoch(), seqNos)));
        }
        var name = Optional.of(new Cut.Name(named.name(), named.pin()));
        return new NamedLease(
                new Cut(named.cutId(), numbers, named.metadataVersion(), List.of(), name),
                Math.max(0, clock.millis() - named.takenMillis()) + 1,
                false);
    }

    /** With an age that monotonic clocks have measured. A wall clock may be behind, or have been set back. */
    public NamedLease olderThan(Duration seen) {
        return new NamedLease(cut, Math.max(ageMillis, seen.toMillis() + 1), true);
    }

    @Override
    public OptionalLong knownAgeMillis() {
        return isAgeKnown ? OptionalLong.of(ageMillis) : OptionalLong.empty();
    }

    @Override
    public void close() {}
}
