/**
 * A second workload, a taxi company's dashboards, which shares no schema, skew or query with Harborline. It is there to show
 * whether a gain is general, so the engine is never to be tuned to it.
 */
package io.cutline.harness.rides;
