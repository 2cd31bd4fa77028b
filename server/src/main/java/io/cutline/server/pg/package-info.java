/**
 * Version 3 of the PostgreSQL wire protocol.
 *
 * <p>{@code PgProtocol} greets a client, and {@code PgConnection} then answers its messages from a session. A
 * <i>statement</i> is parsed SQL; a <i>portal</i> is one run of it, whose rows the client may fetch a few at a time.
 */
package io.cutline.server.pg;
