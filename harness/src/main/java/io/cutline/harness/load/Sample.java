package io.cutline.harness.load;

import io.cutline.harness.workload.QueryKind;
import java.io.Serializable;

/** What became of one request. */
public sealed interface Sample extends Serializable {
    /** The node of a request that the generator had to drop, because too many were waiting. */
    int UNSENT = -1;

    Timing timing();

    /** Why it failed, in whole or in part; null if it did not. */
    String error();

    /**
     * @param node where it was first sent
     * @param done when the last of the answer came, or the request was given up
     */
    record Timing(int node, long planned, long sent, long done) implements Serializable {
        static Timing unsent(long planned) {
            return new Timing(UNSENT, planned, planned, planned);
        }
    }

    /** @param resent whether its connection broke, so that it was sent again to another node */
    record Join(Timing timing, String error, QueryKind kind, boolean resent, long rows, long cutAgeMillis)
            implements Sample {
        static Join failed(Timing timing, String error, QueryKind kind) {
            return new Join(timing, error, kind, false, 0, 0);
        }

        /** An error begins with its SQLSTATE, and class 53 is for want of resources. */
        public boolean refused() {
            return !ok() && error.startsWith("53");
        }
    }

    /** @param unknown how many writes got a 5xx or no answer */
    record Bulk(Timing timing, String error, int offered, int acknowledged, int unknown) implements Sample {}

    default boolean ok() {
        return error() == null;
    }

    /** From the planned time. A failure is infinitely slow. */
    default double latencyMillis() {
        return ok() ? elapsedMillis() : Double.POSITIVE_INFINITY;
    }

    /** From the planned time until the answer or the failure. */
    default double elapsedMillis() {
        return (timing().done() - timing().planned()) / 1e6;
    }
}
