package io.cutline.shard;

/** A delete that a shard still remembers. The id may have been written again since. */
public record DeletedId(String id, Version version) {}
