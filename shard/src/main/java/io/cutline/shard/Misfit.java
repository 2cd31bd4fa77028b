package io.cutline.shard;

/**
 * A document whose source has a value that a field cannot take. It was written before that field was mapped, or is an update of one
 * that was.
 *
 * @param reason why a write of that source would be refused now
 */
public record Misfit(String id, String reason) {}
