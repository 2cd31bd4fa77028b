package io.cutline.cluster.witness;

import io.cutline.core.wire.Since;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/**
 * What groups' leaders have made of testimony.
 *
 * @param held the entries that they have
 * @param lostEpochs by index, an epoch in which one of its groups is proved to have gone back
 */
@Since(9)
public record Verdicts(Testimony held, Map<UUID, Integer> lostEpochs) {
    public static final Verdicts NONE = new Verdicts(Testimony.NONE, Map.of());

    public Verdicts plus(Verdicts other) {
        Map<UUID, Integer> lost = new LinkedHashMap<>(lostEpochs);
        other.lostEpochs.forEach((index, epoch) -> lost.merge(index, epoch, Math::max));
        return new Verdicts(held.plus(other.held), lost);
    }
}
