package io.cutline.server.security;

import io.netty.handler.ssl.SslContext;

/**
 * What the two client ports of a secured node need.
 *
 * @param certificateHash what ties a SCRAM exchange to this node's end of the TLS connection (RFC 5929)
 */
public record Security(SslContext tls, byte[] certificateHash, Users users) {}
