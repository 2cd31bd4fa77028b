package io.cutline.server.net;

/** The client has closed its connection, or has been dropped for stalling. There is nobody left to answer. */
public final class ClientGone extends RuntimeException {
    ClientGone() {
        super("the client has gone", null, false, false);
    }
}
