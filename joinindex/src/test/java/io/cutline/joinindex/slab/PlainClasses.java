package io.cutline.joinindex.slab;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** An origin's classes as plain lists, with every state that each key has had. Thread-safe. */
final class PlainClasses implements KeyClasses {
    static final int NO_TAG = -1;

    private record Change(int id, int[] before, int[] after) {}

    private final List<Change> log = new ArrayList<>();
    private final int[][] members;
    private final int classCount;
    private long oldest;

    PlainClasses(int[][] members, int classCount) {
        this.members = members.clone();
        this.classCount = classCount;
    }

    synchronized void set(int id, int... classes) {
        log.add(new Change(id, members[id], classes));
        members[id] = classes;
    }

    synchronized void forgetLog() {
        oldest = log.size();
    }

    /** Each key's classes before the change at this position. */
    synchronized int[][] asOf(long position) {
        int[][] then = members.clone();
        log.subList((int) position, log.size()).reversed().forEach(change -> then[change.id] = change.before);
        return then;
    }

    /** The tags of some members, sorted. */
    static int[] tagsOf(int[] classes, int[] tagOfClass) {
        return Arrays.stream(classes)
                .map(ofClass -> tagOfClass[ofClass])
                .filter(tag -> tag != NO_TAG)
                .sorted()
                .toArray();
    }

    /** The members at a position of the log. It excepts as few keys as it may. */
    ClassChoice choose(int[] tagOfClass, long cut) {
        int[][] atCut = asOf(cut);
        BitSet passing = new BitSet();
        IntStream.range(0, classCount)
                .filter(ofClass -> tagOfClass[ofClass] != NO_TAG)
                .forEach(passing::set);
        return new ClassChoice() {
            @Override
            public KeyClasses classes() {
                return PlainClasses.this;
            }

            @Override
            public Optional<Resolved> resolve(long folded) {
                return changedAfter(Math.min(folded, cut), tagOfClass).map(keys -> {
                    IntStream.Builder ids = IntStream.builder();
                    IntStream.Builder tags = IntStream.builder();
                    for (int id : keys) {
                        for (int tag : tagsOf(atCut[id], tagOfClass)) {
                            ids.add(id);
                            tags.add(tag);
                        }
                    }
                    return new Resolved(
                            passing,
                            ofClass -> tagOfClass[ofClass],
                            keys,
                            ids.build().toArray(),
                            tags.build().toArray());
                });
            }
        };
    }

    private synchronized Optional<int[]> changedAfter(long position, int[] tagOfClass) {
        return position < oldest
                ? Optional.empty()
                : Optional.of(log.subList((int) position, log.size()).stream()
                        .filter(change ->
                                !Arrays.equals(tagsOf(change.before, tagOfClass), tagsOf(change.after, tagOfClass)))
                        .mapToInt(Change::id)
                        .distinct()
                        .toArray());
    }

    @Override
    public synchronized long position() {
        return log.size();
    }

    @Override
    public synchronized long oldestPosition() {
        return oldest;
    }

    @Override
    public synchronized int changedKey(long position) {
        return position < oldest ? -1 : log.get((int) position).id;
    }

    @Override
    public int keys() {
        return members.length;
    }

    @Override
    public synchronized int classOf(int id) {
        int[] all = classesOf(id);
        return all.length == 1 ? all[0] : all.length == 0 ? NONE : SEVERAL;
    }

    @Override
    public synchronized int[] classesOf(int id) {
        return id < members.length ? members[id] : new int[0];
    }

    @Override
    public int classCount() {
        return classCount;
    }

    /** Not by their ids. */
    @Override
    public int compare(int one, int other) {
        return Integer.compare(Integer.reverse(one), Integer.reverse(other));
    }
}
