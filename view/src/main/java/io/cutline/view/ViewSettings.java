package io.cutline.view;

/**
 * @param memoryBytes {@code cutline.view_memory}: what this node may keep for repeated queries. 0 turns views off
 * @param owners {@code cutline.view_owners}: at most this many nodes keep the answers of queries that have the same largest index. Each fetches all its changes
 * @param eager {@code cutline.view_eager}: keep a view whatever it costs. For tests
 */
public record ViewSettings(long memoryBytes, int owners, boolean eager) {
    /** A share of this JVM's heap, unless a system property of the setting's name says otherwise. */
    public static ViewSettings fromSystem() {
        return new ViewSettings(
                Long.getLong("cutline.view_memory", Runtime.getRuntime().maxMemory() / 6),
                Integer.getInteger("cutline.view_owners", 3),
                Boolean.getBoolean("cutline.view_eager"));
    }
}
