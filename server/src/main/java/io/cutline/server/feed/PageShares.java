package io.cutline.server.feed;

import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.PageRequest;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the changes of a page among the shards. Each method gives a request for every shard, by number. */
final class PageShares {
    private PageShares() {}

    /** The shards that are furthest behind come first. A long copy then reads few shards for each page, and much of each. */
    static List<PageRequest> first(int mostChanges, List<FeedPosition> from, long[] cut) {
        long[] backlogs = backlogs(from, cut);
        int[] shares = new int[cut.length];
        int left = mostChanges;
        for (int shard : rising(backlogs).reversed()) {
            shares[shard] = (int) Math.min(left, backlogs[shard]);
            left -= shares[shard];
        }
        return requests(from, cut, shares);
    }

    /**
     * What those pages have left goes evenly to the shards that are behind, so that few rounds do however many are busy. A shard gets none if
     * it has had all the bytes that it could.
     */
    static List<PageRequest> further(int mostChanges, List<ChangePage.Read> pages, long[] cut) {
        List<FeedPosition> from = pages.stream().map(ChangePage.Read::next).toList();
        long[] backlogs = backlogs(from, cut);
        List<Integer> behind = rising(backlogs).stream()
                .filter(shard -> backlogs[shard] > 0 && pages.get(shard).unfitBytes() == 0)
                .toList();
        int[] shares = new int[cut.length];
        int left = mostChanges;
        for (int place = 0; place < behind.size(); place++) {
            int shard = behind.get(place);
            shares[shard] = (int) Math.min(Math.ceilDiv(left, behind.size() - place), backlogs[shard]);
            left -= shares[shard];
        }
        return requests(from, cut, shares);
    }

    private static long[] backlogs(List<FeedPosition> from, long[] cut) {
        return IntStream.range(0, cut.length)
                .mapToLong(shard -> Math.max(0, cut[shard] - from.get(shard).afterSeqNo()))
                .toArray();
    }

    private static List<Integer> rising(long[] backlogs) {
        return IntStream.range(0, backlogs.length)
                .boxed()
                .sorted(Comparator.comparingLong(shard -> backlogs[shard]))
                .toList();
    }

    private static List<PageRequest> requests(List<FeedPosition> from, long[] cut, int[] shares) {
        return IntStream.range(0, cut.length)
                .mapToObj(shard -> new PageRequest(shard, from.get(shard), cut[shard], shares[shard]))
                .toList();
    }
}
