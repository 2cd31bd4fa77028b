package io.cutline.view;

import io.cutline.core.settings.NodeSetting;

/**
 * @param memoryBytes {@code cutline.view_memory}: what this node may keep for repeated queries. 0 turns views off
 * @param owners {@code cutline.view_owners}: at most this many nodes keep the answers of queries that have the same largest index. Each fetches all its changes
 * @param eager {@code cutline.view_eager}: keep a view whatever it costs. For tests
 */
public record ViewSettings(long memoryBytes, int owners, boolean eager) {
    /** As this node's settings say. */
    public static ViewSettings fromSystem() {
        return new ViewSettings(
                NodeSetting.VIEW_MEMORY.value(), NodeSetting.VIEW_OWNERS.count(), NodeSetting.VIEW_EAGER.isOn());
    }
}
