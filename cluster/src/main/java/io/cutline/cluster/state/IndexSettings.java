package io.cutline.cluster.state;

import io.cutline.core.ErrorCode;

/** What an index is created with. */
public record IndexSettings(int shards, int replicas, int maxTermsCount) {
    public static final IndexSettings DEFAULT = new IndexSettings(1, 2, 65_000);

    public IndexSettings {
        require("number_of_shards", shards, 1, 4096);
        require("number_of_replicas", replicas, 0, 6);
        require("max_terms_count", maxTermsCount, 1, Integer.MAX_VALUE);
    }

    private static void require(String name, long value, long least, long most) {
        if (value < least || value > most) {
            throw ErrorCode.BAD_REQUEST.error(name, " must be from ", least, " to ", most, ", but is ", value);
        }
    }
}
