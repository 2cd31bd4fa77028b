package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;

/** The ids of a segment in which each is one prefix and a number. For one thread. */
public interface IdSerials {
    long numberOf(int entry) throws IOException;

    /** The id that has this number. The next call may overwrite it. */
    BytesRef spell(long number);
}
