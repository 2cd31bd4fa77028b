package io.cutline.tools.files;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Keeps a few of the things that it is offered, each with the same chance. */
final class Lottery<T> {
    private final int places;
    private final List<T> kept = new ArrayList<>();
    private final SplittableRandom lot = new SplittableRandom(0);
    private long offered;

    Lottery(int places) {
        this.places = places;
    }

    void offer(T thing) {
        long place = lot.nextLong(++offered);
        if (kept.size() < places) {
            kept.add(thing);
        } else if (place < places) {
            kept.set((int) place, thing);
        }
    }

    List<T> kept() {
        return kept;
    }
}
