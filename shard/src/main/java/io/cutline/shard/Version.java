package io.cutline.shard;

/** Which write gave a document its state: the shard's number for it, the leader's term, and the document's own count. */
public record Version(long seqNo, long term, long number) {}
