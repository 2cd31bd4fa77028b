package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;

/** A list of strings of bytes in a file. */
interface Texts {
    Reader reader();

    /** Reads in any order. For one thread. */
    interface Reader {
        /** The next call may overwrite it. */
        BytesRef get(int index) throws IOException;
    }
}
