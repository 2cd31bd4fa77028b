package io.cutline.joinindex.classes;

import io.cutline.joinindex.slab.ClassChoice;
import io.cutline.joinindex.slab.KeyClasses;
import java.util.Optional;

/**
 * One set's members by two tables, while layouts go over from the older.
 *
 * @param newer empty if that table has yet to reach the set's bases
 * @param onOlderUsed is run whenever a layout takes the older
 */
record ChoiceInTransition(ClassChoice older, Optional<ClassChoice> newer, Runnable onOlderUsed) implements ClassChoice {
    @Override
    public KeyClasses classes() {
        return newer.orElse(older).classes();
    }

    @Override
    public Optional<Resolved> resolve(long folded) {
        return newer.orElse(older).resolve(folded);
    }

    @Override
    public Optional<ClassChoice> by(KeyClasses listed) {
        if (!older.classes().equals(listed)) {
            return newer.flatMap(choice -> choice.by(listed));
        }
        onOlderUsed.run();
        return Optional.of(older);
    }
}
