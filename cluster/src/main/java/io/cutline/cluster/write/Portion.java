package io.cutline.cluster.write;

/**
 * How one index's writes stand to the rest of their request.
 *
 * @param share of its bytes
 * @param otherGroups to how many groups of other indices it may go
 */
public record Portion(double share, int otherGroups) {
    public static final Portion WHOLE = new Portion(1, 0);
}
