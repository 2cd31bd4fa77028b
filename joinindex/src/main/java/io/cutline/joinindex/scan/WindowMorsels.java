package io.cutline.joinindex.scan;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.joinindex.slab.ClassChoice;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.OutdatedClassesException;
import io.cutline.shard.scan.ColumnScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.ArrayUtil;

/**
 * The work of a {@link WindowJoin}, by shard. Classes change while it reads them. So it notes the log's position, reads the classes of
 * many rows, and only then asks which keys to except, as {@link ClassChoice} requires.
 */
final class WindowMorsels implements Morsels {
    /** To find the exceptions takes a pass over the last seconds' changes, which so many rows share. */
    private static final Knob HELD_ROWS = new Knob("window_morsels.held_rows", 1 << 15, 1);

    private static final int MOST_MORSELS = 16;
    private static final int UNKNOWN = 0;
    private static final int FAILS = -1;

    /** Of a bitmap that spares most rows a look among the excepted keys. */
    private static final int EXCEPTED_WORDS = 1 << 10;

    private final ColumnScanner parts;
    private final List<ShardReader> readers;
    private final IndexJoin join;
    private final ClassChoice choice;
    private final KeyIds ids;

    /** By class, its tag plus one, {@link #FAILS} or {@link #UNKNOWN}. Threads that race write the same. */
    private final int[] tagOfClass;

    WindowMorsels(
            ColumnScanner parts,
            List<ShardReader> readers,
            IndexJoin join,
            ClassChoice choice,
            KeyIds ids,
            MemoryAccount memory) {
        this.parts = parts;
        this.readers = readers;
        this.join = join;
        this.choice = choice;
        this.ids = ids;
        int classes = choice.classes().classCount();
        memory.add((long) Integer.BYTES * classes);
        tagOfClass = new int[classes];
    }

    @Override
    public int count() {
        return Math.min(MOST_MORSELS, readers.size());
    }

