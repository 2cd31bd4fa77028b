package io.cutline.server.net;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.net.transport.OpenFiles;
import io.cutline.net.transport.Strangers;
import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;

/**
 * What the connections to one port may hold. Those that have yet to log in are counted apart, so that they can take nothing from
 * those that have.
 *
 * @param ofCodecs what codecs hold of messages that have yet to arrive in full
 * @param places for clients of this port that have logged in
 * @param files for those of all ports
 */
record Door(
        Strangers strangers,
        Inboxes ofStrangers,
        Inboxes ofUsers,
        Inboxes ofCodecs,
        Semaphore places,
        Semaphore files) {
    private static final int MAX_CLIENTS_PER_PORT = 8192;

    /** Makes the doors of one node, which share their memory and their files. */
    static final class Maker {
        private final Inboxes ofStrangers;
        private final Inboxes ofUsers;
        private final Inboxes ofCodecs;
        private final Semaphore files;

        Maker() {
            this(MemoryPool.alone(MemoryUse.CONNECTIONS, Long.MAX_VALUE));
        }

        Maker(ChildPool pool) {
            this(pool, Runtime.getRuntime().maxMemory(), OpenFiles.LIMIT);
        }

        Maker(ChildPool pool, long heapBytes, long openFiles) {
            ofStrangers = new Inboxes(pool.part(heapBytes / 16));
            ofUsers = new Inboxes(pool.part(heapBytes / 4));
            ofCodecs = new Inboxes(pool.part(heapBytes / 16));
            files = new Semaphore(Math.clamp(openFiles / 2, 1, Integer.MAX_VALUE));
        }

        Door newDoor() {
            return new Door(
                    new Strangers(), ofStrangers, ofUsers, ofCodecs, new Semaphore(MAX_CLIENTS_PER_PORT), files);
        }
    }

    /** Gives a channel a place until it closes. False if there is none. */
    boolean seat(Channel channel) {
        return take(places, channel) && take(files, channel);
    }

    private static boolean take(Semaphore from, Channel channel) {
        boolean taken = from.tryAcquire();
        if (taken) {
            channel.closeFuture().addListener(_ -> from.release());
        }
        return taken;
    }
}
