package io.cutline.ingest;

import io.cutline.metadata.IndexInfo;
import io.cutline.shard.WriteResult;

/** What became of one write. */
public sealed interface WriteOutcome {
    /** Its name meant this index. It may have failed all the same. */
    record InIndex(IndexInfo index, WriteResult result) implements WriteOutcome {}

    /** Its name meant no index that the caller may write to, or could not be looked up. */
    record NoIndex(WriteResult.Failed failure) implements WriteOutcome {}

    /** It waits for a new field, and is to be given again. See {@link BulkWrites#putOffSlowWrites}. */
    record PutOff() implements WriteOutcome {}
}
