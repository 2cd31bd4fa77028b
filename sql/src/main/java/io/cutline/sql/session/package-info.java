/** The state of connections, the node's cache of plans, and the running of statements at a cut. */
package io.cutline.sql.session;
