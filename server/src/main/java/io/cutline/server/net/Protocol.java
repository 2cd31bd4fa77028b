package io.cutline.server.net;

import io.netty.channel.ChannelHandler;
import java.util.List;

/** What is spoken on a port. */
public interface Protocol {
    /** New handlers for one connection. Without any, {@link Client#receive} gives plain buffers. */
    default List<ChannelHandler> codecs() {
        return List.of();
    }

    /** Talks to one client, on that client's own thread. The connection is closed when this returns. */
    void serve(Client client);
}
