package io.cutline.cluster.admin;

import java.util.concurrent.ExecutionException;

/** A {@link BlockingAction} that has a result. */
interface BlockingTask<T> {
    T run() throws InterruptedException, ExecutionException;
}
