package io.cutline.tools.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** A file that is being read. For one thread at a time. */
interface Rows extends Closeable {
    /** Empty at the end. */
    Optional<Row> next() throws IOException;

    /** The types of the fields for which the file names one, which need then not be guessed. The map grows as rows are read. */
    default Map<String, String> declaredTypes() {
        return Map.of();
    }
}
