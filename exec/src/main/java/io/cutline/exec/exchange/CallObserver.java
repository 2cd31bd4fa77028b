package io.cutline.exec.exchange;

import io.cutline.exec.task.ScanReply;

/** Is told of each request of a scan whose page was used. Calls for one scan come one at a time, on any thread. */
public interface CallObserver {
    CallObserver NONE = (_, _, _, _, _) -> {};

    /**
     * @param sentNanos by the scheduler's clock
     * @param tookNanos from then until the reply was taken up here
     * @param work as the node reported it
     */
    void answered(String node, long sentNanos, long tookNanos, ScanReply.Work work, long replyBytes);
}
