package io.cutline.server.reshape;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Reshape;
import io.cutline.server.feed.FeedCursor;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.NewDates;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Takes a holder's changes to its follower, a page at a time. For one thread.
 *
 * <p>It may begin at any position that the follower has ever reached. Whatever was copied beyond that is of a document whose newest write
 * is beyond it too, and so is copied again. The follower's seals must have had this turn first, which shuts out earlier copiers.
 */
final class Copier {
    static final int MOST_MISFITS = 100;
    private static final int LONGEST_REASON = 200;

    private final ReshapeHost host;
    private final Map<String, String> misfits;
    private FeedCursor cursor;
    private long pages;

    /** The position that the metadata has. Only the deletes before that one may go. */
    private String saved;

    Copier(ReshapeHost host, Reshape.Progress from) {
        this.host = host;
        saved = from.position();
        cursor = FeedCursor.decode(saved);
        misfits = new TreeMap<>(from.misfits());
    }

    static String positionOf(IndexInfo index, List<FeedPosition> shards) {
        return new FeedCursor(index.uuid(), index.epoch(), 0, shards).encode();
    }

    String position() {
        return cursor.encode();
    }

    void noteSaved(String position) {
        saved = position;
    }

    /** By id, the documents of which the follower has an earlier version, or none. It may be more than {@link #MOST_MISFITS}. */
    Map<String, String> misfits() {
        return Collections.unmodifiableMap(misfits);
    }

    /**
     * Says whether the follower has now reached those numbers. If it throws, the position stays.
     *
     * @param seqNos none below those of an earlier call
     */
    boolean copyPage(IndexInfo holder, long turn, long[] seqNos) {
        cursor.requireFits(holder);
        long page = ++pages;
        List<ChangePage.Read> read = host.read(holder, cursor.shards(), seqNos, saved.equals(position()));
        if (read.stream().anyMatch(each -> !each.changes().isEmpty())) {
            // A shard takes a dynamic field to be as old as its first value, so no copy may come before its fields.
            ClusterState state = host.sync();
            IndexInfo now = state.index(holder.name())
                    .filter(named -> named.reshape()
                            .filter(reshape -> reshape.turn() == turn)
                            .isPresent())
                    .orElseThrow(ReshapeDriver::deposed);
            write(read, now, Followers.upToDate(now, state), turn, page);
        }
        cursor = new FeedCursor(
                holder.uuid(),
                holder.epoch(),
                0,
                read.stream().map(ChangePage.Read::next).toList());
        return IntStream.range(0, seqNos.length)
                .allMatch(shard -> cursor.shards().get(shard).afterSeqNo() == seqNos[shard]);
    }

    private void write(List<ChangePage.Read> read, IndexInfo holder, IndexInfo follower, long turn, long page) {
        List<Write> copies = new ArrayList<>();
        ChangedValues changedValues = new ChangedValues(holder.mapping(), follower.mapping(), compared(holder));
        Map<String, String> drifting = new HashMap<>();
        NewDates newDates = new NewDates(host.guessingFields(), follower.mapping());
        for (int shard = 0; shard < read.size(); shard++) {
            for (Change change : read.get(shard).changes()) {
                copies.add(new Write.Copy(change.id(), change.source(), change.version(), turn, page));
                drifting.remove(change.id());
                host.describeDrift(holder, shard, change)
                        .or(() -> change.source().flatMap(newDates::refusalOf).map(Copier::shortened))
                        .or(() ->
                                change.source().flatMap(changedValues::firstIn).map(Copier::shortened))
                        .ifPresent(why -> drifting.put(change.id(), why));
            }
        }
        List<WriteResult> results = host.write(follower, copies);
        for (WriteResult result : results) {
            if (result.invitesResend() && result instanceof WriteResult.Failed(ErrorCode code, String reason)) {
                throw code.error(reason);
            }
        }
        for (int place = 0; place < results.size(); place++) {
            if (results.get(place) instanceof WriteResult.Failed failed) {
                misfits.put(copies.get(place).id(), shortened(failed.reason()));
            } else if (!misfits.isEmpty()) {
                misfits.remove(copies.get(place).id());
            }
        }
        drifting.forEach(misfits::putIfAbsent);
    }

    /** None on the way back, which asks for the values of the old definitions. */
    private static Reshape.ChangedFields compared(IndexInfo holder) {
        Reshape.Terms terms = holder.reshape().orElseThrow().terms();
        return terms.changedFields()
                .filter(_ -> holder.uuid().equals(terms.original()))
                .orElse(new Reshape.ChangedFields(List.of(), List.of()));
    }

    static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= LONGEST_REASON
                ? text
                : text.substring(0, text.offsetByCodePoints(0, LONGEST_REASON)) + "...";
    }
}
