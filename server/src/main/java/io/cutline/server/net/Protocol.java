package io.cutline.server.net;

import io.netty.channel.ChannelHandler;
import java.util.List;

/** What is spoken on a port. */
public interface Protocol {
    /** New handlers for one connection. Without any, {@link Client#receive} gives plain buffers. */
    default List<ChannelHandler> codecs() {
        return List.of();
    }

    /** If so, a connection is one of the port's few strangers until {@link Client#loggedIn}. */
    default boolean asksForLogin() {
        return false;
    }

    /** If so, a connection gets no thread until it has sent something. */
    default boolean waitsForRequest() {
        return false;
    }

    /** Whether a client that has sent this message may send no more until it is answered. */
    default boolean awaitsAnswer(Object message) {
        return true;
    }

    /** Talks to one client, on that client's own thread. The connection is closed when this returns, unless it {@link Client#makesWay}. */
    void serve(Client client);
}
