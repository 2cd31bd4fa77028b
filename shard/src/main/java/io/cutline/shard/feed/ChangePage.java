package io.cutline.shard.feed;

import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.util.List;

/** One shard's answer to a follower. */
@Since(9)
public sealed interface ChangePage {
    /**
     * The changes up to {@code next}, in rising order of their numbers.
     *
     * @param unfitBytes the size of the change that comes next, if the page ends for want of room for it, or 0
     */
    @Since(9)
    @Tag(0)
    record Read(List<Change> changes, FeedPosition next, int unfitBytes) implements ChangePage {}

    /** The shard may have forgotten a delete that the follower needs. It must begin again. */
    @Since(9)
    @Tag(1)
    record Forgotten() implements ChangePage {}

    /** This replica cannot be read at the cut's number. A newer cut may do. */
    @Since(9)
    @Tag(2)
    record Unreadable() implements ChangePage {}
}
