package io.cutline.metadata;

/** Replaces a group, unless it has changed since {@code from} was read. */
public record GroupChange(GroupInfo from, GroupInfo to) {
    /** The same change, after which nothing that was said of the group under an earlier plan fits it, even if the plans are alike. */
    public GroupChange asNewPlan() {
        return new GroupChange(from, to.inGeneration(from.generation() + 1));
    }
}
