package io.cutline.shard.numbering;

import io.cutline.core.data.Vector;
import io.cutline.core.wire.Since;

/**
 * Each row that one shard's writes took out of a class or put into one, in their order. A write that leaves a row's key and class as they
 * were is left out, and so is a row without a key.
 *
 * @param throughSeqNo the last write that it covers
 * @param seqNos for each change, its write's
 * @param joins for each change, 1 if the row entered its class and 0 if it left
 */
@Since(9)
public record ClassChanges(long throughSeqNo, long[] seqNos, byte[] joins, Vector keys, ClassRows classes) {}
