package io.cutline.shard.shape;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;

/** What one column holds for the row that is being cut or spelled. */
public interface Cell {
    /** For a column that a reader has no use for. Its values are spelled as 0 or an empty string. */
    Cell UNREAD = into -> into.set(0);

    /** False if the row has nothing there. */
    boolean read(Value into) throws IOException;

    /** A number's code, or a text. */
    final class Value {
        private long code;
        private BytesRef text;

        /** Always true. */
        public boolean set(long number) {
            code = number;
            text = null;
            return true;
        }

        /** Always true. The bytes are not copied. */
        public boolean set(BytesRef utf8) {
            text = utf8;
            return true;
        }

        public long code() {
            return code;
        }

        /** Null for a number. */
        public BytesRef text() {
            return text;
        }
    }
}
