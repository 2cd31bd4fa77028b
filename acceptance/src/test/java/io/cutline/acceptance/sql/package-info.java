/**
 * Differential tests of SQL: the same rows go into a real cluster and a real PostgreSQL 15, the same statement goes to
 * both through pgjdbc, and the names, types, values and SQLSTATEs that come back must agree.
 */
package io.cutline.acceptance.sql;
