package io.cutline.metadata;

import io.cutline.core.ErrorCode;

/**
 * What an index is created with. Only {@code replicas} can change.
 *
 * @param groups how many Raft groups the shards share, or {@link #AUTO}
 */
public record IndexSettings(int shards, int replicas, int maxTermsCount, int groups) {
    public static final int AUTO = 0;
    public static final int MAX_SHARDS = 4096;

    public static final IndexSettings DEFAULT = new IndexSettings(1, 2, 65_000);

    public IndexSettings {
        require("number_of_shards", shards, 1, MAX_SHARDS);
        require("number_of_replicas", replicas, 0, 63);
        require("max_terms_count", maxTermsCount, 1, Integer.MAX_VALUE);
        if (groups != AUTO) {
            require("number_of_groups", groups, 1, shards);
        }
    }

    /** Leaves the number of groups to the cluster. */
    public IndexSettings(int shards, int replicas, int maxTermsCount) {
        this(shards, replicas, maxTermsCount, AUTO);
    }

    public IndexSettings withReplicas(int changed) {
        return new IndexSettings(shards, changed, maxTermsCount, groups);
    }

    /** How many of a group's replicas should vote. The rest are {@link Learners}. */
    public int voters() {
        return Math.min(replicas + 1, GroupInfo.MAX_VOTERS);
    }

    public int learners() {
        return replicas + 1 - voters();
    }

    private static void require(String name, long value, long least, long most) {
        if (value < least || value > most) {
            throw ErrorCode.BAD_REQUEST.error(name, " must be from ", least, " to ", most, ", but is ", value);
        }
    }
}
