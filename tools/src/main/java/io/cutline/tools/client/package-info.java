/** Clients of a running cluster, over its public interface alone: HTTP for documents, JDBC for SQL. */
package io.cutline.tools.client;
