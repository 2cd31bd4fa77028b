package io.cutline.shard.feed;

import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryAccount;
import java.io.IOException;

/** What one replica offers to followers. Any thread may use it. */
public interface ShardFeed {
    ShardStanding standing();

    /** For a follower that has nothing. */
    default FeedPosition beginning() {
        return standing().beginning();
    }

    /**
     * Never leaves a change out: a page that is full ends early.
     *
     * @param mostBytes as {@link Change#bytes} counts them
     * @param memory pays for the page and its scan, and is left with those charges
     */
    ChangePage read(PageRequest request, long mostBytes, MemoryAccount memory) throws IOException;

    KeptDeletes kept();

    /** Whether a field of dates may be younger than some rows, so that an ambiguous date in it is a misfit. */
    boolean isLate(Mapping.Field dates);
}
