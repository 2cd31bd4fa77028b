package io.cutline.shard.feed;

import com.google.common.base.Splitter;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Since;
import io.cutline.shard.Write;
import java.util.List;
import java.util.UUID;

/**
 * Whether a shard takes clients' writes and reads, or copies from another index. It never takes both. It is part of the replicated state,
 * and only a higher turn changes it, so an order that comes late or twice does nothing. No clock ever lifts it.
 *
 * @param index whose turns these are. Files that have gone to another index obey that one's first order
 * @param page the highest of the copies of this turn
 * @param openedIn the last turn in which it was told to take clients' writes
 */
@Since(9)
public record Seal(UUID index, long turn, boolean isClosed, long page, long openedIn) {
    public static final Seal NONE = new Seal(new UUID(0, 0), 0, false, 0, 0);

    public static CutlineException refusal() {
        return ErrorCode.SEALED.error(
                "the index is sealed for a reshape, so nothing was applied. See GET of its _reshape");
    }

    public Seal after(Write.SetSeal order) {
        boolean isOwn = order.index().equals(index);
        if (isOwn && order.turn() <= turn) {
            return this;
        }
        long lastOpened = isOwn ? openedIn : 0;
        return new Seal(order.index(), order.turn(), order.closed(), 0, order.closed() ? lastOpened : order.turn());
    }

    /** Throws if the shard is open, or has had a later page or turn. */
    public Seal after(Write.Copy copy) {
        if (copy.turn() == Write.Copy.UNFENCED || (isClosed && copy.turn() == turn && copy.page() == page)) {
            return this;
        } else if (!isClosed || copy.turn() < turn || (copy.turn() == turn && copy.page() < page)) {
            throw refusal();
        }
        return new Seal(index, copy.turn(), true, copy.page(), openedIn);
    }

    public boolean isClosedIn(long wanted) {
        return isClosed && turn == wanted;
    }

    public String encode() {
        return index + " " + turn + " " + isClosed + " " + page + " " + openedIn;
    }

    public static Seal decode(String text) {
        List<String> words = Splitter.on(' ').splitToList(text);
        return new Seal(
                UUID.fromString(words.get(0)),
                Long.parseLong(words.get(1)),
                Boolean.parseBoolean(words.get(2)),
                Long.parseLong(words.get(3)),
                Long.parseLong(words.get(4)));
    }
}
