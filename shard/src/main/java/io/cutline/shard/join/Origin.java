package io.cutline.shard.join;

import io.cutline.core.data.Column;
import java.util.UUID;

/** A key column whose values the shards of its index give numbers to. */
public record Origin(UUID index, int shards, Column key) {}
