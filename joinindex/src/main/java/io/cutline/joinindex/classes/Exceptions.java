package io.cutline.joinindex.classes;

import io.cutline.joinindex.slab.ClassChoice.Resolved;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.PassingClasses;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.internal.hppc.LongIntHashMap;

/**
 * Finds the keys whose classes in a layout may not give their tags at a set's cut, and gives those tags. A key's members at the cut are
 * those that it has now, less what this node has heard of since the set's bases, plus what the origins have seen since. For one use.
 */
final class Exceptions {
    private final ClassSet set;
    private final int[] changedKeys;
    private final PassingIds passing;
    private final IntHashSet excepted = new IntHashSet();

    /** How many members each excepted key has with each tag. */
    private final LongIntHashMap counts = new LongIntHashMap();

    /** @param changedKeys the ids of those of the set */
    Exceptions(ClassSet set, int[] changedKeys, PassingIds passing) {
        this.set = set;
        this.changedKeys = changedKeys;
        this.passing = passing;
    }

    /** As {@link io.cutline.joinindex.slab.ClassChoice#resolve}. The log and the members must agree, and have reached the bases. */
    Optional<Resolved> resolve(ChangeLog log, KeyMembers members, long folded) {
        long[] baseSeqNos = set.baseSeqNos();
        OptionalLong based = log.positionBy(baseSeqNos);
        if (based.isEmpty() || folded < log.start()) {
            return Optional.empty();
        }
        log.forEachFrom(Math.min(folded, based.getAsLong()), (position, shard, seqNo, key, from, to) -> {
            int lost = passing.tagOf(from);
            int gained = passing.tagOf(to);
            if (lost != gained && seqNo > baseSeqNos[shard]) {
                count(key, lost, 1);
                count(key, gained, -1);
            } else if (lost != gained && position >= folded) {
                excepted.add(key);
            }
        });
        for (int change = 0; change < changedKeys.length; change++) {
            int tag = set.changed().tags()[change];
            count(changedKeys[change], tag < 0 ? ~tag : tag, tag < 0 ? -1 : 1);
        }
        int[] keys = excepted.toArray();
        for (int key : keys) {
            for (int id : members.all(key)) {
                count(key, passing.tagOf(id), 1);
            }
        }
        return Optional.of(listed(keys));
    }

    private void count(int key, int tag, int members) {
        if (tag != PassingClasses.NO_TAG) {
            excepted.add(key);
            counts.addTo((long) key << Integer.SIZE | tag, members);
        }
    }

    private Resolved listed(int[] keys) {
        IntArrayList memberKeys = new IntArrayList(keys.length);
        IntArrayList memberTags = new IntArrayList(keys.length);
        for (var count : counts) {
            if (count.value < 0) {
                throw new IllegalStateException(
                        "an origin took a member from a class that this node did not have it in");
            }
            for (int member = 0; member < count.value; member++) {
                memberKeys.add((int) (count.key >>> Integer.SIZE));
                memberTags.add((int) count.key);
            }
        }
        return new Resolved(passing.ids(), passing::tagOf, keys, memberKeys.toArray(), memberTags.toArray());
    }
}
