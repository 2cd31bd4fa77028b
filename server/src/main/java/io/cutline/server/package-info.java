/** The node process: the layers below put together, behind a REST port and a PostgreSQL port. */
package io.cutline.server;
