package io.cutline.sql;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import java.util.List;
import java.util.Optional;

/** A statement that is ready to run, any number of times. It holds nothing that needs closing. */
public interface Prepared {
    List<Type> parameterTypes();

    /** Empty if the statement gives no rows, as SET does. */
    Optional<List<Column>> columns();

    /** Whether the text held no statement at all. Running it does nothing. */
    boolean isEmpty();
}
