package io.cutline.core.data;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What an array's places have to do with the objects that its values were read from. A field of an array of objects has one value for
 * each of them, unless one has several. It is then <em>flattened</em>: its second place need not be the second object's, so whatever
 * goes by its places fails.
 *
 * @param code 0 for {@link #FREE}, above that for a flattened array, and below for any other field of an object
 */
public record Pairing(long code) {
    /** For an array that is no field of an object. */
    public static final Pairing FREE = new Pairing(0);

    private static final String ADVICE =
            ", since an object has several values for a field: map the objects as \"nested\" to get a row for each";

    /** @param object the outermost one, of whose fields this is one */
    public static Pairing within(String object) {
        return new Pairing(-1 - Integer.toUnsignedLong(object.hashCode()));
    }

    /** @param digest equal for two arrays only if each place has the values of one object in both */
    public static Pairing flattened(long digest) {
        return new Pairing(digest >>> 1 | 1);
    }

    private boolean isFlattened() {
        return code > 0;
    }

    /** For an array that has the values of these two, in other places. If either is flattened, it pairs up with nothing. */
    public Pairing movedWith(Pairing other) {
        return isFlattened() || other.isFlattened() ? new Pairing(2) : FREE;
    }

    private boolean isMoved() {
        return isFlattened() && code % 2 == 0;
    }

    public void requirePlaces() {
        if (isFlattened()) {
            throw ErrorCode.BAD_REQUEST.error("the places of this array do not count its objects", ADVICE);
        }
    }

    /** For sets that are run in step, the first argument of each: an array, the start of a series, or null. */
    public static void requireInStep(List<Object> sets) {
        Map<Pairing, Integer> sizes = new HashMap<>();
        int given = 0;
        for (Object set : sets) {
            if (set != null) {
                given++;
                Pairing pairing = set instanceof SqlArray array ? array.pairing() : FREE;
                int size = pairing.equals(FREE) ? 0 : ((SqlArray) set).size();
                if (sizes.computeIfAbsent(pairing, _ -> size) != size) {
                    throw unpaired();
                }
            }
        }
        for (Pairing pairing : sizes.keySet()) {
            if ((pairing.isFlattened() && sizes.size() > 1) || (pairing.isMoved() && given > 1)) {
                throw unpaired();
            }
        }
    }

    private static CutlineException unpaired() {
        return ErrorCode.BAD_REQUEST.error("these arrays do not pair up", ADVICE);
    }
}
