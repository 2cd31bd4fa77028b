package io.cutline.view;

/**
 * @param memoryBytes {@code cutline.reuse_memory}: what this node may keep for repeated queries. 0 turns reuse off
 * @param owners {@code cutline.reuse_owners}: at most this many nodes keep the answers of queries that have the same largest index. Each fetches all its changes
 * @param eager {@code cutline.reuse_eager}: reuse whatever it costs. For tests
 */
public record ReuseSettings(long memoryBytes, int owners, boolean eager) {
    /** A share of this JVM's heap, unless a system property of the setting's name says otherwise. */
    public static ReuseSettings fromSystem() {
        return new ReuseSettings(
                Long.getLong("cutline.reuse_memory", Runtime.getRuntime().maxMemory() / 6),
                Integer.getInteger("cutline.reuse_owners", 3),
                Boolean.getBoolean("cutline.reuse_eager"));
    }
}
