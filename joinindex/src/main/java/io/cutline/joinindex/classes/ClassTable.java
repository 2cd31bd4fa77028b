package io.cutline.joinindex.classes;

import io.cutline.core.data.Column;
import io.cutline.joinindex.slab.ClassChoice;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.ClassChanges;
import io.cutline.shard.numbering.ClassSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/** The classes of an origin's members by some columns, as of a sequence number of each shard, and how they came to be so. Thread-safe. */
final class ClassTable implements KeyClasses {
    private final ClassSource.Subject subject;
    private final KeyIds ids;
    private final ClassIds classes;
    private final KeyMembers members;
    private final ChangeLog log;

    /** Whoever reads the log and the members together holds it, so that they agree. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** By shard, the last write that it has. The array never changes. */
    private volatile long[] seqNos;

    private volatile long position;

    /** After a change that could be made only in part. */
    private volatile boolean broken;

    /** @param members as of these sequence numbers */
    ClassTable(
            ClassSource.Subject subject, KeyIds ids, ClassIds classes, KeyMembers members, long[] seqNos, long tick) {
        this.subject = subject;
        this.ids = ids;
        this.classes = classes;
        this.members = members;
        this.seqNos = seqNos;
        log = new ChangeLog(seqNos, tick);
    }

    ClassSource.Subject subject() {
        return subject;
    }

    List<Column> columns() {
        return subject.columns();
    }

    long seqNoOf(int shard) {
        return seqNos[shard];
    }

    /** Whether it has each shard's writes through these. */
    boolean hasReached(long[] wanted) {
        return writesLacking(wanted) == 0;
    }

    /** How many it lacks of the writes through these. */
    long writesLacking(long[] wanted) {
        long[] reached = seqNos;
        long lacking = 0;
        for (int shard = 0; shard < wanted.length; shard++) {
            lacking += Math.max(0, wanted[shard] - reached[shard]);
        }
        return lacking;
    }

    boolean isBroken() {
        return broken;
    }

    /** Takes in the changes that follow on a shard's last write. For one thread at a time. If it throws half way, the table is broken. */
    void add(int shard, ClassChanges changes) {
        int[] keys = ids.intern(changes.keys());
        writing(() -> {
            boolean whole = false;
            try {
                apply(shard, changes, keys, classes.intern(changes.classes(), keys.length));
                long[] reached = seqNos.clone();
                reached[shard] = changes.throughSeqNo();
                seqNos = reached;
                position = log.end();
                whole = true;
            } finally {
                broken = broken || !whole;
            }
        });
    }

    private void apply(int shard, ClassChanges changes, int[] keys, int[] classOfChange) {
        for (int change = 0; change < keys.length; change++) {
            int key = keys[change];
            long seqNo = changes.seqNos()[change];
            assert seqNos[shard] < seqNo && seqNo <= changes.throughSeqNo() : "a change is out of its turn";
            int from = changes.joins()[change] == 0 ? classOfChange[change] : NONE;
            boolean stays =
                    change + 1 < keys.length && changes.seqNos()[change + 1] == seqNo && keys[change + 1] == key;
            int to = stays ? classOfChange[++change] : from == NONE ? classOfChange[change] : NONE;
            log.add(shard, seqNo, key, from, to);
            members.move(key, from, to);
        }
    }

    /** Ends a round of {@link #add}, and forgets as {@link ChangeLog#forget} does. */
    void settle(long tick, long beforeTick, long mostChanges) {
        writing(() -> {
            log.mark(seqNos, tick);
            log.forget(beforeTick, mostChanges);
        });
    }

    /** For a set of its history and its columns, whose bases it has reached. */
    ClassChoice choose(ClassSet set) {
        assert set.history() == subject.history() && hasReached(set.baseSeqNos()) : "the table is not that of the set";
        int[] changedKeys = ids.intern(set.changed().keys());
        PassingIds passing = reading(() -> PassingIds.of(set.classes(), columns(), classes));
        return new ClassChoice() {
            @Override
            public KeyClasses classes() {
                return ClassTable.this;
            }

            @Override
            public Optional<Resolved> resolve(long folded) {
                return reading(() -> broken
                        ? Optional.empty()
                        : new Exceptions(set, changedKeys, passing).resolve(log, members, folded));
            }
        };
    }

    private <T> T reading(Supplier<T> work) {
        lock.readLock().lock();
        try {
            return work.get();
        } finally {
            lock.readLock().unlock();
        }
    }

    private void writing(Runnable work) {
        lock.writeLock().lock();
        try {
            work.run();
        } finally {
            lock.writeLock().unlock();
        }
    }

    long bytes() {
        return reading(() -> classes.bytes() + members.bytes() + log.bytes());
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long oldestPosition() {
        return log.start();
    }

    @Override
    public int changedKey(long at) {
        return log.keyAt(at);
    }

    @Override
    public int keys() {
        return members.keys();
    }

    @Override
    public int classOf(int id) {
        return members.only(id);
    }

    @Override
    public int[] classesOf(int id) {
        return members.all(id);
    }

    @Override
    public int classCount() {
        return classes.count();
    }

    @Override
    public int compare(int one, int other) {
        return classes.compare(one, other);
    }
}
