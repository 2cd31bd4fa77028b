/**
 * OpenSearch's searches, as SQL. A request becomes a few statements, which run in a session like any other and all read one cut. So
 * there is one engine, and rights, admission, memory and cancellation need nothing of their own here.
 *
 * <p>{@link io.cutline.server.search.Sql} keeps what a user sent out of the statements' text.
 */
package io.cutline.server.search;
