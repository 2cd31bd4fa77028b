package io.cutline.core.wire;

/**
 * How much of the encoding a build knows. Every {@link Tag} and {@link Added} field says {@code since} which level it exists, so
 * any value can be asked which level its reader needs. Builds of different levels work together for as long as the newer one
 * sends nothing above the cluster's level. See docs/encoding.md.
 */
public final class WireLevel {
    /** Raised with the first new tag or field after a release. */
    public static final int CURRENT = 1;

    private WireLevel() {}

    /** Whether a build of this level can read the value. Unless that is this build's level, it costs an encoding. */
    public static <T> boolean canRead(int level, Class<T> type, T value) {
        if (level >= CURRENT) {
            return true;
        }
        WireOut out = new WireOut();
        Codec.of(type).write(out, value);
        return out.level() <= level;
    }
}
