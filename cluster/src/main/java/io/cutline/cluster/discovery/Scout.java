package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.Roster;
import io.cutline.metadata.NodeHash;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A thousand newcomers would swamp small seeds if each greeted them all. So a small one greets one seed, and the rest only if that one knows
 * of no crowd, or says something that the others should be asked about. Not thread-safe.
 */
final class Scout {
    /** To ask again would only lengthen a swamped seed's queue. */
    static final Duration PATIENCE = Duration.ofSeconds(6);

    private final String self;
    private final List<String> seeds;
    private int greetings;

    Scout(String self, List<String> seeds) {
        this.self = self;
        this.seeds = seeds;
    }

    /** Among which newcomers spread themselves. */
    int seedCount() {
        return Math.min(seeds.size(), Greeter.FEW_SEEDS);
    }

    String nextSeed() {
        return seeds.get((NodeHash.of(self, seedCount()) + greetings++) % seedCount());
    }

    /** Not if the seed may be this node, lists it as a voter, has another cluster or history, or is led by voters that are not the seeds. */
    boolean mayGoBy(Hello seed, Optional<Roster> own) {
        return !seed.name().equals(self)
                && seed.roster().filter(theirs -> theirs.group().isOn(self)).isEmpty()
                && own.map(seed::sharesHistoryWith).orElse(true)
                && (!seed.led() || isLedByMostSeeds(seed));
    }

    /** Those then have nothing else to tell. So one seed of another cluster draws nobody away. */
    private boolean isLedByMostSeeds(Hello seed) {
        long voting = seed.roster()
                .map(known ->
                        seeds.stream().filter(known.addresses()::containsValue).count())
                .orElse(0L);
        return 2 * voting > seeds.size();
    }
}
