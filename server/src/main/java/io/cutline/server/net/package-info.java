/**
 * Client connections, for both ports. Netty moves the bytes and notices a client that leaves. Each connection has a
 * thread of its own, so a protocol is written as a plain loop that reads a request and writes its answer.
 */
package io.cutline.server.net;
