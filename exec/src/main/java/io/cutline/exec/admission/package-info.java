/**
 * Decides which of a node's queries run and which wait.
 *
 * <p>A query that is queued holds no memory. One that runs waits only for scans, which never queue, and for tasks, which wait
 * only for scans. So queries cannot deadlock, on one node or across several.
 */
package io.cutline.exec.admission;
