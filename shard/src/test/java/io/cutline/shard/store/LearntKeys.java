package io.cutline.shard.store;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.KnownNumbers;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import java.util.ArrayList;
import java.util.List;

/** What a node without the shard knows of one epoch. */
record LearntKeys(KnownNumbers known, List<Object> keys) {
    LearntKeys(NumberingName name) {
        this(new KnownNumbers(name), new ArrayList<>());
    }

    void add(KeysByNumber spelling, Type type) {
        Vector spelt = spelling.toVector(type);
        for (int number = keys.size(); number < spelling.to(); number++) {
            keys.add(spelt.get(number - spelling.from()));
        }
        known.add(spelling);
    }

    void add(Renumbering renumbering, LearntKeys previous) {
        for (int number = keys.size(); number < renumbering.to(); number++) {
            keys.add(previous.keys.get(renumbering.previousNumbers()[number - renumbering.from()]));
        }
        known.add(renumbering);
    }
}
