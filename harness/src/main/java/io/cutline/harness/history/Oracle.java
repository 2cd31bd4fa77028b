package io.cutline.harness.history;

import io.cutline.harness.workload.Query;
import java.sql.SQLException;

/** Knows the right answers. Implementations are thread-safe. */
public interface Oracle {
    /** The right answer to a query at the cut that {@link Cut#seqNos} describes. */
    Digest answer(Query query, String seqNos) throws SQLException;
}
