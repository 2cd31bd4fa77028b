package io.cutline.view.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.plan.logical.Plan;
import java.util.List;

/** What views need while they are built at a cut, or taken from the last cut to a new one, which may be earlier. */
public interface Pass {
    /** The rows of a plan at the new cut. */
    List<Batch> run(Plan plan);

    double estimateRows(Plan plan);

    /** Whether a view may set out to keep this many bytes. */
    boolean hasRoomFor(double bytes);

    /** What happened to these columns of an index between the two cuts, in pieces. */
    List<Changes> changes(String index, List<Column> columns);

    /** Called before this many rows are handled one by one. It throws if that is too many. */
    void handle(long rows);

    /** Is charged for what is computed during the pass, and lets go of it afterwards. */
    MemoryAccount memory();
}
