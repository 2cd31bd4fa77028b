package io.cutline.core.settings;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A value for each {@link NodeSetting}. This is the one place that reads a node's system properties. Immutable. */
public final class NodeSettings {
    static final String PREFIX = "cutline.";

    /** Where the launcher is. It sets this itself. */
    private static final String HOME = PREFIX + "home";

    private static final Supplier<NodeSettings> IN_FORCE = Suppliers.memoize(() -> new NodeSettings(
            Maps.fromProperties(System.getProperties()),
            Runtime.getRuntime().maxMemory(),
            Runtime.getRuntime().availableProcessors()));

    private final Map<NodeSetting, Long> values = new EnumMap<>(NodeSetting.class);
    private final Map<String, String> given;
    private final long heapBytes;
    private final int processors;

    /** @throws IllegalArgumentException with a message for the operator, if a value is malformed */
    public NodeSettings(Map<String, String> properties, long heapBytes, int processors) {
        this.given = Map.copyOf(Maps.filterKeys(properties, key -> key.startsWith(PREFIX) && !key.equals(HOME)));
        this.heapBytes = heapBytes;
        this.processors = processors;
        for (NodeSetting setting : NodeSetting.values()) {
            values.put(setting, isGiven(setting) ? parse(setting) : setting.defaultGiven(this));
        }
        if (get(NodeSetting.MEMORY) > heapBytes) {
            throw new IllegalArgumentException(NodeSetting.MEMORY.key() + " is more than the heap");
        }
    }

    /** Those of this process, read when first asked for. */
    public static NodeSettings inForce() {
        return IN_FORCE.get();
    }

    /**
     * A node does this as it starts. Tests do not, since they have properties of their own.
     *
     * @throws IllegalArgumentException with a message for the operator
     */
    public void rejectUnknown() {
        List<String> known =
                Arrays.stream(NodeSetting.values()).map(NodeSetting::key).toList();
        List<String> unknown = given.keySet().stream()
                .filter(key -> !known.contains(key))
                .sorted()
                .toList();
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException(
                    "a node has no setting " + String.join(" or ", unknown) + ". It has " + String.join(", ", known));
        }
    }

    public long get(NodeSetting setting) {
        return values.get(setting);
    }

    public String print(NodeSetting setting) {
        return setting.kind().equals(Kind.FOLDER)
                ? given.getOrDefault(setting.key(), "")
                : setting.kind().print(get(setting));
    }

    public boolean isGiven(NodeSetting setting) {
        return given.containsKey(setting.key());
    }

    long heapBytes() {
        return heapBytes;
    }

    long processors() {
        return processors;
    }

    private long parse(NodeSetting setting) {
        String text = given.get(setting.key());
        try {
            return setting.kind().parse(text, heapBytes);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(setting.key() + " is '" + text + "', but must be " + e.getMessage(), e);
        }
    }
}
