package io.cutline.shard.feed;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cutline.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The tombstones that a shard keeps for named feeds, after writers have ceased to see them. It is part of the replicated state, and its
 * times are the log's.
 *
 * @param holds by a feed's name, the time from which it needs them
 * @param droppedThroughMillis those made at or before this time may be gone. It never falls
 */
public record KeptDeletes(Map<String, Long> holds, long droppedThroughMillis) {
    /** So a follower that never returns costs a day's tombstones at most. */
    public static final Duration LONGEST_HOLD = Duration.ofHours(24);

    public static final int MOST_FEEDS = 16;

    /** From wire level 10 on. No client can use it, and it is not among the {@link #MOST_FEEDS}. */
    public static final String OF_A_RESHAPE = "_reshape";

    private static final Duration MOVE_EVERY = Duration.ofMinutes(1);
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_.-]{0,63}");

    public KeptDeletes {
        holds = ImmutableSortedMap.copyOf(holds);
    }

    public static KeptDeletes none(long expiredThroughMillis) {
        return new KeptDeletes(Map.of(), expiredThroughMillis);
    }

    public static String checkName(String feed) {
        if (!NAME.matcher(feed).matches()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a feed's name has up to 64 lower-case letters, digits and [_.-], and begins with none of those three");
        }
        return feed;
    }

    /** At an entry of this time, by which writers have ceased to see the tombstones up to {@code expiredThroughMillis}. */
    public KeptDeletes at(long nowMillis, long expiredThroughMillis) {
        Map<String, Long> live = holds.isEmpty()
                ? holds
                : Maps.filterValues(holds, since -> since >= nowMillis - LONGEST_HOLD.toMillis());
        long through = expiredThroughMillis;
        for (long since : live.values()) {
            through = Math.min(through, since - 1);
        }
        return new KeptDeletes(live, Math.max(droppedThroughMillis, through));
    }

    /** Whether a feed's hold is missing, does not cover this position, or is far enough behind it to be worth an entry. */
    public boolean isDueToMove(String feed, FeedPosition position) {
        Long since = holds.get(feed);
        return since == null
                || since > position.sinceMillis()
                || since < position.sinceMillis() - MOVE_EVERY.toMillis();
    }

    /** @param sinceMillis empty to end the feed's hold */
    public KeptDeletes with(String feed, Optional<Long> sinceMillis) {
        Map<String, Long> next = new TreeMap<>(holds);
        next.compute(feed.equals(OF_A_RESHAPE) ? feed : checkName(feed), (_, _) -> sinceMillis.orElse(null));
        if (namedIn(next).size() > MOST_FEEDS) {
            throw ErrorCode.BAD_REQUEST.error(
                    "an index has ", MOST_FEEDS, " named feeds at most. Delete one of ", namedIn(holds));
        }
        return new KeptDeletes(next, droppedThroughMillis);
    }

    private static Set<String> namedIn(Map<String, Long> holds) {
        return Sets.difference(holds.keySet(), Set.of(OF_A_RESHAPE));
    }

    public String encode() {
        return droppedThroughMillis
                + holds.entrySet().stream()
                        .map(hold -> " " + hold.getKey() + " " + hold.getValue())
                        .collect(Collectors.joining());
    }

    public static KeptDeletes decode(String text) {
        List<String> words = Splitter.on(' ').splitToList(text);
        Map<String, Long> holds = new TreeMap<>();
        for (int i = 1; i < words.size(); i += 2) {
            holds.put(words.get(i), Long.parseLong(words.get(i + 1)));
        }
        return new KeptDeletes(holds, Long.parseLong(words.getFirst()));
    }
}
