package io.cutline.cluster.admin;

import java.util.concurrent.ExecutionException;

/** A step of an operation, which waits on its virtual thread. */
public interface BlockingAction {
    void run() throws InterruptedException, ExecutionException;
}
