package io.cutline.metadata;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * An index.
 *
 * @param uuid new each time that the name is created
 * @param epoch rises when an operator accepts a loss of writes, after which sequence numbers may be used again. An index that takes
 *     the place of another begins above that one's
 * @param open false until every group has elected a leader. Only an open index takes writes
 * @param aliases its other names
 * @param aliasedIn the version of the metadata in which one of those last changed, here or on another index
 * @param lostWrites whether it is known to have lost writes in this epoch, and so serves nothing
 */
public record IndexInfo(
        String name,
        UUID uuid,
        int epoch,
        boolean open,
        IndexSettings settings,
        Mapping mapping,
        List<GroupInfo> groups,
        @Added(tag = 1) Map<String, AliasWrites> aliases,
        @Added(tag = 2) long aliasedIn,
        @Added(tag = 10) boolean lostWrites,
        @Added(tag = 20) Optional<Restoring> restoring,
        @Since(9) @Added(tag = 62) Optional<Tenure> tenure) {
    public static final int MAX_ALIASES = 1000;

    /** The {@code _meta} that {@code cutline restore} gives an index until all its documents are in. */
    private static final String UNFINISHED = "{\"cutline_restore\":\"unfinished\"}";

    public IndexInfo {
        aliases = aliases.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(aliases));
        restoring = open ? Optional.empty() : restoring;
    }

    public IndexInfo(
            String name,
            UUID uuid,
            int epoch,
            boolean open,
            IndexSettings settings,
            Mapping mapping,
            List<GroupInfo> groups) {
        this(
                name,
                uuid,
                epoch,
                open,
                settings,
                mapping,
                groups,
                Map.of(),
                0,
                false,
                Optional.empty(),
                Optional.empty());
    }

    /** The shard that holds a document. This is part of the format on disk. */
    public static int shardOf(String id, int shards) {
        return Math.floorMod(StringHelper.murmurhash3_x86_32(new BytesRef(id), 0), shards);
    }

    /** A new index has none until it opens. One that is being restored has its snapshot's. */
    public boolean mayHoldDocuments() {
        return open || restoring.isPresent();
    }

    /** Not INDEX_NOT_FOUND, since the name is taken. */
    public CutlineException notOpen() {
        return ErrorCode.UNAVAILABLE.error(describeNotOpen());
    }

    public String describeNotOpen() {
        return restoring
                .map(source -> source.describe(this))
                .orElse("index [" + name + "] exists, but some of its shards have no leader yet");
    }

    /** Why it takes writes and is not read, if so. */
    public Optional<String> describeUnfinished() {
        return mapping.meta().equals(UNFINISHED)
                ? Optional.of(
                        "index [" + name
                                + "] has only part of a backup. If `cutline restore` has stopped, delete the index and run that again")
                : Optional.empty();
    }

    /** False until a restore, of a snapshot or of a backup, has ended. */
    public boolean isWhole() {
        return restoring.isEmpty() && describeUnfinished().isEmpty();
    }

    public void requireWhole() {
        if (restoring.isPresent()) {
            throw notOpen();
        }
        describeUnfinished().ifPresent(reason -> {
            throw ErrorCode.UNAVAILABLE.error(reason);
        });
    }

    public IndexInfo restoredFrom(Restoring source) {
        return with(Optional.of(source), tenure);
    }

    public int shardOf(String id) {
        return shardOf(id, settings.shards());
    }

    public IndexInfo withMapping(Mapping newer) {
        return new IndexInfo(
                name, uuid, epoch, open, settings, newer, groups, aliases, aliasedIn, lostWrites, restoring, tenure);
    }

    public IndexInfo withSettings(IndexSettings newer) {
        return new IndexInfo(
                name, uuid, epoch, open, newer, mapping, groups, aliases, aliasedIn, lostWrites, restoring, tenure);
    }

    public IndexInfo withGroups(List<GroupInfo> changed) {
        return new IndexInfo(
                name,
                uuid,
                epoch,
                changed.stream().allMatch(GroupInfo::started),
                settings,
                mapping,
                changed,
                aliases,
                aliasedIn,
                lostWrites,
                restoring,
                tenure);
    }

    public IndexInfo withLostWrites() {
        return new IndexInfo(
                name, uuid, epoch, open, settings, mapping, groups, aliases, aliasedIn, true, restoring, tenure);
    }

    public String describeLoss() {
        return describeLoss(
                Followers.isHidden(name)
                        ? "DELETE /" + Followers.otherName(name) + "/_reshape"
                        : "cutline admin accept-data-loss " + name);
    }

    /** @param override as {@link Followers#overrideFor} gives it */
    public String describeLoss(String override) {
        String loss = Followers.isHidden(name)
                ? "the hidden copy of index [" + Followers.otherName(name) + "] has lost writes. "
                : "index [" + name + "] has lost writes, as when an old disk is put back. ";
        return loss + "To go on with what is left, run: " + override;
    }

    public IndexInfo inNextEpoch() {
        return inEpoch(epoch + 1);
    }

    public IndexInfo inEpoch(int later) {
        return new IndexInfo(
                name, uuid, later, open, settings, mapping, groups, aliases, aliasedIn, false, restoring, tenure);
    }

    /** For one that is about to be created. */
    public IndexInfo notBeforeEpoch(int least) {
        return least <= epoch ? this : inEpoch(least).with(restoring, tenure.map(known -> known.reaching(least)));
    }

    public IndexInfo withAliases(Map<String, AliasWrites> changed, long version) {
        return new IndexInfo(
                name, uuid, epoch, open, settings, mapping, groups, changed, version, lostWrites, restoring, tenure);
    }

    /** One that was never reshaped has had its name from the start. */
    public Tenure tenureSoFar() {
        return tenure.orElseGet(() -> new Tenure(uuid, 0, 0, epoch, Optional.empty()));
    }

    /** See {@link Tenure#lastEpoch}. */
    public int lastEpoch() {
        return Math.max(epoch, tenureSoFar().lastEpoch());
    }

    /** For one whose rows keep the terms of another index, which had that {@link #lastEpoch}. Anything above 0 needs wire level 9. */
    public IndexInfo withRowsOfEpoch(int last) {
        return last <= lastEpoch() ? this : with(tenureSoFar().reaching(last));
    }

    /** See {@link Tenure#line}. */
    public UUID line() {
        return tenure.isPresent() ? tenure.get().line() : uuid;
    }

    /** See {@link Tenure#sinceVersion}. */
    public long namedIn() {
        return tenure.isPresent() ? tenure.get().sinceVersion() : 0;
    }

    public Optional<Reshape> reshape() {
        return tenure.flatMap(Tenure::reshape);
    }

    IndexInfo with(Tenure next) {
        return with(restoring, Optional.of(next));
    }

    private IndexInfo with(Optional<Restoring> source, Optional<Tenure> next) {
        return new IndexInfo(
                name, uuid, epoch, open, settings, mapping, groups, aliases, aliasedIn, lostWrites, source, next);
    }

    IndexInfo named(String other) {
        return new IndexInfo(
                other, uuid, epoch, open, settings, mapping, groups, aliases, aliasedIn, lostWrites, restoring, tenure);
    }

    public List<GroupInfo> groupsOn(String node) {
        return groups.stream().filter(group -> group.isOn(node)).toList();
    }

    /** The groups are in the order of their shards. */
    public GroupInfo groupOf(int shard) {
        int low = 0;
        for (int high = groups.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            GroupInfo group = groups.get(middle);
            if (group.holds(shard)) {
                return group;
            } else if (shard < group.firstShard()) {
                high = middle - 1;
            } else {
                low = middle + 1;
            }
        }
        throw new IllegalArgumentException("index %s has no shard %d".formatted(name, shard));
    }

    public static void requireFewAliases(int count) {
        if (count > MAX_ALIASES) {
            throw ErrorCode.BAD_REQUEST.error("an index may have ", MAX_ALIASES, " aliases");
        }
    }
}
