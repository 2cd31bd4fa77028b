package io.cutline.exec.operator;

import io.cutline.shard.join.Morsels;
import java.util.Arrays;

/** Which of a join's places have a key in common. */
public final class SharedKeys {
    static final SharedKeys NONE = new SharedKeys(new Morsels.Repeats(new int[0], new int[0]));

    private final Morsels.Repeats repeats;
    /** Rising: the first place of each key that has several. */
    private final int[] firsts;

    private final int[] counts;
    private final int most;

    public SharedKeys(Morsels.Repeats repeats) {
        this.repeats = repeats;
        int[] sorted = repeats.firstPlaces().clone();
        Arrays.sort(sorted);
        counts = new int[sorted.length];
        int keys = 0;
        for (int first : sorted) {
            if (keys == 0 || sorted[keys - 1] != first) {
                counts[keys] = 1;
                sorted[keys++] = first;
            }
            counts[keys - 1]++;
        }
        firsts = Arrays.copyOf(sorted, keys);
        most = Arrays.stream(counts).max().orElse(1);
    }

    /** No key has more places. */
    int most() {
        return most;
    }

    int placesWithKeyOf(int place) {
        int repeat = Arrays.binarySearch(repeats.places(), place);
        int key = Arrays.binarySearch(firsts, repeat < 0 ? place : repeats.firstPlaces()[repeat]);
        return key < 0 ? 1 : counts[key];
    }
}
