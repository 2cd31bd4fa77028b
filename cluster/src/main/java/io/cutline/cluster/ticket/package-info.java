/**
 * Keeps a write that has failed, or whose client has hung up, from replacing a later one. It checks for conflicts, so no clock counts.
 * The leaders of data groups and of the metadata each have a {@link io.cutline.cluster.ticket.TicketLine}. See journal/tickets.md.
 */
package io.cutline.cluster.ticket;