    @Override
    public long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink) {
        List<ShardReader> some =
                readers.subList(morsel * readers.size() / count(), (morsel + 1) * readers.size() / count());
        try (Reservation held = new Reservation(sink.memory())) {
            Tagger tagger = new Tagger(sink, held);
            long visited = parts.scanAll(some, Optional.empty(), tagger);
            tagger.flush();
            return visited;
        }
    }

    /**
     * @param classes as {@link KeyClasses#classOf} gave them
     * @param several what {@link KeyClasses#classesOf} gave for each row that has several, in turn
     */
    private record Read(Batch rows, int[] keys, int[] classes, List<int[]> several) {}

    /** For one thread. */
    private final class Tagger implements Scanner.Rows {
        private final Scanner.Rows sink;
        private final Reservation reservation;
        private final List<Read> held = new ArrayList<>();
        private long position;
        private int heldRows;
        private long heldBytes;
        private boolean wanted = true;

        // The pairs that are yet to be given.
        private int[] rows = new int[Batch.TARGET_ROWS];
        private long[] tags = new long[rows.length];
        private int pairs;

        Tagger(Scanner.Rows sink, Reservation reservation) {
            this.sink = sink;
            this.reservation = reservation;
        }

        @Override
        public MemoryAccount memory() {
            return sink.memory();
        }

        @Override
        public boolean accept(Batch batch) {
            KeyClasses table = choice.classes();
            position = held.isEmpty() ? table.position() : position;
            int[] keys = ids.find(batch.column(parts.spec().output().indexOf(join.column())));
            int[] classes = new int[keys.length];
            for (int row = 0; row < keys.length; row++) {
                classes[row] = keys[row] == KeyIds.NONE ? KeyClasses.NONE : table.classOf(keys[row]);
            }
            List<int[]> several = new ArrayList<>();
            for (int row = 0; row < keys.length; row++) {
                if (classes[row] == KeyClasses.SEVERAL) {
                    several.add(table.classesOf(keys[row]));
                }
            }
            held.add(new Read(batch, keys, classes, several));
            heldRows += batch.rows();
            heldBytes += batch.sizeInBytes() + 2L * Integer.BYTES * batch.rows();
            reservation.cover(heldBytes);
            if (heldRows >= HELD_ROWS.value() || heldBytes >= Batch.TARGET_BYTES) {
                flush();
            }
            return wanted;
        }

        void flush() {
            if (wanted && !held.isEmpty()) {
                ClassChoice.Resolved members = choice.resolve(position).orElseThrow(OutdatedClassesException::new);
                IntObjectHashMap<IntArrayList> excepted = new IntObjectHashMap<>();
                long[] mayBeExcepted = new long[EXCEPTED_WORDS];
                for (int key : members.exceptedKeys()) {
                    excepted.put(key, new IntArrayList(1));
                    mayBeExcepted[(key >>> 6) % EXCEPTED_WORDS] |= 1L << key;
                }
                for (int i = 0; i < members.memberKeys().length; i++) {
                    excepted.get(members.memberKeys()[i]).add(members.memberTags()[i]);
                }
                held.forEach(read -> give(read, members, excepted, mayBeExcepted));
            }
            held.clear();
            heldRows = 0;
            heldBytes = 0;
            reservation.shrinkTo(0);
        }

        private void give(
                Read read,
                ClassChoice.Resolved members,
                IntObjectHashMap<IntArrayList> excepted,
                long[] mayBeExcepted) {
            int nextOfSeveral = 0;
            for (int row = addPlain(read, 0, mayBeExcepted);
                    row < read.keys.length && wanted;
                    row = addPlain(read, row + 1, mayBeExcepted)) {
                int key = read.keys[row];
                int ofClass = read.classes[row];
                int[] several = ofClass == KeyClasses.SEVERAL ? read.several.get(nextOfSeveral++) : null;
                IntArrayList own = key != KeyIds.NONE && (mayBeExcepted[(key >>> 6) % EXCEPTED_WORDS] >>> key & 1) != 0
                        ? excepted.get(key)
                        : null;
                int before = pairs;
                if (own != null) {
                    for (int i = 0; i < own.size(); i++) {
                        add(row, own.get(i));
                    }
                } else if (several != null) {
                    for (int each : several) {
                        addIfPassing(row, each, members);
                    }
                } else if (ofClass != KeyClasses.NONE) {
                    addIfPassing(row, ofClass, members);
                }
                if (join.match() == IndexJoin.Match.ROW_ONCE) {
                    pairs = Math.min(pairs, before + 1);
                }
                if (pairs >= Batch.TARGET_ROWS) {
                    send(read.rows);
                }
            }
            send(read.rows);
        }

        /** Adds the rows from this one on whose one class is known to pass or fail, as nearly all are, and gives the first other. */
        private int addPlain(Read read, int from, long[] mayBeExcepted) {
            int[] keys = read.keys;
            int[] classes = read.classes;
            int[] known = tagOfClass;
            int[] ownRows = rows;
            long[] ownTags = tags;
            int count = pairs;
            int end = Math.min(keys.length, from + ownRows.length - count);
            int row = from;
            for (; row < end; row++) {
                int ofClass = classes[row];
                if (ofClass < 0
                        || ofClass >= known.length
                        || known[ofClass] == UNKNOWN
                        || (mayBeExcepted[(keys[row] >>> 6) % EXCEPTED_WORDS] >>> keys[row] & 1) != 0) {
                    break;
                }
                ownRows[count] = row;
                ownTags[count] = known[ofClass] - 1L;
                count += ~known[ofClass] >>> (Integer.SIZE - 1);
            }
            pairs = count;
            return row;
        }

        private void addIfPassing(int row, int ofClass, ClassChoice.Resolved members) {
            int known = ofClass < tagOfClass.length ? tagOfClass[ofClass] : UNKNOWN;
            if (known == UNKNOWN) {
                known = members.passing().get(ofClass) ? members.tagOfClass().applyAsInt(ofClass) + 1 : FAILS;
                if (ofClass < tagOfClass.length) {
                    tagOfClass[ofClass] = known;
                }
            }
            if (known != FAILS) {
                add(row, known - 1);
            }
        }

        private void add(int row, int tag) {
            if (pairs == rows.length) {
                rows = ArrayUtil.growExact(rows, 2 * pairs);
                tags = ArrayUtil.growExact(tags, 2 * pairs);
            }
            rows[pairs] = row;
            tags[pairs++] = tag;
        }

        private void send(Batch source) {
            if (wanted && pairs > 0) {
                Effort.spend(pairs);
                Vector tagged = new LongVector(Type.INTEGER, ArrayUtil.copyOfSubArray(tags, 0, pairs), null);
                List<Vector> columns = new ArrayList<>();
                for (int column : parts.spec().output()) {
                    columns.add(
                            column == join.column()
                                    ? tagged
                                    : source.column(columns.size()).gather(rows, pairs));
                }
                wanted = sink.accept(new Batch(pairs, columns));
            }
            pairs = 0;
        }
    }

    @Override
    public long mark(int morsel, AtomicLongArray places, MemoryAccount memory) {
        throw new IllegalStateException("the join does not give each member once");
    }

    @Override
    public Vector spell(int[] places) {
        throw new IllegalStateException("classes have no places");
    }

    @Override
    public Repeats repeats() {
        return new Repeats(new int[0], new int[0]);
    }

    @Override
    public void close() {}
}
