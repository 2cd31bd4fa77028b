package io.cutline.server.net;

import io.cutline.core.memory.ChildPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds what many connections have read and their threads have yet to take, for each and in total.
 *
 * <p>Connections read ahead only while the total is low. After that each reads only when it has nothing, and should even that be
 * too much, the fullest are dropped.
 *
 * <p>Thread-safe, if calls for one client hold that client's lock. It has no lock of its own, for which an event loop would queue with
 * thousands of connections' threads, each of which must first get a core.
 */
public final class Inboxes {
    private static final int READ_AHEAD_BYTES = 256 << 10;
    private static final int MESSAGE_OVERHEAD_BYTES = 512;
    private static final long HEADER_OVERHEAD_BYTES = 128;

    private final ChildPool budget;

    /** Only those that hold something. */
    private final Map<Client, Long> held = new ConcurrentHashMap<>();

    Inboxes(ChildPool budget) {
        this.budget = budget;
    }

    /** About what a message takes in memory. */
    public static long weight(Object message) {
        return MESSAGE_OVERHEAD_BYTES
                + switch (message) {
                    case ByteBuf bytes -> bytes.readableBytes();
                    case HttpRequest head -> head.uri().length() + weightOfHeaders(head.headers());
                    case LastHttpContent last ->
                        last.content().readableBytes() + weightOfHeaders(last.trailingHeaders());
                    case ByteBufHolder holder -> holder.content().readableBytes();
                    default -> 0L;
                };
    }

    private static long weightOfHeaders(HttpHeaders headers) {
        long bytes = 0;
        for (var each = headers.iteratorCharSequence(); each.hasNext(); ) {
            var header = each.next();
            bytes += weightOfHeader(header.getKey(), header.getValue());
        }
        return bytes;
    }

    public static long weightOfHeader(CharSequence name, CharSequence value) {
        return HEADER_OVERHEAD_BYTES + name.length() + value.length();
    }

    /** Adds to what a client holds, or takes from it, and says whether it may read more. */
    boolean charge(Client client, long bytes) {
        long now = held.getOrDefault(client, 0L) + bytes;
        budget.record(bytes);
        if (now == 0) {
            held.remove(client);
            return true;
        }
        held.put(client, now);
        return now <= READ_AHEAD_BYTES && budget.usedBytes() <= budget.limitBytes() / 4;
    }

    /** Takes away all that a client holds, and says how much that was. */
    long forget(Client client) {
        long bytes = held.getOrDefault(client, 0L);
        charge(client, -bytes);
        return bytes;
    }

    /** The client to drop, while the total is over the limit. */
    Optional<Client> excess() {
        return budget.usedBytes() <= budget.limitBytes()
                ? Optional.empty()
                : held.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
    }
}
