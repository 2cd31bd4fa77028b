/**
 * Workloads other than Harborline. Each is a {@link io.cutline.harness.dashboards.Company}, which only declares tables, writes and
 * queries. The rest of the package runs any of them, on Cutline or on PostgreSQL.
 */
package io.cutline.harness.dashboards;
