package io.cutline.server.search;

import java.util.List;

/** Work that runs in rounds of statements, each of which may depend on the rows of the one before. */
interface Job {
    /** None once it is done. The first round must read every index that a later one does. */
    List<Step> nextRound();
}
