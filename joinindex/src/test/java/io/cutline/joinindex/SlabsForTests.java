package io.cutline.joinindex;

import io.cutline.shard.store.JoinIndexProvider;

/** Gives join indices to the stores that the shard module's fixtures make. */
public final class SlabsForTests implements JoinIndexProvider.Factory {
    @Override
    public JoinIndexProvider create(JoinIndexProvider.Host host) {
        return new SlabJoinIndexProvider(host);
    }
}
