package io.cutline.cut;

import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.data.Timeline;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** One attempt at a cut: an instant, and what the groups' leaders have said of it so far. */
final class Round {
    private final long instant;
    private final long metadataVersion;

    private final Map<UUID, Cut.Numbers> byGroup = new HashMap<>();
    private final Map<UUID, Cut.Numbers> newest = new HashMap<>();
    private final Map<UUID, Timeline.Origin> origins = new HashMap<>();

    Round(long instant, long metadataVersion) {
        this.instant = instant;
        this.metadataVersion = metadataVersion;
    }

    /** As {@link Cut#metadataVersion}. */
    long metadataVersion() {
        return metadataVersion;
    }

    /** A reading of the assembler's. */
    long instant() {
        return instant;
    }

    void add(CutCalls.Answers answers) {
        byGroup.putAll(answers.groups());
        newest.putAll(answers.newest());
        origins.putAll(answers.origins());
    }

    /** The group counts as not having vouched for the instant. */
    void withdraw(GroupInfo group) {
        byGroup.remove(group.id());
    }

    /** What the group's leader had when it answered, if it has. */
    Optional<Cut.Numbers> newest(GroupInfo group) {
        return Optional.ofNullable(newest.get(group.id()));
    }

    /** Empty if the group has not answered, or runs an older build. */
    Optional<Timeline.Origin> origin(GroupInfo group) {
        return Optional.ofNullable(origins.get(group.id()));
    }

    /** For each of the index's groups in turn, the last entry that its numbers hold. */
    List<LogLineage.Mark> marks(IndexInfo index) {
        return index.groups().stream()
                .map(group -> origin(group).map(Timeline.Origin::vouched).orElse(LogLineage.Mark.NONE))
                .toList();
    }

    boolean isComplete(IndexInfo index) {
        return index.groups().stream()
                .map(group -> byGroup.get(group.id()))
                .allMatch(numbers -> numbers != null && numbers.epoch() == index.epoch());
    }

    /** The numbers of an index that is complete. */
    Cut.Numbers numbers(IndexInfo index) {
        long[] seqNos = new long[index.settings().shards()];
        for (GroupInfo group : index.groups()) {
            System.arraycopy(byGroup.get(group.id()).seqNos(), 0, seqNos, group.firstShard(), group.shardCount());
        }
        return new Cut.Numbers(index.epoch(), seqNos);
    }
}
