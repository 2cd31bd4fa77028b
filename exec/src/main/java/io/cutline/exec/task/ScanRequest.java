package io.cutline.exec.task;

import io.cutline.core.cpu.Priority;
import io.cutline.plan.physical.ShardCursor;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Asks for the next page from some shards.
 *
 * @param scan names the fragment for as long as its scan lasts
 * @param fragment left out once the worker has said that it keeps it
 * @param ordered whether to read in order of sequence number, which is slower but can stop anywhere
 * @param timeoutMillis after this long nobody is waiting
 * @param pageShare how many times smaller than usual the page should be, since a relay gathers several
 * @param priority at which the worker starts it
 */
public record ScanRequest(
        UUID scan,
        Optional<Packed> fragment,
        List<ShardCursor> cursors,
        boolean ordered,
        long timeoutMillis,
        int pageShare,
        Priority priority) {}
