/**
 * Decides which of a node's queries begin, which wait and which are refused.
 *
 * <p>{@link io.cutline.exec.admission.Admission} is the door. A query that waits there has no cut and no memory. Behind it,
 * a query waits again only for its turn beside a fault, or for memory ({@link io.cutline.exec.admission.Permit}), and holds none meanwhile. One that
 * runs waits only for scans, which need nothing but a core, and for tasks, which wait only for scans. So queries cannot
 * deadlock, on one node or across several.
 */
package io.cutline.exec.admission;
