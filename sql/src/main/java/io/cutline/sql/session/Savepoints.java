package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.ObjectVector;
import io.cutline.sql.Session;
import java.util.ArrayList;
import java.util.List;

/** One transaction's subtransactions: the transaction itself, and then one for each savepoint. */
final class Savepoints {
    /** Each keeps a copy of the session's settings. */
    private static final int MOST = 1_000;

    private static final int LONGEST_NAME = 255;

    private static final int BYTES_PER_LEVEL = 256;

    /** A cursor keeps this, and so none of the settings. */
    private static final class Fate implements Session.Subtransaction {
        boolean rolledBack;

        /** Once it is released, it shares the fate of the one around it. */
        Fate releasedInto;

        @Override
        public boolean isRolledBack() {
            return releasedInto == null ? rolledBack : releasedInto.isRolledBack();
        }
    }

    /**
     * @param name null for the transaction itself
     * @param fixedBytes what it and the levels around it take, but for its own settings
     */
    private record Level(String name, Settings.Saved settings, long fixedBytes, Fate fate) {}

    private final Settings settings;
    private final List<Level> levels = new ArrayList<>();

    Savepoints(Settings settings) {
        this.settings = settings;
        levels.add(new Level(null, settings.save(), 0, new Fate()));
    }

    Session.Subtransaction innermost() {
        return levels.getLast().fate;
    }

    /** What they keep beyond the present settings. */
    long sizeInBytes() {
        return levels.getLast().fixedBytes + settings.sizeInBytes(levels.getLast().settings);
    }

    boolean isEmpty() {
        return levels.size() == 1;
    }

    /** It hides an earlier savepoint of the same name until it is released. */
    void add(String name) {
        if (levels.size() > MOST || name.length() > LONGEST_NAME) {
            throw ErrorCode.TOO_LARGE.error(
                    "a transaction can have at most ",
                    MOST,
                    " savepoints at a time, with names of up to ",
                    LONGEST_NAME,
                    " characters");
        }
        long fixedBytes = sizeInBytes() + BYTES_PER_LEVEL + ObjectVector.widthOf(name);
        levels.add(new Level(name, settings.save(), fixedBytes, new Fate()));
    }

    void release(String name) {
        int position = find(name);
        List<Level> released = levels.subList(position, levels.size());
        released.forEach(level -> level.fate.releasedInto = levels.get(position - 1).fate);
        released.clear();
    }

    /** The savepoint stays, and those after it go. */
    void rollBackTo(String name) {
        rollBackFrom(find(name));
        add(name);
    }

    void rollBackAll() {
        rollBackFrom(0);
    }

    /** What failed is undone at once, although only a rollback lets the transaction go on. */
    void fail() {
        levels.getLast().fate.rolledBack = true;
    }

    private void rollBackFrom(int position) {
        List<Level> undone = levels.subList(position, levels.size());
        settings.restore(undone.getFirst().settings);
        undone.forEach(level -> level.fate.rolledBack = true);
        undone.clear();
    }

    private int find(String name) {
        for (int position = levels.size() - 1; position > 0; position--) {
            if (levels.get(position).name.equals(name)) {
                return position;
            }
        }
        throw ErrorCode.UNKNOWN_SAVEPOINT.error("savepoint \"", name, "\" does not exist");
    }
}
