package io.cutline.shard.numbering;

import java.util.Optional;

/**
 * The numbers of a numbering that are below {@code count}, which is never less than its sorted ones.
 *
 * @param digest of what they spell. A shard that has lost writes gives their numbers to other keys, and only this shows it
 * @param next an epoch that is ready, and in which the same replica will soon answer instead
 */
public record Extent(NumberingName name, int count, long digest, Optional<NumberingName> next) {}
