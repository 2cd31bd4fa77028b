package io.cutline.net.state;

/**
 * A process to which the metadata's leader may grant leases. A name is not enough, since a node that hangs may be replaced. An
 * address is taken to have one process at a time.
 */
public record Holder(String node, String transport) {
    /** Stands for every process that a lost part of the metadata may have listed. */
    public static final Holder UNKNOWN = new Holder("", "");

    public static Holder of(NodeInfo node) {
        return new Holder(node.name(), node.transport());
    }

    public boolean mayBeNamed(String name) {
        return node.equals(name) || equals(UNKNOWN);
    }
}
