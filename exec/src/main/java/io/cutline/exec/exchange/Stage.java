package io.cutline.exec.exchange;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Team;
import io.cutline.core.memory.Memory;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.Traffic;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * What an {@link Exchange} needs to know of one kind of work: where it can run, and how to ask for it. It decides nothing
 * about failures. Called only on the exchange's serial executor.
 *
 * @param <P> a page
 */
interface Stage<P> {
    /**
     * @param pagesAhead no task is sent while this many pages wait for the reader
     * @param hedgeAfter a task whose node leaves probes unanswered for this long is sent to another as well
     * @param lostAfter and after this long it is given up
     */
    record Limits(int pagesAhead, Duration hedgeAfter, Duration lostAfter) {}

    sealed interface Outcome<P> {}

    /**
     * Exactly the result for what lies between the task's cursors and {@code remaining}.
     *
     * @param givenUp whether another node would hardly get further
     */
    record Page<P>(P rows, long bytes, List<ShardCursor> remaining, List<ScanReply.Refusal> refusals, boolean givenUp)
            implements Outcome<P> {}

    /** The node would do it if it were asked again. */
    record Resend<P>() implements Outcome<P> {}

    /** The node would not do it, and nor should another be asked. */
    record Declined<P>() implements Outcome<P> {}

    /** One request to one node. */
    interface Task<P> {
        /** Cancelling it tells the node to stop. */
        CompletableFuture<?> reply();

        /** Called at most once, when the reply has come. */
        Outcome<P> outcome();

        /** Learns from a page, and adds what it cost. */
        default Traffic measure(Traffic before, long tookNanos) {
            return before;
        }

        /** Whose share it counts against. */
        default Team team() {
            return Team.NOBODY;
        }

        default long bytesSent() {
            return 0;
        }

        /** For how long it should keep a core, if that is known and long enough to hold up others. */
        default long workNanos() {
            return 0;
        }

        /** When it is overdue. Empty if it is too much work to do twice, unless its node is silent. */
        default OptionalLong patienceNanos() {
            return OptionalLong.empty();
        }

        /** Whether a failure after this long was only the end of its time. If so, the next task gets more. */
        default boolean extendTimeout(long tookNanos) {
            return false;
        }

        /** Whether an error that would as a rule be the query's is only this node's. */
        default boolean isNodesOwn(CutlineException error) {
            return false;
        }

        /** One that was sent later has answered first. */
        default void beaten() {}

        /** Its reply will not be read. */
        default void abandoned() {}
    }

    /** Says what it reads, in an error. */
    String name();

    Limits limits();

    /** All the work, with no shard in two splits. */
    List<Split> splits();

    /** May name other nodes for the splits, and put others with the same cursors in the place of any that is idle. */
    default void revise(List<Split> unfinished) {}

    /** Chooses a node for each split, of those that it {@link Split#mayAsk}. Says whether all got one. */
    boolean assign(List<Split> splits, BiConsumer<String, List<Split>> send);

    /** @param splitsLeft in the whole exchange */
    Task<P> send(String node, List<Split> splits, List<ShardCursor> cursors, int splitsLeft);

    /** Charges for a page that is to wait for the reader. False if the page should be dropped, as if declined. */
    boolean charge(Memory pages, long bytes);

    /** The exchange has closed or failed. */
    default void end() {}
}
